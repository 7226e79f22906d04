package gavel.rehearsal.check;

import gavel.rehearsal.record.HistoryRow;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.TraderKind;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * How long good, funded bids waited for their receipts, in a form that slices can add up.
 *
 * @param timely the good, funded bids that were due early enough to count
 * @param missed those of them that got no receipt
 * @param fromResult those of them whose receipt came only with the result
 * @param bySecond the timely bids' waits, by the second in which they fell due
 * @param othersBySecond the same without the day's noisy account. Empty if it has none
 * @param noisyLongestUs the noisy account's longest wait
 * @param to400Ms the missed bids and the waits, counted up to 400 ms before the close, with faults or without
 * @param lateness how long after its time the generator sent each row
 * @param lastMoments all good, funded bids of the last seconds, by the 10 ms in which they fell due
 */
public record Waits(
        long timely,
        long missed,
        long fromResult,
        Map<Integer, Spread> bySecond,
        Map<Integer, Spread> othersBySecond,
        long noisyLongestUs,
        To400Ms to400Ms,
        Spread lateness,
        Map<Integer, Moment> lastMoments) {
    static final Waits NONE =
            new Waits(0, 0, 0, Map.of(), Map.of(), 0, new To400Ms(0, Map.of()), Spread.NONE, Map.of());

    private static final int CALM_MARGIN_MS = 250;
    private static final int NEAR_MARGIN_MS = 400;
    private static final int COLD_MARGIN_MS = 2_000;
    private static final int RUSH_SECONDS = 90;
    private static final int LAST_MOMENTS_MS = 3_000;
    private static final int MOMENT_MS = 10;

    public record Moment(long bids, long missed) {
        Moment plus(Moment other) {
            return new Moment(bids + other.bids, missed + other.missed);
        }
    }

    /** It has only the last second, since the earlier ones are the same either way. */
    public record To400Ms(long missed, Map<Integer, Spread> bySecond) {
        To400Ms plus(To400Ms other) {
            return new To400Ms(missed + other.missed, merge(bySecond, other.bySecond, Spread::plus));
        }
    }

    /** By who sent the rows. */
    static Map<TraderKind, Waits> of(Slice slice, List<HistoryRow> history, boolean calm) {
        Function<BidRow, TraderKind> senders = slice.senders();
        BitSet overdrawn = slice.overdrawn();
        Map<TraderKind, Waits> waits = new TreeMap<>();
        IntStream.range(0, history.size())
                .boxed()
                .collect(Collectors.groupingBy(i -> senders.apply(slice.bids().get(i))))
                .forEach((kind, positions) -> waits.put(
                        kind,
                        of(
                                slice,
                                history,
                                positions,
                                overdrawn,
                                kind.isCold() ? COLD_MARGIN_MS : calm ? CALM_MARGIN_MS : NEAR_MARGIN_MS)));
        return waits;
    }

    /** Of the whole day. Cold commands count as missed there, but their waits are not mixed with the others'. */
    static Waits ofAll(Map<TraderKind, Waits> byKind) {
        return byKind.entrySet().stream()
                .map(kind -> kind.getKey().isCold() ? kind.getValue().counts() : kind.getValue())
                .reduce(NONE, Waits::plus);
    }

    private static Waits of(
            Slice slice, List<HistoryRow> history, List<Integer> positions, BitSet overdrawn, int marginMs) {
        String noisy = slice.workload().day().noisyAccount();
        Set<BidRow.SetId> forged = slice.bids().stream()
                .filter(bid -> bid.inSet() && !bid.ordinary())
                .map(BidRow::setId)
                .collect(Collectors.toSet());
        Map<Integer, Histogram> bySecond = new TreeMap<>();
        Map<Integer, Histogram> othersBySecond = new TreeMap<>();
        Map<Integer, Moment> lastMoments = new TreeMap<>();
        Histogram lateness = Spread.histogram();
        Map<Integer, Histogram> nearBySecond = new TreeMap<>();
        long nearMissed = 0;
        long timely = 0;
        long missed = 0;
        long fromResult = 0;
        long noisyLongestUs = 0;
        for (int i : positions) {
            BidRow bid = slice.bids().get(i);
            HistoryRow row = history.get(i);
            lateness.recordValue(Math.max(0, row.sentUs() - bid.atUs()));
            if (!bid.ordinary() || forged.contains(bid.setId()) || overdrawn.get(bid.account()) || bid.atMs() >= 0) {
                continue;
            }
            if (bid.atMs() >= -LAST_MOMENTS_MS) {
                lastMoments.merge(
                        Math.floorDiv(bid.atMs(), MOMENT_MS) * MOMENT_MS,
                        new Moment(1, row.acknowledgedBeforeResult() ? 0 : 1),
                        Moment::plus);
            }
            long waitUs = Math.max(0, row.answeredUs() - bid.atUs());
            int second = Math.floorDiv(bid.atMs(), 1000);
            if (bid.atMs() <= -NEAR_MARGIN_MS && !row.acknowledged()) {
                nearMissed++;
            } else if (bid.atMs() <= -NEAR_MARGIN_MS && second == -1) {
                nearBySecond.computeIfAbsent(second, _ -> Spread.histogram()).recordValue(waitUs);
            }
            if (bid.atMs() > -(bid.inSet() ? NEAR_MARGIN_MS : marginMs)) {
                continue;
            }
            timely++;
            if (!row.acknowledged()) {
                missed++;
                continue;
            }
            fromResult += row.acknowledgedBeforeResult() ? 0 : 1;
            bySecond.computeIfAbsent(second, _ -> Spread.histogram()).recordValue(waitUs);
            if (slice.account(bid).name().equals(noisy)) {
                noisyLongestUs = Math.max(noisyLongestUs, waitUs);
            } else if (noisy != null) {
                othersBySecond.computeIfAbsent(second, _ -> Spread.histogram()).recordValue(waitUs);
            }
        }
        return new Waits(
                timely,
                missed,
                fromResult,
                spreads(bySecond),
                spreads(othersBySecond),
                noisyLongestUs,
                new To400Ms(nearMissed, spreads(nearBySecond)),
                Spread.of(lateness),
                lastMoments);
    }

    Waits plus(Waits other) {
        return new Waits(
                timely + other.timely,
                missed + other.missed,
                fromResult + other.fromResult,
                merge(bySecond, other.bySecond, Spread::plus),
                merge(othersBySecond, other.othersBySecond, Spread::plus),
                Math.max(noisyLongestUs, other.noisyLongestUs),
                to400Ms.plus(other.to400Ms),
                lateness.plus(other.lateness),
                merge(lastMoments, other.lastMoments, Moment::plus));
    }

    private Waits counts() {
        return new Waits(timely, missed, fromResult, Map.of(), Map.of(), 0, NONE.to400Ms, lateness, Map.of());
    }

    Spread.Percentiles inTheRush() {
        return overall(new TreeMap<>(bySecond).tailMap(-RUSH_SECONDS));
    }

    /** The 99.9th percentile of the worst second of the rush. */
    static @Nullable Double rushWaitMs(Map<Integer, Spread> bySecond) {
        return bySecond.entrySet().stream()
                .filter(second -> second.getKey() >= -RUSH_SECONDS)
                .map(second -> second.getValue().percentiles().p999Ms())
                .max(Double::compare)
                .orElse(null);
    }

    @Nullable
    Double rushWaitTo400Ms() {
        Map<Integer, Spread> seconds = new TreeMap<>(bySecond);
        seconds.putAll(to400Ms.bySecond);
        return rushWaitMs(seconds);
    }

    /** The time up to which every 10 ms of the last three seconds had 99.9% of its bids acknowledged. */
    @Nullable
    Integer lastSafeMomentMs() {
        Integer safeMs = null;
        for (Map.Entry<Integer, Moment> moment : new TreeMap<>(lastMoments).entrySet()) {
            if (moment.getValue().missed * 1000 > moment.getValue().bids) {
                break;
            }
            safeMs = moment.getKey() + MOMENT_MS;
        }
        return safeMs;
    }

    static Spread.Percentiles overall(Map<Integer, Spread> bySecond) {
        return bySecond.values().stream().reduce(Spread.NONE, Spread::plus).percentiles();
    }

    static Map<Integer, Spread.Percentiles> percentiles(Map<Integer, Spread> bySecond) {
        Map<Integer, Spread.Percentiles> percentiles = new TreeMap<>();
        bySecond.forEach((second, spread) -> percentiles.put(second, spread.percentiles()));
        return percentiles;
    }

    static Map<Integer, Spread> spreads(Map<Integer, Histogram> histograms) {
        Map<Integer, Spread> spreads = new TreeMap<>();
        histograms.forEach((second, histogram) -> spreads.put(second, Spread.of(histogram)));
        return spreads;
    }

    static <K, T> Map<K, T> merge(Map<K, T> one, Map<K, T> other, BinaryOperator<T> plus) {
        Map<K, T> sum = new TreeMap<>(one);
        other.forEach((key, value) -> sum.merge(key, value, plus));
        return sum;
    }
}
