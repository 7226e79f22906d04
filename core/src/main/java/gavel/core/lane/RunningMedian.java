package gavel.core.lane;

import java.util.Arrays;

/** The median of the last few samples. One pause does not move it, and it follows a lasting change within a few ticks. */
public final class RunningMedian {
    private static final int SAMPLES = 9;

    private final long[] latest = new long[SAMPLES];
    private long count;
    private long value;

    public void add(long sample) {
        latest[(int) (count++ % SAMPLES)] = sample;
        long[] sorted = Arrays.copyOf(latest, (int) Math.min(count, SAMPLES));
        Arrays.sort(sorted);
        value = sorted[sorted.length / 2];
    }

    public boolean isEmpty() {
        return count == 0;
    }

    /** 0 while it is empty. */
    public long value() {
        return value;
    }
}
