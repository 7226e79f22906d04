package gavel.oracle.model;

import gavel.oracle.history.Answer;
import gavel.oracle.history.Fault;
import gavel.oracle.history.Played;
import gavel.oracle.history.Row;
import gavel.oracle.history.Step;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A command that was played, as the step with this number.
 *
 * @param mayHaveHeardLate whether the validators' time has been held up on its way to this machine, now or in an earlier step
 */
record Given(int step, Step.Command command, Played played, boolean mayHaveHeardLate) {
    Answer answer() {
        return played.answer();
    }

    Step.Machine machine() {
        return command.machine();
    }

    Step.Verb verb() {
        return command.verb();
    }

    List<Row> rows() {
        return command.rows();
    }

    Fault fault() {
        return command.fault();
    }

    /** A program that seals for itself stores nothing. */
    Set<Step.Machine> folders() {
        return isSealer() ? Set.of() : Set.of(machine());
    }

    /** Whether this machine gave an instruction, and still has the folder that it gave it from. */
    boolean isOwn(Instruction instruction, Instruction.Whereabouts at) {
        return instruction.date().by() == machine() && at.folders().contains(machine());
    }

    boolean isSealer() {
        return command.via() == Step.Via.SEALER;
    }

    /** "A book, and a withdrawal by lot or line, do not depend on your earlier bids." */
    boolean isDirect() {
        return isSealer()
                || verb() == Step.Verb.SET
                || (verb() == Step.Verb.WITHDRAW
                        && rows().stream()
                                .allMatch(row ->
                                        row.reference().isEmpty() && !row.ask().isPresent()));
    }

    /**
     * Whether an instruction was given after this began, or so near its start that their order cannot be told. "That can be as
     * long before as the validators take to answer, or as the machine slept, plus a second and a ninth of the time that the command
     * has waited."
     */
    boolean isNear(Instruction instruction) {
        long waitedNs = played.endedNs() - played.startedNs();
        long delayNs = fault().overlapsNext() ? waitedNs : fault().delay().toNanos();
        long marginNs = Duration.ofSeconds(1).toNanos() + waitedNs / 9;
        return delayNs > 0 && instruction.date().latestNs() >= played.startedNs() - delayNs - marginNs;
    }

    /** Whether, as a direct instruction, it may be dated before that one. It is saved only if at most "2 s early, beyond the time that it took". */
    boolean mayPrecede(Instruction instruction) {
        long marginNs = answer().verdict() == Answer.Verdict.CONFIRMED
                ? Duration.ofSeconds(2).toNanos() + played.endedNs() - played.startedNs()
                : Duration.ofSeconds(15).toNanos() + played.endedNs() - played.startedNs();
        return mayHaveHeardLate && instruction.date().latestNs() >= played.startedNs() - marginNs;
    }

    /** Whether it may go by a time and by terms that its program heard before. */
    boolean mayAskNothing() {
        return verb().puts() && command.via().staysUp();
    }

    /** The instruction that its rows make as a book. */
    Instruction book(Terms terms) {
        List<Place> lines = Place.of(rows());
        Map<Place, Bid> bids = new HashMap<>();
        IntStream.range(0, lines.size()).forEach(i -> bids.put(lines.get(i), Bid.of(rows().get(i))));
        return seals(terms, verb() == Step.Verb.SET_BORDER ? Place.border(command.border()) : Place.BOOK, bids);
    }

    Instruction seals(Terms terms, Place place, Map<Place, Bid> bids) {
        return new Instruction(
                step,
                new Instruction.Date(
                        step,
                        played.endedNs(),
                        machine(),
                        rows().stream().map(Row::reference).toList(),
                        answer().verdict() == Answer.Verdict.UNCONFIRMED),
                terms.listing(),
                terms.bars(),
                place,
                bids,
                Instruction.Kind.GIVEN);
    }
}
