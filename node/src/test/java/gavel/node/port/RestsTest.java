package gavel.node.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestsTest {
    private static final long MS = 1_000_000;

    private long receiptsTakeNs;
    private long nowNs;
    private long workedNs;
    private final Rests rests = new Rests(() -> receiptsTakeNs, () -> nowNs, () -> workedNs);

    @ParameterizedTest
    @CsvSource({"0, 1", "99, 1", "150, 0.5", "350, 0.25", "700, 0.125", "20000, 0.125"})
    void endlessWorkGetsLessOfACoreAsReceiptsSlowButNeverNothing(long receiptMs, double share) {
        receiptsTakeNs = receiptMs * MS;
        for (int task = 0; task < 100_000; task++) {
            long restNs = work(MS / 10);
            nowNs += restNs;
        }
        assertThat((double) workedNs / nowNs).isCloseTo(share, withinPercentage(2));
    }

    @Test
    void aQuietHourExcusesAFewTasksAndNoFlood() {
        receiptsTakeNs = 1_000 * MS;
        nowNs += 3_600_000 * MS;
        assertThat(work(5 * MS)).isZero();
        assertThat(work(15 * MS)).isPositive();
    }

    @Test
    void oneLongTaskIsFollowedByAShortRest() {
        receiptsTakeNs = 1_000 * MS;
        assertThat(work(2_000 * MS)).isEqualTo(100 * MS);
    }

    private long work(long ns) {
        nowNs += ns;
        workedNs += ns;
        return rests.dueNs();
    }
}
