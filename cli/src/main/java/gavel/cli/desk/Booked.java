package gavel.cli.desk;

import gavel.client.trader.Caveats;
import gavel.client.trader.Outcome;
import gavel.client.trader.Plan.Action;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What came of a whole book, for a program. A book counts as one, so one verdict says what megabytes of rows would.
 *
 * @param reasons why it is not confirmed
 * @param notes what is worth knowing even if it is, such as that unchanged rows rank anew
 */
record Booked(
        Outcome.Conclusion verdict,
        List<String> reasons,
        List<String> notes,
        Optional<Digest> commit,
        long placed,
        long changed,
        long withdrawn,
        long unchanged) {
    private static final int MOST_REASONS = 20;

    static Booked of(Outcome outcome) {
        Caveats caveats = outcome.caveats();
        List<String> reasons = Stream.of(
                        caveats.doubt().stream(),
                        caveats.alerts().stream(),
                        outcome.rows().stream().flatMap(row -> row.why().stream()))
                .flatMap(Function.identity())
                .distinct()
                .limit(MOST_REASONS)
                .toList();
        return new Booked(
                outcome.conclusion(),
                reasons,
                caveats.notes(),
                outcome.commit(),
                count(outcome, Action.PLACE),
                count(outcome, Action.REPLACE),
                count(outcome, Action.WITHDRAW),
                count(outcome, Action.KEEP) + count(outcome, Action.REPEAT));
    }

    private static long count(Outcome outcome, Action action) {
        return outcome.rows().stream()
                .filter(row -> row.step().action() == action)
                .count();
    }
}
