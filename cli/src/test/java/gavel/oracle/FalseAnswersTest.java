package gavel.oracle;

import static gavel.oracle.Transcript.check;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.oracle.history.Answer;
import gavel.oracle.history.Answer.Verdict;
import gavel.oracle.history.Shown;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a command says of its own outcome is true. */
class FalseAnswersTest {
    @Test
    void theStandingBidsOwnWordsDoNotSendAStoredRaise() {
        check("""
                main> place north 20
                main outage> replace north 50
                main> place north 20
                stands north 20
                """);
    }

    @Test
    void aBidWhoseWithdrawalNeverLeftCanBeReplaced() {
        check("""
                main> place north 50
                main outage> withdraw north
                main> replace north 20
                stands north 20
                """);
    }

    @Test
    void aPriceThatCameBackOnAnotherStepIsNotCalledReplaced() {
        check("""
                main> set DE 30x10 #1, DE 20x10 #2
                main> set DE 35x10 #1, DE 25x10 #2
                main> set DE 40x10 #1, DE 30x10 #2
                postpone
                main> place DE 40x10, DE 30x10
                stands DE 40x10, DE 30x10
                """);
    }

    @Test
    void aFoldersOwnBookIsNotBlamedOnAnotherMachine() {
        check("""
                main> place north 20
                main> withdraw north #1
                main> set DE 30x10
                main> place north 50
                """);
    }

    @Test
    void placingAgainDoesNotCallAStandingBidOverridden() {
        check("""
                main> place north 20 #1, north 30 #2, DE 30x10
                main> withdraw north #2
                postpone
                main> withdraw north
                main> place north 50
                main> again
                main> again
                """);
    }

    @Test
    void aRepeatThatFinishesAWithdrawalDoesNotSayThatNothingWasSent() {
        check("""
                other> list
                main> place north 50
                other unread> withdraw north
                other> place north 50
                """);
    }

    @Test
    void aListDoubtsABidThatOnlyAHeldBooksSweepWouldEnd() {
        check("""
                main> place north 52, north 22
                main held_commit> set
                main> place north 37 #1
                main> list
                arrive
                """);
    }

    @Test
    void norDoesOneThatCopiesAWithdrawalToTheNewListing() {
        check("""
                main> place north 20
                main> withdraw north
                postpone
                main> place north 20
                """);
    }

    @ParameterizedTest
    @ValueSource(strings = {"set", "set north 20"})
    void aBookThatWasNotSetIsNotListedAsOneThatMayYetCount(String book) {
        assertThat(Oracle.play(Transcript.steps("main> place north 50\nmain outage> " + book + "\nmain> list")))
                .extracting(step -> step.answer().verdict())
                .containsExactly(Verdict.CONFIRMED, Verdict.NOTHING_SENT, Verdict.CONFIRMED);
    }

    @Test
    void aBidThatASlowReadShowsToBeVoidIsNoRepeat() {
        check("""
                main> place north 40
                revoke
                main slow_answers> place north 40
                stands north 40
                """);
    }

    @Test
    void aChangeThatAnUnconfirmedWithdrawalMayHaveEndedIsNotListedAsStanding() {
        check("""
                main> set north 50
                other java lost_receipt> withdraw north
                main late_read> replace north 20
                other java> list
                """);
    }

    @Test
    void aBidIsNotConfirmedByAnotherWithItsAmountAndNotItsReference() {
        assertThat(Oracle.play(Transcript.steps("""
                other> place north 20
                main late_read> place north 20 a
                """)).getLast().answer().verdict())
                .isEqualTo(Answer.Verdict.FAILED);
    }

    @Test
    void aMovedBidIsListedAsWithdrawnOnceItsWithdrawalHasItsDate() {
        assertThat(Oracle.play(Transcript.steps("""
                main java> set DE 26x66 p
                other> set DE 28x68 p #2
                other> replace DE 29x69 p
                main java outage> withdraw DE p
                main java> resend
                main> list
                """)).getLast().answer().bids())
                .extracting(Shown::state)
                .containsOnly(Shown.State.ENDED);
    }

    @Test
    void aRowIsNotSaidToWaitBehindABidThatItsFilePlaces() {
        check("""
                main> set north 50
                main> replace north 20
                postpone
                main java> place north 20, north 50
                """);
    }

    @Test
    void aNewBidThatGivesWayToAWaitingOneDoesNotStand() {
        check("""
                main> place north 20
                postpone
                other late_read> place north 26
                stands nothing
                """);
    }

    @Test
    void norOneThatWasWithdrawnBeforeThePostponement() {
        check("""
                main> place north 40
                main> withdraw north
                postpone
                other unread> place north 40
                other> resend
                stands nothing
                """);
    }

    @Test
    void norOneWithTheAmountOfAWaitingBidAndAnotherReference() {
        check("""
                main> place north 20 a
                postpone
                other late_read> place north 20 b
                stands nothing
                """);
    }

    @Test
    @ExpectedToFail(value = "the withdrawal goes along, and it exits with 2", withExceptions = AssertionError.class)
    void aBidThatIsPassedOverSendsNoStoredWithdrawal() {
        check("""
                main> set north 30, north 20
                main> set
                main outage> withdraw north
                main outage> place north 20
                """);
    }
}
