package gavel.oracle;

import static gavel.oracle.Transcript.check;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.oracle.history.Answer.Verdict;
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
    @ExpectedToFail(
            value = "it is refused, since slow answers look like slow questions",
            withExceptions = AssertionError.class)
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

    @Test
    void oneMachineOrdersItsOwnBooksHoweverSlowTheAnswers() {
        check("""
                main> set north 30
                main slow_answers> set
                main> set north 40
                main slow_answers> set
                stands nothing
                """);
    }

    @Test
    void everyListSaysThatAWithdrawalCouldNotBeOrdered() {
        check("""
                main> set north 50 a
                slew
                other> set north 30 a
                main java outage> withdraw north a
                set_clock
                main> list
                main> list
                """);
    }

    @Test
    void aWithdrawalWithALateReadEndsABidThatAnEarlierBookBroughtBack() {
        check("""
                main> place north 40 a
                main> set
                other> set north 40 a
                main slow_questions> withdraw north a
                stands nothing
                """);
    }

    @Test
    void everyListFailsUntilAChangeThatCouldNotBeOrderedIsGivenAgain() {
        assertThat(Oracle.play(Transcript.steps("""
                main> place north 30
                other> replace north 90
                restart
                main outage> replace north 20
                restart
                main> resend
                main> list
                main java> list
                main> replace north 20
                main> list
                """)))
                .extracting(step -> step.answer().verdict())
                .endsWith(Verdict.FAILED, Verdict.FAILED, Verdict.CONFIRMED, Verdict.CONFIRMED);
    }

    @Test
    void aChangeOnASlowLineBeatsAnEarlierOne() {
        check("""
                other slow_answers> place DE 20x60
                main> replace DE 30x70
                other slow_questions> replace DE 20x60
                stands DE 20x60
                """);
    }

    @Test
    @ExpectedToFail(value = "the folder takes the void bid for a standing one", withExceptions = AssertionError.class)
    void aVoidBidDoesNotStopANewOneOnASlowLine() {
        check("""
                other java> place north 20
                revoke
                other java slow_questions> place north 36
                stands north 36
                """);
    }

    @Test
    void aBookThatGetsNoTimeIsDatedByItsReceipt() {
        check("""
                main> place north 42
                slew
                other> replace north 50
                main unread> set north 30 #2
                stands north 30
                """);
    }

    @Test
    void aSlowReadDatesItsOwnCommandThoughTheClockHasStrayed() {
        check("""
                main> place north 50
                slew
                other> replace north 20
                main slow_questions> withdraw north
                stands nothing
                """);
    }

    @Test
    void aChangeThatHearsLateOfAPostponementRevivesNoBid() {
        check("""
                main> set DE 40x80, DE 20x60
                other> set DE 20x60
                postpone
                main java asleep> replace DE 50x90
                other> withdraw DE
                stands nothing
                """);
    }

    @Test
    @ExpectedToFail(value = "after a second it goes by its folder", withExceptions = AssertionError.class)
    void aChangeOnASlowLineIsForTheBidThatItsReadShows() {
        check("""
                main> place north 40 b
                other> set north 30
                main slow_questions> replace north 20
                stands north 20
                """);
    }

    @Test
    @ExpectedToFail(value = "it warns of the bid that its folder had not seen", withExceptions = AssertionError.class)
    void aWithdrawalOnASlowLineIsConfirmedThoughItsBidIsNew() {
        check("""
                other> withdraw north
                main> set north 30
                other slow_questions> withdraw north
                """);
    }
}
