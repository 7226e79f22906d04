package gavel.oracle;

import static gavel.oracle.Transcript.check;

import org.junit.jupiter.api.Test;

/** Of two instructions for one bid the later stands, whatever the clocks and the delays. */
class OrderOfInstructionsTest {
    @Test
    void aPutWithAnEarlyDateOverridesItsFoldersWordFromBeforeARestart() {
        check("""
                main> put north 30
                restart
                main slow_answers> put north 20
                exits 0
                stands north 20
                """);
    }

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
    void aChangeWhoseAnswersAreTooSlowToOrderItSendsNothingUntilItIsRepeated() {
        check("""
                other> place north 90
                main slow_answers> replace north 20
                exits 2
                stands north 90
                main slow_answers> replace north 20
                stands north 20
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
    void aChangeOnASlowLineBeatsAnEarlierOneOnceItCanTell() {
        check("""
                other slow_answers> place DE 20x60
                main> replace DE 30x70
                other slow_answers> replace DE 20x60
                exits 2
                other slow_questions> replace DE 20x60
                stands DE 20x60
                """);
    }

    @Test
    void soDoesOneFromAMachineWhoseClockHasStrayed() {
        check("""
                main> place north 50
                slew
                other> replace north 20
                main slow_answers> withdraw north
                exits 2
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
    void aFolderOrdersItsOwnChangesAfterARestartHoweverSlowTheAnswers() {
        check("""
                main> place north 20
                restart
                main slow_answers> withdraw north
                exits 0
                stands nothing
                """);
    }
}
