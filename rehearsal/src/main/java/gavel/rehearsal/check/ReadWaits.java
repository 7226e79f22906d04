package gavel.rehearsal.check;

import gavel.rehearsal.record.ReadRow;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * How long the reads on one side of a bid waited for a quorum, in a form that slices can add up.
 *
 * @param tooFew the reads that gave up. Each counts with the time that it waited
 * @param bySecond by the second in which they began
 */
public record ReadWaits(long tooFew, Map<Integer, Spread> bySecond) {
    static final ReadWaits NONE = new ReadWaits(0, Map.of());

    /** As the summary has them. The rush wait is the 99.9th percentile of the worst second of the rush. */
    public record Figures(
            long tooFew,
            @Nullable Double rushWaitMs,
            Spread.Percentiles waits,
            Map<Integer, Spread.Percentiles> waitsBySecond) {}

    static ReadWaits of(List<ReadRow> reads, ReadRow.When when) {
        Map<Integer, Histogram> bySecond = new TreeMap<>();
        long tooFew = 0;
        for (ReadRow read : reads) {
            if (read.when() == when) {
                bySecond.computeIfAbsent((int) Math.floorDiv(read.sentUs(), 1_000_000), _ -> Spread.histogram())
                        .recordValue(read.answeredUs() - read.sentUs());
                tooFew += read.answer() == ReadRow.Answer.TOO_FEW ? 1 : 0;
            }
        }
        return new ReadWaits(tooFew, Waits.spreads(bySecond));
    }

    ReadWaits plus(ReadWaits other) {
        return new ReadWaits(tooFew + other.tooFew, Waits.merge(bySecond, other.bySecond, Spread::plus));
    }

    /** Absent if no account read. */
    @Nullable
    Figures figures() {
        return bySecond.isEmpty()
                ? null
                : new Figures(tooFew, Waits.rushWaitMs(bySecond), Waits.overall(bySecond), Waits.percentiles(bySecond));
    }
}
