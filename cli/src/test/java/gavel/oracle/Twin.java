package gavel.oracle;

import gavel.oracle.history.Answer;
import gavel.oracle.history.Ask;
import gavel.oracle.history.Fault;
import gavel.oracle.history.Played;
import gavel.oracle.history.Row;
import gavel.oracle.history.Step;
import gavel.oracle.model.Breach;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A history with other amounts, of which validators and the exchange must see just the same. */
final class Twin {
    private Twin() {}

    /** The order of the prices is turned round. Only a new bid's row or a withdrawal's keeps its equals, so that a repeat stays one. */
    static List<Step> of(List<Step> history) {
        Map<String, Ask> latest = new HashMap<>();
        List<Step> twin = new ArrayList<>();
        for (Step step : history) {
            if (step instanceof Step.Command command) {
                List<Row> rows = new ArrayList<>();
                for (Row row : command.rows()) {
                    Ask other = new Ask(
                            Math.max(1, 84 - row.ask().price() - twin.size()),
                            row.ask().megawatts() == 0 ? 0 : 150 - row.ask().megawatts());
                    rows.add(row.asking(
                            row.ask().isPresent()
                                    ? latest.merge(
                                            row.lot() + row.ask(),
                                            other,
                                            (old, _) -> command.verb().places() || command.verb() == Step.Verb.WITHDRAW
                                                    ? old
                                                    : other)
                                    : Ask.NONE,
                            row.slotOf()));
                }
                twin.add(command.with(rows));
            } else {
                twin.add(step);
            }
        }
        return twin;
    }

    /** Compares the two up to the first of promise 2's exceptions: a command that stops whole, or a repeat, in only one of them. */
    static Optional<Breach> compare(List<Played> one, List<Played> other) {
        for (int i = 0; i < one.size() && !isExcepted(one, other, i); i++) {
            if (!one.get(i).traffic().equals(other.get(i).traffic())) {
                return Optional.of(new Breach(
                        Breach.Rule.AMOUNTS_DO_NOT_SHOW,
                        i + 1,
                        "validators see%n  %s%nand with the amounts of %s they see%n  %s"
                                .formatted(
                                        String.join("\n  ", one.get(i).traffic()),
                                        other.stream()
                                                .limit(i + 1L)
                                                .map(Played::step)
                                                .toList(),
                                        String.join("\n  ", other.get(i).traffic()))));
            }
        }
        return Optional.empty();
    }

    private static boolean isExcepted(List<Played> one, List<Played> other, int step) {
        if (!(one.get(step).step() instanceof Step.Command command)) {
            return false;
        }
        // Two steps that overlap share their traffic, and either may repeat the other.
        boolean overlaps = command.fault().overlapsNext();
        int last = overlaps ? step + 1 : step;
        Predicate<List<Played>> stops = run -> run.get(step).answer().verdict() == Answer.Verdict.NOTHING_SENT
                && (overlaps || run.get(step).traffic().isEmpty());
        return stops.test(one) != stops.test(other)
                // Under a fault, how long a command takes to stop depends on its reason.
                || (command.fault() != Fault.NONE && stops.test(one))
                || (command.verb().places() && !repeats(one, step, last).equals(repeats(other, step, last)))
                || (overlaps && isExcepted(one, other, last));
    }

    /** For each row of a step and each row up to the last step, whether they have the same amount. */
    private static List<Boolean> repeats(List<Played> run, int step, int last) {
        List<Row> all = run.subList(0, last + 1).stream().flatMap(Twin::rows).toList();
        return rows(run.get(step))
                .flatMap(row -> all.stream()
                        .map(it -> it.lot().equals(row.lot()) && it.ask().equals(row.ask())))
                .toList();
    }

    private static Stream<Row> rows(Played played) {
        return played.step() instanceof Step.Command command ? command.rows().stream() : Stream.empty();
    }
}
