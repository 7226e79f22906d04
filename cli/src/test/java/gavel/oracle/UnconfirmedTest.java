package gavel.oracle;

import static gavel.oracle.Transcript.check;

import org.junit.jupiter.api.Test;

/** An instruction with no receipt keeps its date, is given as far as its folder knows, and is sent by nothing else. */
class UnconfirmedTest {
    @Test
    void aProgramWithANewKeyAsksWhichKeyCountsBeforeItPuts() {
        check("""
                main java> put DE 50x90
                revoke
                main java outage> put DE 20x60
                exits 3
                main java> put DE 30x70
                stands DE 30x70
                """);
    }

    @Test
    void aResentChangeDoesNotOverrideALaterOne() {
        check("""
                main> place north 30
                main held> replace north 90
                other> replace north 20
                main> resend
                stands north 20
                """);
    }

    @Test
    void butItOverridesAnEarlierOneAfterRestarts() {
        check("""
                main> place north 30
                other> replace north 90
                restart
                main held> replace north 20
                restart
                main> resend
                stands north 20
                """);
    }

    @Test
    void aRepeatedChangeOverridesWhatCameBetween() {
        check("""
                main> place north 30
                main held> replace north 50
                other held> replace north 70
                main> replace north 50
                exits 0
                arrive
                stands north 50
                """);
    }

    @Test
    void aRepeatedBidIsSentOnce() {
        check("""
                main held> place north 30
                main> place north 30
                exits 0
                arrive
                stands north 30
                """);
    }

    @Test
    void noOtherCommandSendsIt() {
        check("""
                main held> place north 30
                main> place DE 20x60
                main> list
                exits 3
                stands DE 20x60
                """);
    }

    @Test
    void theStandingBidsOwnWordsAreStaleBeneathAPendingRaise() {
        check("""
                main> place north 20
                main held> replace north 50
                main> place north 20
                exits 2
                main> replace north 20
                arrive
                stands north 20
                """);
    }

    @Test
    void aBidWhoseWithdrawalIsPendingCanBeReplaced() {
        check("""
                main> place north 50
                main held> withdraw north
                main> replace north 20
                arrive
                stands north 20
                """);
    }

    @Test
    void andStillStopsAnotherBesideIt() {
        check("""
                main> place DE 50x90 base
                main held> withdraw DE base
                main> place DE 20x60 peak
                exits 2
                """);
    }

    @Test
    void aLateFurtherBidDoesNotOutliveTheWithdrawalOfItsReference() {
        check("""
                main held> add DE 90x70 base
                other file> withdraw DE base
                arrive
                stands nothing
                """);
    }

    @Test
    void aFurtherBidOutlivesTheWithdrawalOfAnotherLine() {
        check("""
                main> place north 30
                main held> add north 90 #2
                other> withdraw north #1
                arrive
                stands north 90
                """);
    }

    @Test
    void butNotThatOfItsLot() {
        check("""
                main> place north 30
                main held> add north 90 #2
                other> withdraw north
                arrive
                stands nothing
                """);
    }

    @Test
    void itIsItsFoldersLastWordAfterAPostponement() {
        check("""
                main> place north 90
                main held> replace north 50
                postpone
                main> resend
                stands nothing
                main> again
                stands north 50
                """);
    }

    @Test
    void soIsAWithdrawalWhichIsThenKnownToEveryMachine() {
        check("""
                main> place north 90
                main held> withdraw north
                postpone
                main> again
                other> again
                stands nothing
                """);
    }

    @Test
    void aLateCopyOverridesNothing() {
        check("""
                main> place north 90
                postpone
                main held> again
                other> place north 20
                arrive
                stands north 20
                """);
    }

    @Test
    void aWithdrawalOverridesAnotherMachinesOlderCopy() {
        check("""
                main> place DE 40x80
                main held> withdraw DE
                postpone
                other> again
                main> again
                stands nothing
                """);
    }

    @Test
    void noBidThatABookLeftOutIsPlacedAgain() {
        check("""
                main> place DE 22x62
                main held_commit> set
                postpone
                main> again
                exits 2
                stands nothing
                """);
    }

    @Test
    void aBookInTheNewListingStopsPlacingAgain() {
        check("""
                main> set DE 30x70
                postpone
                main held_commit> set
                main> again
                exits 2
                stands nothing
                """);
    }

    @Test
    void aListTellsOfAWithdrawalThatEndsNoKnownBid() {
        check("""
                other> place north 20
                main> withdraw north
                other held> withdraw north
                other> list
                exits 3
                """);
    }

    @Test
    void aWithdrawalByReferenceEndsAWaitingBidWhoseFirstWithdrawalNeverArrived() {
        check("""
                main> place DE 50x90 base #2
                main held> withdraw DE
                postpone
                main java> withdraw DE base
                exits 0
                other> again
                stands nothing
                """);
    }

    @Test
    void suchABidStillStopsAnotherBesideIt() {
        check("""
                main> place DE 32x72 base
                main held> withdraw DE
                postpone
                main> place DE 51x91
                exits 2
                """);
    }

    @Test
    void aListTellsOfABookWhoseOnlyLotWasWithdrawn() {
        check("""
                other held_commit> set north 20
                drop_north
                other> list
                exits 3
                """);
    }

    @Test
    void aWithdrawalByLineEndsTheCopiesOfItsBidThatAreOnTheirWay() {
        check("""
                main held> place north 30 #2
                other held> place north 30 #2
                main> place north 30 #2
                main> withdraw north #2
                exits 0
                arrive
                stands nothing
                """);
    }

    @Test
    void norDoesAProgramsLatePriceUndoOne() {
        check("""
                main> place north 30
                other sealer held> withdraw north
                other sealer held> place north 90 #1
                main> withdraw north #1
                exits 0
                arrive
                stands nothing
                """);
    }

    @Test
    void norDoesADelayedBook() {
        check("""
                main> set DE 30x70, DE 20x50
                other java> list
                other java stalled> set DE 30x70, DE 20x50
                main> withdraw DE #1
                exits 0
                stands DE 20x50
                """);
    }
}
