package gavel.core.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class LaggardsTest {
    private static final long MS = 1_000_000;
    private static final int SILENT = -1;

    private final Laggards laggards = new Laggards(21, 21, 0);
    private final long[] numbers = new long[21];
    private final Random random = new Random(1);
    private long tick;

    @Test
    void ordinaryJitterNamesNobody() {
        assertThat(run(200, _ -> random.nextInt(8))).isZero();
    }

    @Test
    void theDeadAndTheSurvivorThatEveryTickWaitsForAreNamed() {
        assertThat(run(50, validator -> validator <= 7 ? SILENT : validator == 9 ? 15 : 0))
                .isEqualTo(0b1_0111_1111);
    }

    @Test
    void aValidatorThatHasRecoveredIsNoLongerNamed() {
        assertThat(run(50, validator -> validator == 2 ? 15 : 0)).isEqualTo(0b10);
        assertThat(run(100, _ -> 0)).as("after 2 s").isEqualTo(0b10);
        assertThat(run(400, _ -> 0)).as("after 10 s").isZero();
    }

    @Test
    void atMostAThirdOfTheLivingAreNamed() {
        assertThat(Integer.bitCount(run(100, validator -> validator <= 9 ? 15 : 0)))
                .isEqualTo(7);
    }

    /** Runs ticks of 20 ms, in which each validator is so many ms late. Returns the last judgement. */
    private int run(int ticks, IntUnaryOperator lateMs) {
        int named = 0;
        for (int i = 0; i < ticks; i++) {
            long startNs = ++tick * 20 * MS;
            for (int validator = 1; validator <= numbers.length; validator++) {
                int late = lateMs.applyAsInt(validator);
                if (late != SILENT) {
                    numbers[validator - 1] = tick;
                    laggards.heard(validator, startNs + late * MS);
                }
            }
            named = laggards.judge(numbers, tick, startNs + 19 * MS);
        }
        return named;
    }
}
