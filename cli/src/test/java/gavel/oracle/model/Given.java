package gavel.oracle.model;

import gavel.oracle.history.Answer;
import gavel.oracle.history.Row;
import gavel.oracle.history.Shown;
import gavel.oracle.history.Step;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A command, with what the trader knows of it.
 *
 * @param unseen whether it may count although a later read does not show it
 */
record Given(
        Step.Command command,
        Map<Row, String> slots,
        Answer answer,
        boolean unseen,
        boolean followsOtherMachine,
        boolean followsPostponement) {
    boolean isConfirmed() {
        return answer.verdict() == Answer.Verdict.CONFIRMED;
    }

    /** Whether it may have gone by its folder alone. */
    boolean isBlind() {
        return command.fault().blinds();
    }

    boolean mayMiss(Bid bid) {
        return isBlind() || bid.is(Bid.Trait.UNSEEN);
    }

    boolean mayKnow(Bid bid) {
        return bid.knownTo().contains(command.machine());
    }

    /** The bid that a row makes, on each line that it may have. "Gavel chooses the lines", and a confirmed answer shows them, unless that came after the next step. */
    Stream<Bid> bidsOf(Row row, String reference) {
        List<Shown> shown = shownFor(row);
        Stream<Integer> lines = row.line() > 0
                ? Stream.of(row.line())
                : shown.isEmpty() || command.fault().overlapsNext()
                        ? IntStream.rangeClosed(0, Shown.HIGHEST_LINE).boxed()
                        : shown.stream().map(Shown::line).distinct();
        return lines.map(line -> bid(row, reference, line, Set.of()).with(Bid.Trait.NUMBERED, row.line() > 0));
    }

    /** The form that a row gives to a bid. */
    Bid repriced(Bid old, Row row) {
        return bid(row, old.reference(), old.line(), old.traits())
                .with(Bid.Trait.WAITING, false)
                .with(
                        Bid.Trait.REPRICED,
                        old.is(Bid.Trait.REPRICED) || !old.ask().equals(row.ask()))
                .continuing(old);
    }

    private Bid bid(Row row, String reference, int line, Set<Bid.Trait> traits) {
        Set<String> shownSlots = shownFor(row).stream().map(Shown::slot).collect(Collectors.toSet());
        return new Bid(row.ask(), reference, line, traits, shownSlots, Set.of(command.machine()))
                .with(Bid.Trait.UNSEEN, unseen);
    }

    private List<Shown> shownFor(Row row) {
        return answer.bids().stream()
                .filter(bid -> isConfirmed() && bid.state() == Shown.State.STANDS)
                .filter(bid -> bid.lot().equals(row.lot()) && bid.ask().equals(row.ask()))
                .toList();
    }
}
