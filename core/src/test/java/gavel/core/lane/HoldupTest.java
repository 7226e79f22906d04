package gavel.core.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HoldupTest {
    private static final long MS = 1_000_000;
    private static final int DEAD = Integer.MAX_VALUE;

    private final Holdup holdup = new Holdup(21, 14, 21, 0);
    private final long[] numbers = new long[21];
    private final Random random = new Random(1);
    private long tick = 10;
    private long nowNs;

    @Test
    void aSurvivorThatEveryQuorumWaitsForIsFoundInOneSlowTick() {
        assertThat(run(1, validator -> validator <= 7 ? DEAD : validator == 9 ? 200 : 10))
                .isEqualTo(1 << 8);
    }

    @Test
    void oneThatAQuorumCanDoWithoutIsNot() {
        assertThat(run(50, validator -> validator <= 6 ? DEAD : validator == 9 ? 200 : 10))
                .isZero();
    }

    @Test
    void norIsOneThatIsAlwaysLastByALittle() {
        assertThat(run(50, validator -> validator <= 7 ? DEAD : validator == 9 ? 30 : 10))
                .isZero();
    }

    @Test
    void ifAllAreSlowNobodyIs() {
        assertThat(run(50, validator -> validator <= 7 ? DEAD : 100 + random.nextInt(100)))
                .isZero();
    }

    @Test
    void norIfTheOthersCouldNotTakeTheirClients() {
        assertThat(run(50, validator -> validator <= 7 ? DEAD : validator <= 11 ? 200 : 10))
                .isZero();
    }

    @Test
    void survivorsThatStallInTurnAreNeverMoreThanAQuarter() {
        int most = IntStream.range(0, 40)
                .map(turn -> run(1, validator -> validator <= 7 ? DEAD : (validator - 8) / 3 == turn % 4 ? 200 : 10))
                .map(Integer::bitCount)
                .max()
                .orElseThrow();

        assertThat(most).isEqualTo(3);
    }

    @Test
    void oneThatHasCaughtUpGetsItsClientsBackWithinASecond() {
        var _ = run(10, validator -> validator <= 7 ? DEAD : validator == 9 ? 200 : 10);

        assertThat(run(20, validator -> validator <= 7 ? DEAD : 10)).isEqualTo(1 << 8);
        assertThat(run(80, validator -> validator <= 7 ? DEAD : 10)).isZero();
    }

    /** Runs ticks that each last until a quorum's have come, which take so many ms. Returns the last judgement. */
    private int run(int ticks, IntUnaryOperator takesMs) {
        int found = 0;
        for (int i = 0; i < ticks; i++) {
            int[] arrivalsMs = IntStream.rangeClosed(1, 20).map(takesMs).toArray();
            for (int peer = 0; peer < arrivalsMs.length; peer++) {
                numbers[peer] = arrivalsMs[peer] == DEAD ? 0 : tick;
            }
            numbers[20] = ++tick;
            for (int ms = 0, arrived = 1; arrived < 14; ms++, nowNs += MS) {
                for (int peer = 0; peer < arrivalsMs.length; peer++) {
                    if (arrivalsMs[peer] == ms) {
                        numbers[peer] = tick;
                        arrived++;
                    }
                }
                holdup.look(numbers, nowNs);
            }
            found = holdup.judge();
        }
        return found;
    }
}
