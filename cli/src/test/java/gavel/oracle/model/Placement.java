package gavel.oracle.model;

import gavel.oracle.history.Row;
import gavel.oracle.history.Step;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What the manual's "Sending twice, and several bids on a lot" allows a new bid's row to do. */
record Placement(Given given, Row row) {
    /** Whether nothing excuses a refusal. */
    boolean isClear(Lot lot) {
        List<Bid> same = lot.such(this::isRepeated);
        if (same.stream()
                .anyMatch(bid -> bid.is(Bid.Trait.BOOKED)
                        && bid.is(Bid.Trait.UNSEEN)
                        && bid.reference().isEmpty())) {
            return false;
        } else if (!same.isEmpty()) {
            return row.line() == 0 || same.stream().allMatch(bid -> bid.line() == row.line());
        }
        return lot.past().stream().noneMatch(bid -> bid.hasWordsOf(row))
                && lot.such(bid -> !row.reference().isEmpty()
                                && bid.reference().equals(row.reference())
                                && !isOnItsLine(bid))
                        .isEmpty()
                && lot.such(bid -> needsConsent(lot, bid) || mayBeDoubled(bid) || isUnlistedTwin(lot, bid))
                        .isEmpty();
    }

    /** "A file that lists both": one row does not list two bids that have the same words. */
    private boolean isUnlistedTwin(Lot lot, Bid bid) {
        List<Row> rows =
                given.command().on(row.lot()).stream().filter(bid::hasWordsOf).toList();
        return given.command().verb() == Step.Verb.PLACE
                && row.line() == 0
                && !rows.isEmpty()
                && lot.such(twin -> twin.hasWordsOf(rows.getFirst())).size() > rows.size();
    }

    Stream<Lot> outcomes(Lot lot) {
        List<Bid> same = lot.such(this::isRepeated);
        List<Bid> past = lot.past().stream().filter(bid -> bid.hasWordsOf(row)).toList();
        boolean isMeantAsADouble =
                (given.command().verb() == Step.Verb.ADD || given.command().via() == Step.Via.SEALER)
                        && row.reference().isEmpty();
        // A program that numbers its lines may give two of them one price, or go back to a price.
        boolean mayBeNew = row.line() > 0
                ? same.stream()
                        .allMatch(bid -> (bid.is(Bid.Trait.NUMBERED)
                                        || isMeantAsADouble
                                        || ((row.line() > 1
                                                        || !lot.such(this::isOnItsLine)
                                                                .isEmpty())
                                                && given.mayMiss(bid)))
                                && !isOnItsLine(bid))
                : same.stream().allMatch(this::mayDouble)
                        && (!same.isEmpty() || past.stream().allMatch(given::mayMiss));
        boolean mayBePassedOver = past.stream().anyMatch(bid -> !given.isConfirmed() || given.mayMiss(bid));
        return Stream.of(
                        same.stream().flatMap(bid -> repeat(lot, bid)),
                        placeNew(lot).filter(_ -> mayBeNew),
                        passOver(lot, past).filter(_ -> mayBePassedOver),
                        giveWay(lot))
                .flatMap(Function.identity());
    }

    /** A repeat that places a waiting bid again, unaware of its change, accepts the new terms for that bid. */
    private Stream<Lot> passOver(Lot lot, List<Bid> past) {
        Stream<Lot> placed = lot
                .such(bid -> bid.is(Bid.Trait.WAITING)
                        && past.stream().anyMatch(old -> given.mayMiss(old) && old.line() == bid.line()))
                .stream()
                .map(bid -> lot.map(it -> it.equals(bid) ? it.with(Bid.Trait.WAITING, false) : it, it -> it));
        return Stream.concat(Stream.of(lot), placed);
    }

    /** {@code --allow unread} accepts a repeat until there is a read. A bid that has come to these words unseen is another bid, and so may one be that a program has numbered. */
    private boolean mayDouble(Bid same) {
        return (given.isBlind() && !given.isConfirmed())
                || ((same.is(Bid.Trait.REPRICED) || (same.is(Bid.Trait.NUMBERED) && same.line() > 1))
                        && given.mayMiss(same));
    }

    /** In an outage, "a new bid gives way to whatever another machine had put on its line". */
    private Stream<Lot> giveWay(Lot lot) {
        return given.bidsOf(row, row.reference())
                .filter(_ -> given.isBlind() && !given.isConfirmed() && given.followsOtherMachine())
                .map(bid -> lot.plus(bid).end(bid::equals, true));
    }

    /** The bid stays one bid. It moves only to a line that the trader chose, or if the first copy could not be seen. */
    private Stream<Lot> repeat(Lot lot, Bid bid) {
        Lot rest = new Lot(lot.minus(bid, true).bids(), lot.ended(), lot.past(), lot.lost());
        Bid again = given.repriced(bid, row)
                .with(Bid.Trait.UNSEEN, given.unseen() && (bid.is(Bid.Trait.UNSEEN) || bid.is(Bid.Trait.WAITING)));
        return Stream.concat(
                Stream.of(rest.plus(again)),
                row.line() > 0 || given.mayMiss(bid)
                        ? given.bidsOf(row, bid.reference()).flatMap(moved -> put(rest, moved.continuing(bid)))
                        : Stream.empty());
    }

    private Stream<Lot> placeNew(Lot lot) {
        List<Bid> beneath = lot.such(bid -> isOnItsLine(bid) && row.reference().isEmpty() && !isNamedByARow(bid));
        Stream<Bid> keepingReference = beneath.stream()
                .flatMap(old -> given.bidsOf(row, old.reference()).map(bid -> bid.continuing(old)));
        Stream<Bid> plain =
                given.bidsOf(row, row.reference()).filter(_ -> beneath.stream().allMatch(given::mayMiss));
        boolean sole = given.command().verb() == Step.Verb.PLACE
                && row.line() == 0
                && given.command().on(row.lot()).size() == 1;
        return Stream.concat(keepingReference, plain).flatMap(bid -> put(lot, bid.with(Bid.Trait.SOLE, sole)));
    }

    private Stream<Lot> put(Lot lot, Bid bid) {
        Predicate<Bid> displaced = other -> other.sharesLine(bid) || other.sharesReference(bid);
        boolean allowed = lot.bids().stream()
                .allMatch(other -> displaced.test(other) ? mayDisplace(bid, other) : mayJoin(lot, bid, other));
        Stream<Bid> corrections = lot.such(displaced).stream()
                .filter(old -> old.reference().equals(bid.reference()))
                .map(bid::continuing);
        return Stream.concat(Stream.of(bid), corrections)
                .filter(_ -> allowed)
                .map(lot.end(displaced, given.unseen())::plus);
    }

    private boolean mayDisplace(Bid bid, Bid other) {
        boolean corrects = given.command().verb() == Step.Verb.PLACE || bid.sharesReference(other);
        return row.line() > 0 || (corrects && (given.mayMiss(other) || other.is(Bid.Trait.WAITING)));
    }

    /** A file may list the other bid by words that it once had, or correct a waiting one in another row. */
    private boolean mayJoin(Lot lot, Bid bid, Bid other) {
        return !needsConsent(lot, other)
                || (row.line() > 0 && lot.ended().stream().anyMatch(this::isOnItsLine))
                || (given.command().on(row.lot()).size() > 1
                        && (other.is(Bid.Trait.WAITING) || lot.past().stream().anyMatch(this::isListed)))
                || (given.mayMiss(other) && !(bid.is(Bid.Trait.SOLE) && other.is(Bid.Trait.SOLE)));
    }

    /** "To have both, give --further, or a file that lists both." */
    private boolean needsConsent(Lot lot, Bid other) {
        return given.command().verb() == Step.Verb.PLACE
                && !isListed(other)
                && (row.line() == 0 || mayMean(lot, other));
    }

    /** "So does a file that numbers several bids on a lot, opens a line, and would leave a bid on a line with no number." */
    private boolean mayMean(Lot lot, Bid other) {
        return given.command().on(row.lot()).size() > 1
                && lot.such(this::isOnItsLine).isEmpty()
                && other.line() == 0
                && (row.reference().isEmpty() || other.reference().isEmpty());
    }

    /** "If it has no reference and would double a bid on such a line, it needs --further." */
    private boolean mayBeDoubled(Bid other) {
        return given.command().verb() == Step.Verb.PLACE
                && row.line() > 0
                && row.reference().isEmpty()
                && other.ask().equals(row.ask());
    }

    private boolean isRepeated(Bid bid) {
        return bid.hasWordsOf(row) && !(row.reference().isEmpty() && isNamedByARow(bid));
    }

    private boolean isNamedByARow(Bid bid) {
        return !bid.reference().isEmpty()
                && given.command().on(row.lot()).stream()
                        .anyMatch(it -> it.reference().equals(bid.reference()));
    }

    private boolean isListed(Bid bid) {
        return given.command().on(row.lot()).stream().anyMatch(bid::hasWordsOf);
    }

    private boolean isOnItsLine(Bid bid) {
        return row.line() > 0 && bid.line() == row.line();
    }
}
