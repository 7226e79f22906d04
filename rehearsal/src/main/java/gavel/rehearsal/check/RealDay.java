package gavel.rehearsal.check;

import gavel.rehearsal.files.Spellings;
import gavel.rehearsal.record.Effort;
import gavel.rehearsal.workload.TraderKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a day with real traders.
 *
 * @param traders by kind. Rows that no trader would send count as {@code raw}
 */
public record RealDay(Map<String, Kind> traders, @Nullable Awards awards, List<Effort.Host> loadHosts) {
    /**
     * One kind of trader.
     *
     * @param rush the waits of the timely instructions of the rush
     * @param requestsPerInstruction while bidding lasted, like the connections. It leaves out pings
     */
    public record Kind(
            long instructions,
            long timely,
            long missed,
            long receiptsOnlyFromResult,
            @Nullable Double rushWaitMs,
            Spread.Percentiles rush,
            @Nullable Double requestsPerInstruction,
            @Nullable Double connectionsPerInstruction,
            Effort.@Nullable Phases traffic) {}

    /** How long after the result half of the accounts, 90% and all had their verified awards. */
    public record Awards(long accounts, double halfMs, double p90Ms, double allMs) {}

    /** Absent for a bare day. {@code resultUs} is when a reader had first verified the result. */
    static @Nullable RealDay of(List<Findings> slices, Map<TraderKind, Waits> waits, @Nullable Long resultUs) {
        if (waits.keySet().stream().allMatch(TraderKind.NONE::equals)) {
            return null;
        }
        List<Effort> efforts =
                slices.stream().map(Findings::effort).filter(Objects::nonNull).toList();
        Map<String, Kind> kinds = new LinkedHashMap<>();
        waits.forEach((kind, its) -> kinds.put(
                kind == TraderKind.NONE ? "raw" : Spellings.of(kind),
                kind(
                        its,
                        efforts.stream()
                                .map(effort -> effort.traffic().get(Spellings.of(kind)))
                                .filter(Objects::nonNull)
                                .reduce(Effort.Phases::plus)
                                .orElse(null))));
        Spread.Percentiles seen = slices.stream()
                .map(Findings::awardsSeen)
                .reduce(Spread.NONE, Spread::plus)
                .percentiles();
        return new RealDay(
                kinds,
                resultUs == null || seen.count() == 0
                        ? null
                        : new Awards(
                                seen.count(),
                                seen.p50Ms() - resultUs / 1e3,
                                seen.p90Ms() - resultUs / 1e3,
                                seen.maxMs() - resultUs / 1e3),
                efforts.stream().map(Effort::host).toList());
    }

    private static Kind kind(Waits waits, Effort.@Nullable Phases traffic) {
        long instructions = waits.lateness().percentiles().count();
        return new Kind(
                instructions,
                waits.timely(),
                waits.missed(),
                waits.fromResult(),
                Waits.rushWaitMs(waits.bySecond()),
                waits.inTheRush(),
                traffic == null ? null : (double) traffic.bidding().requests() / instructions,
                traffic == null ? null : (double) traffic.bidding().connections() / instructions,
                traffic);
    }
}
