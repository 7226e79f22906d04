package gavel.client.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CarriedTimeTest {
    private static final long START_NS = 1_800_000_000_000_000_000L;

    private long gainedNs;
    private final CarriedTime time = new CarriedTime(() -> gainedNs);

    @Test
    void aSlewSinceTheLastAnswerDoesNotPutTheTimeAhead() {
        gainedNs = ns(7) - START_NS;
        time.hear(ns(0), moment(0), moment(0));
        gainedNs += ns(15) - START_NS;

        assertThat(at(165).ns()).isEqualTo(ns(150));
    }

    @Test
    void norDoesARawClockThatRunsFast() {
        time.hear(ns(0), moment(0), moment(0));
        gainedNs = ns(-15) - START_NS;

        assertThat(at(150).ns()).isEqualTo(ns(150));
    }

    @Test
    void anOldTimeIsNotEarly() {
        time.hear(ns(0), moment(0), moment(0));

        assertThat(at(170).ns()).isEqualTo(ns(170));
        assertThat(at(170).passedNs()).isLessThan(ns(170 / 1.1));
    }

    @Test
    void norIsOneThatCameSlowly() {
        time.hear(ns(0), moment(0), moment(3));
        assertThat(at(3).ns()).isEqualTo(ns(3));

        time.hear(ns(4), moment(4), moment(8));
        assertThat(at(8).ns()).isEqualTo(ns(8));
    }

    @Test
    void aClockThatTheAnswerRefutesIsNotBelieved() {
        time.hear(ns(-30), moment(0), moment(3));

        assertThat(at(3).ns()).isEqualTo(ns(-30));
    }

    @Test
    void theNextAnswerTakesBackWhatTheStopwatchHasGained() {
        time.hear(ns(0), moment(0), moment(0));
        time.hear(ns(100), moment(110), moment(110));

        assertThat(at(110).ns()).isEqualTo(ns(100));
    }

    private CarriedTime.Time at(double second) {
        return time.at(moment(second), moment(second)).orElseThrow();
    }

    private static Moment moment(double second) {
        return new Moment(ns(second), ns(second) - START_NS);
    }

    private static long ns(double second) {
        return START_NS + Duration.ofMillis(Math.round(1000 * second)).toNanos();
    }
}
