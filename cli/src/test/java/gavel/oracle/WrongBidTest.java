package gavel.oracle;

import static gavel.oracle.Transcript.check;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An instruction reaches the bid that the trader named and no other, and doubles none. */
class WrongBidTest {
    @Test
    void aCurveThatIsSentAgainWithNumbersStandsOnce() {
        check("""
                main> place DE 30x70 base, DE 20x50 peak
                main> place DE 30x70 base #1, DE 20x50 peak #2
                stands DE 30x70, DE 20x50
                """);
    }

    @Test
    void aCurveWithoutReferencesThatIsSentAgainWithNumbersStandsOnce() {
        check("""
                main> place DE 30x70, DE 20x50
                main> place DE 30x70 #1, DE 20x50 #2
                stands DE 30x70, DE 20x50
                """);
    }

    @Test
    void aNumberedCurveDoesNotJoinTheStepsOfAnUnnumberedOne() {
        check("""
                main> place DE 30x70, DE 20x50
                main> place DE 31x70 #1, DE 21x50 #2
                stands DE 31x70, DE 21x50
                """);
    }

    @ParameterizedTest
    @ValueSource(strings = {"held_commit", "stalled"})
    void aLateBookDoesNotDoubleAFileWithItsSteps(String fault) {
        check("""
                main java> list
                main java %s> set DE 30x70, DE 20x50
                other> place DE 30x70, DE 20x50
                arrive
                stands DE 30x70, DE 20x50
                """.formatted(fault));
    }

    @Test
    void aRowDoesNotTakeTheReferenceOfAnUnchangedOne() {
        check("""
                main> set north 30 a
                main> place north 30 #1, north 40 a #2
                exits 2
                stands north 30
                """);
    }

    @Test
    void aWithdrawalOfAnotherBidHidesNoBookThatMayYetCount() {
        check("""
                main> place north 30 a
                main held_commit> set north 40 b
                main> withdraw north a
                main> list
                arrive
                """);
    }

    @Test
    void aNumberedRowDoesNotDoubleAReference() {
        check("""
                main> place north 40 a
                main> place north 20 a #2
                """);
    }

    @Test
    void aSecondBidDoesNotJoinACurveUnasked() {
        check("""
                main> place DE 50x70
                main> place DE 30x70
                stands DE 50x70
                """);
    }

    @Test
    void aLotThatIsListedAgainRevivesNoWithdrawnBid() {
        check("""
                main> place north 40
                main> withdraw north
                drop_north
                postpone
                main> place north 40
                stands nothing
                """);
    }

    @Test
    void aDelayedBookDoesNotUndoALaterWithdrawal() {
        check("""
                other java> list
                main> place DE 30x70 base
                main> add DE 20x50 peak
                other java stalled> set DE 35x70 base, DE 28x50 peak
                main> withdraw DE peak
                """);
    }

    @Test
    void aDelayedFileDoesNotUndoALaterWithdrawal() {
        check("""
                main> list
                other> place north 50 a
                main stalled> place north 30 b #1, north 40 a #2
                other> withdraw north a
                """);
    }

    @Test
    void aWithdrawalEndsNoOtherBidOfALateBookInPlaceOfItsOwn() {
        check("""
                main> place north 30 a
                main held_commit> set north 50 b #1, north 40 #2
                other> withdraw north a
                exits 1
                arrive
                stands north 50, north 40
                """);
    }

    @Test
    void aSuspensionBetweenListingsVoidsWaitingBids() {
        check("""
                main> place north 90
                cancel
                suspend
                postpone
                main> again
                stands nothing
                """);
    }

    @Test
    void aRevocationBetweenListingsLetsEveryRowBePlaced() {
        check("""
                main> place north 30
                other> withdraw north
                cancel
                revoke
                postpone
                main file> place north 30
                stands north 30
                """);
    }

    @Test
    void aBidThatAnEmptyBookOvertakesEndsWithAnAnswer() {
        check("""
                other stalled> place north 30
                main> set
                """);
    }

    @Test
    void placingAgainInAListingThatWasCancelledUnheardIsNotConfirmed() {
        check("""
                main java> place north 50
                postpone
                main behind asleep> again
                exits 1
                other> list
                stands nothing
                """);
    }

    @Test
    void aReferenceThatALateBookHasIsNotPlacedBesideIt() {
        check("""
                main held_commit> set north 40 #1, north 90 a #2
                other> place north 20 a
                exits 2
                arrive
                stands north 40, north 90
                """);
    }

    @Test
    void aNumberedRowDoublesNoStepOfABook() {
        check("""
                main> set DE 20x60 #2
                main> set DE 40x80
                main> place DE 40x80 #1
                stands DE 40x80
                """);
    }

    @Test
    void butItGivesItsOwnLineAnotherStepsPrice() {
        check("""
                main> set DE 30x70
                main> place DE 20x60 #2
                main> place DE 30x70 #2
                stands DE 30x70, DE 30x70
                """);
    }

    @Test
    void aStaleRowStopsARowThatWouldDoubleItsSuccessor() {
        check("""
                main> place DE 40x80
                main> set DE 50x90
                main> place DE 40x80 #1, DE 50x90 #2
                exits 2
                stands DE 50x90
                """);
    }

    @Test
    void aRelistedLotRevivesNoRowThatABookHadDropped() {
        check("""
                main> set north 40 a, north 50 b
                main> set north 40 a
                drop_north
                postpone
                main> place north 50 b
                stands nothing
                """);
    }

    @Test
    void aStalledChangeLeavesWhatAnOverlappingCommandHasPlaced() {
        check("""
                main> place north 40
                main> withdraw north
                main stalled> replace north 20
                exits 2
                other> place north 20
                stands north 20
                """);
    }

    @Test
    void anUnconfirmedBookIsLostWholeBesideAWithdrawnLot() {
        check("""
                drop_north
                main held_commit> set DE 20x60
                stands nothing
                """);
    }

    @Test
    void oneRowDoesNotListTwoEqualSteps() {
        check("""
                main> set DE 50x90, DE 30x70
                main> replace DE 50x90 #2
                main> place DE 50x90, DE 20x60
                stands DE 50x90, DE 50x90
                """);
    }

    @Test
    void aStaleRowStopsItsFile() {
        check("""
                main> set DE 30x10
                main> set DE 35x70
                main> place DE 30x10, DE 36x70
                exits 2
                stands DE 35x70
                """);
    }

    @Test
    void soDoesOneWithAReference() {
        check("""
                main> place DE 30x10 base
                main> replace DE 35x70 base
                main> place DE 30x10 base, DE 20x60 peak
                exits 2
                stands DE 35x70
                """);
    }

    @Test
    void aStepThatABookMovedIsPlacedAnewOnceItIsVoid() {
        check("""
                main> set north 20, north 30
                main> set north 30
                drop_north
                postpone
                main> place north 30
                stands north 30
                """);
    }

    @Test
    void aBookEndsAProgramsBidWithNoLineThatNoReadHasShown() {
        check("""
                other sealer held> add north 90
                main> set north 30
                arrive
                stands north 30
                """);
    }

    @Test
    void aProgramsWithdrawalOfALotEndsItsBidWithNoLine() {
        check("""
                other sealer> add north 90
                other sealer> withdraw north
                stands nothing
                """);
    }

    @Test
    void aVoidBidIsStaleOnceItsLotIsWithdrawn() {
        check("""
                main> place north 50
                drop_north
                postpone
                main> withdraw north
                main> place north 50
                exits 2
                stands nothing
                """);
    }

    @Test
    void neitherARowOnLineOneNorAFurtherBidDisplacesANamedStep() {
        check("""
                main> place DE 20x60 peak
                main held> place DE 27x67 base #1
                exits 2
                main> add DE 58x98 peak
                exits 2
                stands DE 20x60
                """);
    }

    @Test
    void wordsThatABookMovedFromALineAreStaleThere() {
        check("""
                main> set north 50 a
                main> set north 50 a #2
                main java held> place north 50 #1, north 40 #2
                exits 2
                main> place north 30
                exits 2
                main> list
                stands north 50
                """);
    }

    @Test
    void oldWordsAreStaleOnTheirLineThoughAnotherHasThem() {
        check("""
                main> place north 40
                main> place north 50 a #2
                main> place north 40 #2, north 30 #1
                main> place north 40
                exits 2
                stands north 40, north 30
                """);
    }
}
