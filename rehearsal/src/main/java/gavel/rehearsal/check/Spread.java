package gavel.rehearsal.check;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Durations in microseconds, to three digits, as a compressed histogram. */
public record Spread(byte[] compressed) {
    static final Spread NONE = of(histogram());

    public record Percentiles(long count, double p50Ms, double p90Ms, double p99Ms, double p999Ms, double maxMs) {}

    static Histogram histogram() {
        return new Histogram(3);
    }

    static Spread of(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity() + 1024);
        return new Spread(Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer)));
    }

    Spread plus(Spread other) {
        Histogram sum = histogram();
        sum.add(expand());
        sum.add(other.expand());
        return of(sum);
    }

    Percentiles percentiles() {
        Histogram all = expand();
        return new Percentiles(
                all.getTotalCount(),
                all.getValueAtPercentile(50) / 1e3,
                all.getValueAtPercentile(90) / 1e3,
                all.getValueAtPercentile(99) / 1e3,
                all.getValueAtPercentile(99.9) / 1e3,
                all.getMaxValue() / 1e3);
    }

    private Histogram expand() {
        try {
            return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(compressed), 0);
        } catch (DataFormatException e) {
            throw new IllegalArgumentException("a histogram is damaged", e);
        }
    }
}
