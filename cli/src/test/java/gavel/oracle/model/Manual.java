package gavel.oracle.model;

import gavel.oracle.history.Row;
import gavel.oracle.history.Step;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * docs/trader.md as a model: all that an instruction may do to a lot, if it counts. It knows nothing of entries, marks or dates.
 * Where the manual leaves a choice, it gives every outcome.
 */
record Manual(Given given, String lotName) {
    /** Whether nothing excuses a refusal. */
    boolean isClear(Lot lot) {
        return rows().stream().allMatch(row -> switch (given.command().verb()) {
            case PLACE, ADD -> new Placement(given, row).isClear(lot);
            case REPLACE, WITHDRAW -> new Change(given, row).isClear(lot);
            default -> true;
        });
    }

    /** A book is one instruction, and so is each row of any other file. One that is not confirmed may be lost. */
    Set<Lot> outcomes(Set<Lot> before, int step) {
        Stream<Function<Lot, Stream<Lot>>> instructions =
                switch (given.command().verb()) {
                    case PLACE, ADD -> rows().stream().map(row -> new Placement(given, row)::outcomes);
                    case REPLACE, WITHDRAW -> rows().stream().map(row -> new Change(given, row)::outcomes);
                    case SET -> Stream.of(this::set);
                    case AGAIN -> Stream.of(this::again);
                    case LIST, RESEND -> Stream.empty();
                };
        Set<Lot> lots = before;
        for (Function<Lot, Stream<Lot>> instruction : instructions.toList()) {
            lots = lots.stream()
                    .flatMap(lot -> Stream.concat(
                            instruction.apply(lot).flatMap(after -> orWaiting(lot, after)),
                            Stream.of(lot.losing(step)).filter(_ -> !given.isConfirmed())))
                    .collect(Collectors.toSet());
        }
        return lots;
    }

    /** For a lot that takes nothing. An unconfirmed book is lost on all lots or on none, and so on this one too. */
    Set<Lot> untouched(Set<Lot> before, int step) {
        boolean mayBeLost = given.command().verb() == Step.Verb.SET && !given.isConfirmed();
        return mayBeLost
                ? Bid.union(before, before.stream().map(lot -> lot.losing(step)).collect(Collectors.toSet()))
                : before;
    }

    /** A machine that has not heard of a postponement has not accepted the new terms. */
    private Stream<Lot> orWaiting(Lot before, Lot after) {
        return given.isBlind() && !given.isConfirmed() && given.followsPostponement()
                ? Stream.of(
                        after,
                        after.map(
                                bid -> before.bids().contains(bid) ? bid : bid.with(Bid.Trait.WAITING, true),
                                bid -> bid))
                : Stream.of(after);
    }

    private Stream<Lot> set(Lot before) {
        Stream<Lot> lots = Stream.of(before.end(_ -> true, given.unseen()));
        for (Row row : rows()) {
            lots = lots.flatMap(lot -> bidsOf(row, before)
                    .filter(bid -> lot.such(other -> bid.sharesLine(other) || bid.sharesReference(other))
                            .isEmpty())
                    .map(bid -> lot.plus(bid.with(Bid.Trait.BOOKED, true))));
        }
        return lots;
    }

    /** A book's row is a new bid, or the old one with its words, reference or number. A lot's only row may also be its only bid. */
    private Stream<Bid> bidsOf(Row row, Lot before) {
        boolean oneForOne = rows().size() == 1 && before.bids().size() == 1;
        List<Bid> earlier = before.such(bid -> bid.hasWordsOf(row)
                || (!row.reference().isEmpty() && bid.reference().equals(row.reference()))
                || (row.reference().isEmpty() && row.line() > 0 && bid.line() == row.line())
                || (row.reference().isEmpty()
                        && row.line() == 0
                        && oneForOne
                        && bid.reference().isEmpty()));
        return Stream.concat(
                given.bidsOf(row, row.reference()),
                earlier.stream()
                        .flatMap(old -> given.bidsOf(row, old.reference()).map(bid -> bid.continuing(old))));
    }

    private Stream<Lot> again(Lot before) {
        Stream<Lot> lots = Stream.of(before);
        for (Bid bid : before.such(it -> it.is(Bid.Trait.WAITING))) {
            boolean mayStay = !given.isConfirmed() || bid.is(Bid.Trait.UNSEEN);
            Bid placed = bid.with(Bid.Trait.WAITING, false)
                    .with(Bid.Trait.UNSEEN, given.unseen() || bid.is(Bid.Trait.UNSEEN));
            lots = lots.flatMap(lot -> Stream.concat(
                    Stream.of(lot.map(it -> it.equals(bid) ? placed : it, it -> it)),
                    Stream.of(lot).filter(_ -> mayStay)));
        }
        return lots;
    }

    private List<Row> rows() {
        return given.command().on(lotName);
    }
}
