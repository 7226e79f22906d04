package gavel.rehearsal.check;

import com.fasterxml.jackson.annotation.JsonProperty;
import gavel.rehearsal.check.Findings.Contender;
import gavel.rehearsal.check.Findings.Served;
import gavel.rehearsal.check.Spread.Percentiles;
import gavel.rehearsal.record.Usage;
import gavel.rehearsal.workload.TraderKind;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code summary.json}: whether every promise held, and the figures. A figure is absent if the day has
 * nothing to measure it by.
 *
 * @param rushWaitTo400Ms the rush wait of the bids due at least 400 ms before the close, with faults or without
 * @param receiptsOnlyFromResult timely bids that were not missed, but had to wait for the result
 * @param resultsEverywhereMs when the last validator that served results had done so, counted from the close
 * @param generatorLateness how late the generator sent its rows. This is part of every wait
 */
public record Verdict(
        int version,
        boolean passed,
        Breaches breaches,
        @Nullable Double rushWaitMs,
        long missedBids,
        @JsonProperty("rush_wait_to_400_ms") @Nullable Double rushWaitTo400Ms,
        @JsonProperty("missed_bids_to_400_ms") long missedBidsTo400Ms,
        long receiptsOnlyFromResult,
        @Nullable Double timeToResultsMs,
        @Nullable Double cpuPerBidUs,
        @Nullable Double resultsEverywhereMs,
        @Nullable Integer lastSafeMomentMs,
        @Nullable Double othersRushWaitMs,
        @Nullable Double noisyLongestWaitMs,
        Map<String, Long> counts,
        Percentiles waits,
        Percentiles generatorLateness,
        @Nullable RealDay real,
        List<ProcessUsage> processes,
        Map<Integer, Percentiles> waitsBySecond) {
    public static final int VERSION = 1;

    public record ProcessUsage(int validator, int shard, double cpuSeconds, long peakMemoryMb) {}

    /** Merges the findings of all of a day's slices. CPU per bid is left out unless every process's usage is there. */
    public static Verdict merge(
            Timeline timeline, List<Findings> slices, List<Usage> usage, boolean usageIsWhole, long clockSlackMs) {
        return merge(Breaches.none(), timeline, slices, true, usage, usageIsWhole, clockSlackMs);
    }

    /** The same, adding to the breaches that are already known. Some slices may be missing. */
    public static Verdict merge(
            Breaches breaches,
            Timeline timeline,
            List<Findings> slices,
            boolean slicesAreAll,
            List<Usage> usage,
            boolean usageIsWhole,
            long clockSlackMs) {
        // These come first, because they are the likeliest cause of the rest.
        usage.stream()
                .filter(process -> process.crashes() > 0)
                .forEach(process -> breaches.add(
                        Promise.PROGRESS,
                        "validator " + process.validator() + " shard " + process.shard(),
                        "stopped by itself"));
        Map<String, Long> counts = new TreeMap<>();
        for (Findings slice : slices) {
            breaches.addAll(slice.breaches());
            slice.counts().forEach((name, count) -> counts.merge(name, count, Long::sum));
        }
        checkWinners(slices, slicesAreAll, breaches);
        List<Served> served =
                slices.stream().flatMap(slice -> slice.served().stream()).toList();
        checkTimes(timeline, served, clockSlackMs, breaches);
        Map<TraderKind, Waits> byKind = slices.stream()
                .map(Findings::waits)
                .reduce(Map.of(), (one, other) -> Waits.merge(one, other, Waits::plus));
        Waits waits = Waits.ofAll(byKind);
        if (timeline.hadSteadyQuorum() && waits.timely() > 0 && waits.missed() == waits.timely()) {
            breaches.add(Promise.PROGRESS, "no good bid", "got a receipt, although there was a quorum all day");
        }

        List<Long> doneUs = doneUs(served, _ -> true);
        long lastResultMs = doneUs.isEmpty() ? Long.MAX_VALUE : doneUs.getFirst() / 1000;
        List<ProcessUsage> processes = usage.stream()
                .map(used -> new ProcessUsage(
                        used.validator(), used.shard(), used.cpuMsBy(lastResultMs) / 1e3, used.peakMemoryMb()))
                .sorted(Comparator.comparingInt(ProcessUsage::validator).thenComparingInt(ProcessUsage::shard))
                .toList();
        long bids = counts.getOrDefault("bids", 0L);

        return new Verdict(
                VERSION,
                breaches.counts().isEmpty(),
                breaches,
                Waits.rushWaitMs(waits.bySecond()),
                waits.missed(),
                waits.rushWaitTo400Ms(),
                waits.to400Ms().missed(),
                waits.fromResult(),
                doneUs.isEmpty() ? null : (doneUs.getFirst() - timeline.quorumSinceMs(lastResultMs) * 1000) / 1e3,
                bids == 0 || !usageIsWhole
                        ? null
                        : processes.stream()
                                        .mapToDouble(ProcessUsage::cpuSeconds)
                                        .sum()
                                * 1e6
                                / bids,
                doneUs.isEmpty() ? null : doneUs.getLast() / 1e3,
                waits.lastSafeMomentMs(),
                Waits.rushWaitMs(waits.othersBySecond()),
                waits.noisyLongestUs() == 0 ? null : waits.noisyLongestUs() / 1e3,
                counts,
                Waits.overall(waits.bySecond()),
                waits.lateness().percentiles(),
                RealDay.of(slices, byKind, doneUs.isEmpty() ? null : doneUs.getFirst()),
                processes,
                Waits.percentiles(waits.bySecond()));
    }

    /** A slice that is missing may have a lot's winner, so the others can only show that one of their own has won wrongly. */
    private static void checkWinners(List<Findings> slices, boolean slicesAreAll, Breaches breaches) {
        if (slices.stream().map(Findings::resultsDigest).distinct().count() > 1) {
            breaches.add(Promise.WINNER, "the load hosts", "did not all see the same results");
        }
        Map<String, Contender> best = new TreeMap<>();
        slices.forEach(slice -> slice.contenders().forEach(bid -> best.merge(bid.lot(), bid, Contender::better)));
        Set<String> wonHere = slices.stream()
                .flatMap(slice -> slice.contenders().stream())
                .filter(Contender::named)
                .map(Contender::lot)
                .collect(Collectors.toSet());
        best.values().stream()
                .filter(bid -> !bid.named() && (slicesAreAll || wonHere.contains(bid.lot())))
                .forEach(bid -> breaches.add(
                        Promise.WINNER, "lot " + bid.lot(), "should go to row", bid.row() + " for " + bid.amount()));
        if (!slicesAreAll) {
            return;
        }
        Map<String, LotSums> divisible = new TreeMap<>();
        slices.forEach(slice -> slice.divisibleLots()
                .forEach(sums -> divisible.merge(sums.terms().lot(), sums, LotSums::plus)));
        divisible.values().forEach(sums -> sums.check(breaches));
        long unexplained = slices.getFirst().soldLots()
                - best.values().stream().filter(Contender::named).count();
        if (unexplained > 0) {
            breaches.add(
                    Promise.WINNER,
                    unexplained + " lots",
                    "are sold to something other than their best valid bid at or above the reserve");
        }
    }

    private static void checkTimes(Timeline timeline, List<Served> served, long clockSlackMs, Breaches breaches) {
        OptionalLong firstOpeningMs = timeline.firstOpeningMs();
        for (Served one : served) {
            Long firstUs = one.firstUs();
            if (firstUs != null
                    && (firstOpeningMs.isEmpty() || firstUs / 1000 < firstOpeningMs.getAsLong() - clockSlackMs)) {
                breaches.add(
                        Promise.SEALED,
                        "validator " + one.validator(),
                        "served a result before a quorum had passed the close");
            }
        }
        checkDue("the cluster", timeline.resultsDueMs(), doneUs(served, _ -> true), breaches);
        for (int validator : timeline.runningAtEnd()) {
            if (served.stream().noneMatch(one -> one.validator() == validator)) {
                breaches.add(
                        Promise.COMPLETE, "validator " + validator, "was running at the end and has no result lines");
            } else if (!timeline.liars().contains(validator)) {
                checkDue(
                        "validator " + validator,
                        timeline.resultsDueMs(validator),
                        doneUs(served, v -> v == validator),
                        breaches);
            }
        }
    }

    private static void checkDue(String who, OptionalLong dueMs, List<Long> doneUs, Breaches breaches) {
        if (dueMs.isPresent() && (doneUs.isEmpty() || doneUs.getFirst() > dueMs.getAsLong() * 1000)) {
            breaches.add(Promise.PROGRESS, who, "had not served every result by", dueMs.getAsLong() + " ms");
        }
    }

    /** When a reader had first verified the last lot at each of some validators, earliest first. */
    private static List<Long> doneUs(List<Served> served, IntPredicate validators) {
        return served.stream()
                .filter(one -> validators.test(one.validator()))
                .filter(one -> one.lastUs() != null)
                .collect(Collectors.toMap(Served::validator, one -> Objects.requireNonNull(one.lastUs()), Math::min))
                .values()
                .stream()
                .sorted()
                .toList();
    }
}
