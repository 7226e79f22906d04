package gavel.oracle;

import static gavel.oracle.Transcript.check;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Of two instructions for one bid the later stands, whatever the clocks and the delays. */
class OrderOfInstructionsTest {
    @Test
    void aShortSleepDoesNotPutAChangeAfterALaterOne() {
        check("""
                main> place north 30
                main asleep> replace north 90
                other> replace north 20
                stands north 20
                """);
    }

    @Test
    void aSlewedClockDoesNotPutAChangeAfterALaterOne() {
        check("""
                main> place north 30
                slew
                main outage> replace north 90
                other> replace north 20
                main> resend
                stands north 20
                """);
    }

    @Test
    @ExpectedToFail(value = "a date is as early as its answer is late", withExceptions = AssertionError.class)
    void slowAnswersDoNotPutAChangeBeforeAnEarlierOne() {
        check("""
                other> place north 90
                main slow_answers> replace north 20
                stands north 20
                """);
    }

    @Test
    void aReadOfYesterdayDoesNotPutAChangeBeforeAnEarlierOne() {
        check("""
                main> place north 30
                next_day
                other> replace north 90
                main outage> replace north 20
                main> resend
                main> list
                """);
    }
}
