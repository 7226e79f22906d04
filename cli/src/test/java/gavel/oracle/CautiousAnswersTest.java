package gavel.oracle;

import static gavel.oracle.Transcript.check;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Histories in which the client stops or doubts, and the model wants a success. What stands is the same for both. */
class CautiousAnswersTest {
    @Test
    @ExpectedToFail(value = "the folder lacks the reference's text", withExceptions = AssertionError.class)
    void aVoidStepThatWasRepricedByItsLotIsPastOnceItIsPlacedAnew() {
        check("""
                other> place DE 40x80 base
                main> replace DE 50x90
                revoke
                other> place DE 30x70 base
                main> list
                """);
    }

    @Test
    @ExpectedToFail(value = "the list calls it unconfirmed", withExceptions = AssertionError.class)
    void aWithdrawalThatArrivedBeforeAPostponementLeavesNoDoubt() {
        check("""
                main> set DE 30x70
                main lost_receipt> withdraw DE
                postpone
                main> list
                """);
    }

    @Test
    @ExpectedToFail(value = "the row is called stale", withExceptions = AssertionError.class)
    void aVoidBidWhoseLotWasWithdrawnIsPlacedOnAnotherLine() {
        check("""
                main> place north 50
                drop_north
                postpone
                main> withdraw north
                main> place north 30, north 50
                """);
    }

    @Test
    void aKeyFileThatIsDamagedDuringABookGivesExitCodeThree() {
        check("""
                other java> withdraw DE 20x60
                other java lost_receipt> withdraw DE
                main> place north 33
                main> place north 34
                other damaged_key> set
                """);
    }
}
