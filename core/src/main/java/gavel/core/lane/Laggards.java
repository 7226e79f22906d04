package gavel.core.lane;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Finds the validators whose ticks keep coming later than the others'. Clients are told, and bid elsewhere. Such a validator's
 * own clients would wait longest, and once few are left its delay is everyone's. A refusal would not relieve it, since
 * that costs it most of a bid's packets.
 */
final class Laggards {
    /** Half a tick after the median validator's, on average. */
    private static final long LATE_NS = TimeUnit.MILLISECONDS.toNanos(8);

    /** What a tick counts as that has missed this process's next one, or is later still. One stall must not name a validator. */
    private static final long MISSED_NS = 2 * LATE_NS;

    static final int SILENT_TICKS = 2;

    private static final long MEMORY_NS = TimeUnit.MILLISECONDS.toNanos(700);

    private static final long RECORD_MEMORY_NS = TimeUnit.SECONDS.toNanos(10);

    private final int self;
    private final long[] heardNs;
    private final double[] latenessNs;

    /** The worst of late. A validator that has lost its clients seems well, and would get them back just when few are left. */
    private final double[] recordNs;

    private long judgedNs;

    Laggards(int validators, int self, long nowNs) {
        this.self = self - 1;
        this.heardNs = new long[validators];
        this.latenessNs = new double[validators];
        this.recordNs = new double[validators];
        this.judgedNs = nowNs;
    }

    void heard(int validator, long nowNs) {
        heardNs[validator - 1] = nowNs;
    }

    /**
     * Call it as each tick begins. Returns a bit for each that is silent, and for the latest third of the others if they are late.
     *
     * @param numbers each validator's latest tick
     * @param reached the last one that a quorum has sent, or that this process has if it still waits for them
     */
    int judge(long[] numbers, long reached, long nowNs) {
        long[] agesNs = new long[numbers.length];
        int arrived = 0;
        for (int i = 0; i < numbers.length; i++) {
            if (i != self && numbers[i] >= reached) {
                agesNs[arrived++] = nowNs - heardNs[i];
            }
        }
        Arrays.sort(agesNs, 0, arrived);
        long medianNs = nowNs - agesNs[arrived / 2];
        double weight = Math.min(0.25, (double) (nowNs - judgedNs) / MEMORY_NS);
        double kept = Math.max(0, 1 - (double) (nowNs - judgedNs) / RECORD_MEMORY_NS);
        judgedNs = nowNs;
        int silent = 0;
        for (int i = 0; i < numbers.length; i++) {
            silent |= i != self && numbers[i] < reached - SILENT_TICKS ? 1 << i : 0;
            // With every validator up, a third of them miss each tick by a hair.
            long lateNs = numbers[i] >= reached
                    ? heardNs[i] - medianNs
                    : numbers[i] == reached - 1 ? nowNs - medianNs + LATE_NS / 2 : MISSED_NS;
            latenessNs[i] += weight * ((i == self ? 0 : Math.clamp(lateNs, 0, 2 * MISSED_NS)) - latenessNs[i]);
            recordNs[i] = Math.max(latenessNs[i], kept * recordNs[i]);
        }
        return withTheLatest(silent);
    }

    private int withTheLatest(int silent) {
        int named = silent;
        for (int left = (latenessNs.length - Integer.bitCount(silent)) / 3; left > 0; left--) {
            int latest = -1;
            for (int i = 0; i < latenessNs.length; i++) {
                if ((named >>> i & 1) == 0 && recordNs[i] > (latest < 0 ? LATE_NS : recordNs[latest])) {
                    latest = i;
                }
            }
            named |= latest < 0 ? 0 : 1 << latest;
        }
        return named;
    }
}
