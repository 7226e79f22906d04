package gavel.oracle.model;

import gavel.oracle.history.Row;
import gavel.oracle.history.Step;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** What the manual's "Changing a bid" and "In an outage" allow a replacement's or a withdrawal's row to do. */
record Change(Given given, Row row) {
    /** Whether nothing excuses a refusal. */
    boolean isClear(Lot lot) {
        return lot.such(this::fits).size() == 1;
    }

    Stream<Lot> outcomes(Lot lot) {
        List<Bid> fitting = lot.such(this::fits);
        boolean ambiguous = fitting.stream().filter(bid -> !given.mayMiss(bid)).count() > 1;
        Stream<Lot> lapsed =
                Stream.of(lot).filter(_ -> fitting.size() != 1 && (mayFail() || (withdraws() && fitting.isEmpty())));
        if (ambiguous) {
            return lapsed;
        }
        if (withdraws() && row.namesOnlyLot()) {
            return Stream.concat(lapsed, Stream.of(lot.end(_ -> true, given.unseen())));
        }
        // A lot names the bid that the folder has there, or a book's only one.
        Stream<Bid> standing = fitting.stream()
                .filter(bid -> !row.namesOnlyLot()
                        || given.mayKnow(bid)
                        || (fitting.size() == 1
                                && bid.is(Bid.Trait.BOOKED)
                                && bid.reference().isEmpty()));
        List<Bid> ended = lot.ended().stream()
                .filter(bid -> fits(bid) && (row.slotOf().isPresent() || given.mayKnow(bid)))
                .toList();
        return Stream.of(
                        lapsed.filter(_ -> ended.isEmpty() || !fitting.isEmpty()),
                        standing.map(bid -> change(lot, bid)),
                        ended.stream().flatMap(bid -> changeEnded(lot, bid)))
                .flatMap(Function.identity());
    }

    /** The change follows the bid's reference, and otherwise does not count. It overrides an end that it could not see. */
    private Stream<Lot> changeEnded(Lot lot, Bid ended) {
        List<Bid> heirs = lot.such(ended::sharesReference);
        Stream<Lot> revived = Stream.of(ended)
                .filter(bid -> !withdraws() && bid.is(Bid.Trait.UNSEEN))
                .map(bid -> lot.end(other -> other.sharesLine(bid) || other.sharesReference(bid), given.unseen())
                        .plus(given.repriced(bid, row)));
        Stream<Lot> lapsed =
                Stream.of(lot).filter(_ -> (heirs.isEmpty() || row.line() > 0) && (withdraws() || mayFail()));
        // "If the bid has no reference, that also stops whatever is on its way to its line."
        Stream<Lot> cleared = Stream.of(ended)
                .filter(bid -> withdraws()
                        && bid.is(Bid.Trait.UNSEEN)
                        && bid.reference().isEmpty())
                .map(bid -> lot.end(bid::sharesLine, given.unseen()));
        return Stream.of(heirs.stream().map(heir -> change(lot, heir)), revived, lapsed, cleared)
                .flatMap(Function.identity());
    }

    private Lot change(Lot lot, Bid bid) {
        return withdraws()
                ? lot.end(bid::equals, given.unseen())
                : lot.minus(bid, given.unseen()).plus(given.repriced(bid, row));
    }

    private boolean fits(Bid bid) {
        return (row.reference().isEmpty() || row.reference().equals(bid.reference()))
                && (row.line() == 0 || row.line() == bid.line())
                && (!row.slotOf().isPresent()
                        || bid.slots().contains(given.slots().get(row)));
    }

    /** The answer of a command that overlaps the next may confirm what that one has brought about. */
    private boolean mayFail() {
        return !given.isConfirmed() || given.command().fault().overlapsNext();
    }

    private boolean withdraws() {
        return given.command().verb() == Step.Verb.WITHDRAW;
    }
}
