package gavel.client.clock;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.clock.ClockReading.Sample;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Readings of three validators of four, with times in seconds. Each is asked at 0 by the stopwatch, and answers at 2. */
class ClockReadingTest {
    private static final int OVERLAP = 2;
    private static final long WALL = 500;

    @Test
    void anAnswerThatCameLateBearsOutOnlyAClockThatIsRight() {
        long secondNs = 1_000_000_000;
        var answer = new ClockReading.Sample(1, 104 * secondNs, 0, 4 * secondNs);
        assertThat(answer.bearsOut(new Moment(100 * secondNs, 0))).isTrue();
        assertThat(answer.bearsOut(new Moment(104 * secondNs, 0))).isFalse();
        assertThat(answer.bearsOut(new Moment(96 * secondNs, 0))).isFalse();
    }

    @Test
    void theTimeIsTheSecondHighestPlusTheStopwatchSinceTheAnswer() {
        assertThat(reading(9_000, 9_001, 99_999).passedNs(at(WALL + 12, 12))).isEqualTo(ns(9_011));
        assertThat(reading(1, 9_001, 9_000).passedNs(at(WALL + 12, 12))).isEqualTo(ns(9_010));
    }

    @Test
    void afterASleepOrAStepItHasStillPassedButIsNoLongerRunning() {
        ClockReading reading = reading(9_000, 9_000, 9_000);
        assertThat(reading.isRunning(at(WALL + 12, 12))).isTrue();
        for (Moment now : List.of(at(WALL + 3_600, 12), at(WALL - 2, 12))) {
            assertThat(reading.isRunning(now)).isFalse();
            assertThat(reading.passedNs(now)).isEqualTo(ns(9_010));
        }
    }

    @Test
    void anEstimateKeepsAClockThatMayBeRightAndCorrectsAnyOther() {
        ClockReading reading = reading(9_000, 9_000, 99_999);
        assertThat(reading.estimateNs(at(9_001, 2))).isEqualTo(ns(9_001));
        assertThat(reading.estimateNs(at(5_000, 2))).isEqualTo(ns(9_000));
        assertThat(reading.estimateNs(at(50_000, 2))).isEqualTo(ns(9_002));
    }

    @Test
    void aValidatorIsNamedForItsOwnClockAndNotForThisMachines() {
        assertThat(reading(9_000, 9_001, 9_000).strays(at(WALL + 2, 2))).isEmpty();
        assertThat(reading(9_000, 5_398, 9_000).strays(at(9_000, 2)))
                .contains("validator 2's clock is 3,600 s behind the others'");
    }

    private static ClockReading reading(long... clocks) {
        List<Sample> samples = IntStream.range(0, clocks.length)
                .mapToObj(i -> new Sample(i + 1, ns(clocks[i]), 0, ns(2)))
                .toList();
        return new ClockReading(samples, OVERLAP, at(WALL, 0), Optional.empty());
    }

    private static Moment at(long wall, long stopwatch) {
        return new Moment(ns(wall), ns(stopwatch));
    }

    private static long ns(long seconds) {
        return TimeUnit.SECONDS.toNanos(seconds);
    }
}
