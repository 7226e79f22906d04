package gavel.oracle;

import static gavel.oracle.Transcript.check;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.oracle.history.Answer.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a command says of its own outcome is true. */
class FalseAnswersTest {
    @Test
    void aBookThatIsFirstReadAfterTheCloseHasEndedTheBidsThatWaited() {
        check("""
                main> place DE 30x70
                postpone
                other> set
                close
                main> list
                exits 0
                """);
    }

    @Test
    void emptyBooksCanBeFirstReadAfterTheClose() {
        check("""
                main> put_book
                main> set DE 30x70
                main> put_book
                close
                other> list
                exits 0
                """);
    }

    @Test
    void aVoidBidThatOnlyGainedAReferenceIsNotStale() {
        check("""
                main> put north 20
                main> put north 20 a
                drop_north
                postpone
                main> place north 20
                stands north 20
                """);
    }

    @Test
    void aBidThatNeverArrivedAndWasWithdrawnDoesNotFailTheList() {
        check("""
                main held> place north 50
                main> withdraw north
                close
                main> list
                exits 0
                """);
    }

    @Test
    void norDoesOneWhoseCopyWasRefusedAfterItsWithdrawal() {
        check("""
                main> place north 30, north 40
                main java lost_receipt> replace north 50 #2
                main java> withdraw north #1, north #2
                drop_north
                main java> list
                exits 0
                """);
    }

    @Test
    void oneThatMissedTheCloseDoes() {
        check("""
                main held> place north 50
                close
                main> list
                exits 1
                """);
    }

    @Test
    void aReplacementIsOverriddenByTheSameAmountUnderAnotherReference() {
        check("""
                main> set north 30
                main stalled_entries> replace north 20
                other> put north 20 a
                stands north 20
                """);
    }

    @Test
    void aReplacementWaitsForItsReadWhileACopyOfTheBookBeforeArrives() {
        check("""
                main slow_questions> put_book north 50
                main late_read> replace north 20
                exits 3
                stands north 50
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
    void aListDoubtsABidThatOnlyAHeldBooksSweepWouldEnd() {
        check("""
                main> place north 52, north 22
                main held_commit> set
                main> place north 37 #1
                exits 2
                main> list
                exits 3
                arrive
                stands nothing
                """);
    }

    @Test
    void aBidThatWasWithdrawnBeforeAPostponementSendsNothing() {
        check("""
                main> place north 20
                main> withdraw north
                postpone
                main> place north 20
                exits 2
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
    void aRowIsNotSaidToWaitBehindABidThatItsFilePlaces() {
        check("""
                main> set north 50
                main> replace north 20
                postpone
                main java> place north 20, north 50
                """);
    }

    @Test
    void aListFailsAfterASecondCancellation() {
        check("""
                main> place north 20
                postpone
                main> again
                cancel
                main> list
                exits 1
                """);
    }

    @Test
    void andWhileABooksBidIsOnAWithdrawnLot() {
        check("""
                main> set north 30
                drop_north
                main> list
                exits 1
                """);
    }

    @Test
    void aVoidBidThatMovedIsStillStaleOnItsOldLine() {
        check("""
                main> place north 30
                main> place north 30 #2, north 50 #1
                drop_north
                postpone
                main> place north 30 #1
                exits 2
                stands nothing
                """);
    }

    @Test
    void aVoidBidIsPastThoughItsFirstWithdrawalHadNoReceipt() {
        check("""
                main> place DE 52x92
                main stalled_entries> withdraw DE
                revoke
                main> withdraw DE
                revoke
                close
                main> list
                exits 0
                """);
    }

    @Test
    void aWithdrawalThatWaitedStopsForALaterOneOnTheLineWhereItFindsItsBid() {
        check("""
                main> set DE 50x90 peak #3
                other java brief_outage> withdraw DE peak
                exits 2
                main> withdraw DE peak
                stands nothing
                """);
    }

    @Test
    void anOutageDoesNotPassOffACancelledListingAsTheLatest() {
        check("""
                main> place north 20
                postpone
                main brief_outage> again
                exits 0
                other> list
                stands north 20
                """);
    }
}
