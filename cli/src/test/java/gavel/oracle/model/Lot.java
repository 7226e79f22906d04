package gavel.oracle.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One way in which the trader's bids on a lot may stand.
 *
 * @param ended the bids that were withdrawn, or gave way to another
 * @param past every form that was replaced or withdrawn, which a repeat does not bring back
 * @param lost the steps, by number, whose unconfirmed instructions on this lot have not counted
 */
record Lot(List<Bid> bids, Set<Bid> ended, Set<Bid> past, Set<Integer> lost) {
    static final Lot EMPTY = new Lot(List.of(), Set.of(), Set.of(), Set.of());

    Lot plus(Bid bid) {
        return new Lot(
                Stream.concat(bids.stream(), Stream.of(bid))
                        .sorted(Comparator.comparing(Bid::toString))
                        .toList(),
                ended,
                past.stream()
                        .filter(old ->
                                !(old.ask().equals(bid.ask()) && old.reference().equals(bid.reference())))
                        .collect(Collectors.toSet()),
                lost);
    }

    /** Takes out a form of a bid, which a new one follows. */
    Lot minus(Bid bid, boolean unseen) {
        List<Bid> rest = new ArrayList<>(bids);
        rest.remove(bid);
        Bid words = new Bid(bid.ask(), bid.reference(), bid.line(), Set.of(), Set.of(), Set.of());
        return new Lot(
                rest,
                ended,
                Bid.union(past, Set.of(words.with(Bid.Trait.UNSEEN, unseen || bid.is(Bid.Trait.UNSEEN)))),
                lost);
    }

    Lot end(Predicate<Bid> which, boolean unseen) {
        Lot lot = this;
        for (Bid bid : such(which)) {
            Lot rest = lot.minus(bid, unseen);
            lot = new Lot(
                    rest.bids, Bid.union(rest.ended, Set.of(bid.with(Bid.Trait.UNSEEN, unseen))), rest.past, lost);
        }
        return lot;
    }

    Lot losing(int step) {
        return new Lot(bids, ended, past, Bid.union(lost, Set.of(step)));
    }

    Lot map(UnaryOperator<Bid> standing, UnaryOperator<Bid> gone) {
        return new Lot(
                bids.stream().map(standing).toList(), ended.stream().map(gone).collect(Collectors.toSet()), past, lost);
    }

    /** After a bar "every row is placed, even one that had been withdrawn". */
    Lot voided(boolean byBar) {
        return new Lot(List.of(), Set.of(), byBar ? Set.of() : past, lost);
    }

    List<Bid> such(Predicate<Bid> which) {
        return bids.stream().filter(which).toList();
    }

    /** As in "30x70 #1", in order. */
    List<String> competing() {
        return such(bid -> !bid.is(Bid.Trait.WAITING)).stream()
                .map(Bid::toString)
                .sorted()
                .toList();
    }
}
