package gavel.cli.exchange;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * How far one validator's clock is ahead of this machine's.
 *
 * @param doubtMs how far out that can be either way, which is half the round trip
 */
record ClockOffset(long aheadMs, long doubtMs) {
    /** A bid is promised a place until this long before the close, and a clock that is further ahead breaks that. */
    private static final long MOST_SKEW_MS = 250;

    /** The times of sending and of the answer are by this machine's clock. */
    static ClockOffset of(long saidNs, long sentNs, long answeredNs) {
        long halfTripNs = (answeredNs - sentNs) / 2;
        return new ClockOffset(
                TimeUnit.NANOSECONDS.toMillis(saidNs - sentNs - halfTripNs),
                TimeUnit.NANOSECONDS.toMillis(Math.abs(halfTripNs)));
    }

    /**
     * How it strays from the validators' median, if it does beyond doubt. This machine's clock may be the wrong one, so it
     * only decides between two halves.
     */
    Optional<String> strayFrom(List<ClockOffset> all) {
        List<ClockOffset> sorted = all.stream()
                .sorted(Comparator.comparingLong(ClockOffset::aheadMs))
                .toList();
        ClockOffset lower = sorted.get((sorted.size() - 1) / 2);
        ClockOffset upper = sorted.get(sorted.size() / 2);
        ClockOffset median = Math.abs(lower.aheadMs) < Math.abs(upper.aheadMs) ? lower : upper;
        long skewMs = aheadMs - median.aheadMs;
        return Math.abs(skewMs) - doubtMs - median.doubtMs <= MOST_SKEW_MS
                ? Optional.empty()
                : Optional.of(String.format(
                        Locale.ROOT,
                        "%,.1f s %s the others",
                        Math.abs(skewMs) / 1e3,
                        skewMs > 0 ? "ahead of" : "behind"));
    }
}
