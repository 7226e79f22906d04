package gavel.oracle;

import static gavel.oracle.Transcript.check;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.oracle.history.Answer;
import gavel.oracle.history.Played;
import gavel.oracle.history.Shown;
import java.util.List;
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
                stands DE 30x70, DE 20x50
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
    void aDelayedBookDoesNotBringBackAStepWithNoReference() {
        check("""
                main> set DE 30x70, DE 20x50
                other java> list
                other java stalled> set DE 30x70, DE 20x50
                main> withdraw DE @30x70
                stands DE 20x50
                """);
    }

    @Test
    void oneWhoseCommitWasAlreadyOnItsWayIsToldInEveryList() {
        List<Played> played = Oracle.play(Transcript.steps("""
                main> set DE 30x70, DE 20x50
                other held_commit> set DE 25x70, DE 15x50
                main> withdraw DE @30x70
                arrive
                main> list
                main> withdraw DE #1
                main> list
                """));
        assertThat(played.get(2).answer().verdict()).isEqualTo(Answer.Verdict.FAILED);
        assertThat(played.get(4).answer().words()).contains("nothing says which of them you mean");
        assertThat(played.getLast().answer().words()).isBlank();
    }

    @Test
    void aStoredBidAfterAStoredWithdrawalBringsBackNoWithdrawnOne() {
        check("""
                main> place north 50 b
                other> add north 30 a
                other> withdraw north a
                main outage> withdraw north b
                main outage> place north 30 a
                main> resend
                stands nothing
                """);
    }

    @Test
    void aWithdrawalIsStillConfirmedOnceAnotherBidHasItsLine() {
        List<Played> played = Oracle.play(Transcript.steps("""
                main> place north 30 b
                main outage> place north 35 a #1
                main> withdraw north b
                main> resend
                main> withdraw north b
                """));
        assertThat(played.getLast().answer().verdict()).isEqualTo(Answer.Verdict.CONFIRMED);
    }

    @Test
    void aWithdrawalIsConfirmedThoughAnUnsentBidIsToHaveItsLine() {
        List<Played> played = Oracle.play(Transcript.steps("""
                main> place north 30 b
                main outage> place north 35 a #1
                main> withdraw north b
                """));
        assertThat(played.get(2).answer().bids()).extracting(Shown::state).containsExactly(Shown.State.ENDED);
        assertThat(played.getLast().answer().verdict()).isEqualTo(Answer.Verdict.CONFIRMED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"main> withdraw north b", "main unread> withdraw north b", "other> add north 20 b"})
    void theEndOfAnUnsentBidHidesNoBidThatItWasToReplace(String end) {
        check("""
                main> place north 90
                main outage> place north 40 b #1
                %s
                main> list
                main> resend
                main> list
                stands %s
                """.formatted(end, end.contains("add") ? "north 20" : "nothing"));
    }

    @Test
    void aNewPriceGoesToTheBooksRowThatItsStoredBidRepeated() {
        check("""
                main> list
                other> set north 40
                main outage> place north 40
                main outage> replace north 30
                main> resend
                stands north 30
                """);
    }

    @Test
    void aLinesWithdrawalIsSentThoughAnotherBidsLiesAboveIt() {
        check("""
                other> list
                main> place north 30
                main outage> withdraw north #1
                other file unread> withdraw north b
                main> resend
                stands nothing
                """);
    }

    @ParameterizedTest
    @ValueSource(strings = {"add north 50 a", "place north 50 a #2"})
    void twoBidsWithNoReadDoNotShareAReference(String second) {
        check("""
                main unread> place north 30 a
                other unread> %s
                """.formatted(second));
    }

    @Test
    void aProgramsLatePriceDoesNotUndoAWithdrawalBySlot() {
        check("""
                main> place north 30
                other sealer held> withdraw north
                other sealer held> place north 90 #1
                main> withdraw north @30
                arrive
                stands nothing
                """);
    }

    @Test
    void aNewPriceRevivesNoBidThatWasWithdrawnInAnUnreadListing() {
        check("""
                main> place north 30
                other> withdraw north
                postpone
                main unread> replace north 20
                stands nothing
                """);
    }

    @Test
    void anUnchangedRowStaysWhenAnotherTakesItsReference() {
        check("""
                main> set north 30 a
                main> place north 30 #1, north 40 a #2
                stands north 30, north 40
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
    void aFurtherBidWithNoReadGivesWayToABooksRowWithItsReference() {
        check("""
                other> list
                main> set north 30 a
                other outage> add north 90 a
                other> resend
                stands north 30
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
    void aLateFurtherBidDoesNotStandBesideItsCorrection() {
        check("""
                main held> add north 90 a
                other> place north 50 a
                arrive
                stands north 50
                """);
    }

    @Test
    void aLateFurtherBidDoesNotOutliveTheWithdrawalOfItsReference() {
        check("""
                main held> add north 90 a
                other> place north 50 a
                other> withdraw north a
                arrive
                stands nothing
                """);
    }

    @Test
    void aPriceFromAnOutageDoesNotLandOnAnotherBid() {
        check("""
                main> place north 30
                other> set north 20 #2
                main outage> replace north @30 90
                main> resend
                stands north 20
                """);
    }

    @Test
    void aWithdrawalBySlotFromAnOutageFollowsItsBid() {
        check("""
                main> place north 90 a
                other> set north 80 a #2
                main outage> withdraw north @90
                main> resend
                main> list
                stands nothing
                """);
    }

    @Test
    void anOldSlotDoesNotNameTheStepThatABookPutOnItsLine() {
        check("""
                main> set DE 30x70
                main> set DE 50x90, DE 40x80
                main> withdraw DE @30x70
                stands DE 50x90, DE 40x80
                """);
    }

    @Test
    void aWithdrawalDoesNotEndAnotherBidOfALateBook() {
        check("""
                main> place north 30 a
                main held_commit> set north 50 b #1, north 40 #2
                other> withdraw north a
                arrive
                """);
    }

    @Test
    void aWithdrawalEndsTheStandingBidThoughAStoredFileMovesIt() {
        check("""
                main> place north 30 b
                main outage> place north 35 a #1, north 45 b #2
                main> withdraw north b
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
    void aLotsWithdrawalWithNoReadEndsABidThatItsFolderNeverSaw() {
        check("""
                other> add north 40
                main unread> withdraw north
                main> resend
                main> list
                """);
    }

    @Test
    void aListDoesNotHideAnUnsentWithdrawalThatALateBidNeeds() {
        check("""
                other> place north 20
                main> withdraw north
                main outage> place north 90
                other outage> withdraw north
                other> list
                main> resend
                """);
    }

    @Test
    void aWithdrawalWithNoReadEndsANewBidWithItsReference() {
        check("""
                main> place north 50 a
                main> withdraw north
                main outage> place north 30
                other> place north 90 a
                main unread> withdraw north a
                main> resend
                main> list
                """);
    }

    @Test
    void aProgramThatRepricesALineWithoutAReadKeepsItsReference() {
        check("""
                main> place north 30 a
                other sealer> place north 90 #1
                main outage> replace north 20 a
                main> resend
                stands north 20
                """);
    }

    @Test
    void aWithdrawalThatIsNotYetDatedMakesNoNameAmbiguous() {
        check("""
                main> add north 20 a
                main unread> withdraw north a
                main> place north 30
                main> replace north 40
                """);
    }

    /** A lot's withdrawal does not end a plain bid, and the list must agree with the tally. */
    @Test
    void aPlainBidBeneathALapsedChangeIsListedAsTheTallyHasIt() {
        Played list = Oracle.play(Transcript.steps("""
                other sealer> add north 90 undated
                main> list
                other sealer> withdraw north
                main outage> replace north 20
                other sealer> withdraw north
                main> resend
                main> list
                """)).getLast();
        assertThat(list.answer().bids())
                .filteredOn(bid -> bid.state() != Shown.State.ENDED)
                .map(Shown::slot)
                .isEqualTo(
                        list.standing().orElseThrow().stream().map(Shown::slot).toList());
    }

    @Test
    void aWithdrawalFromAnOutageEndsAnEarlierStoredBidWithItsReference() {
        check("""
                main> place north 40 a
                other> withdraw north
                other java outage> place north 90 a
                main outage> withdraw north a
                main> list
                other> list
                main> resend
                main> list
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
                main java asleep> again
                other> list
                """);
    }

    @Test
    void aLateBookDoesNotDoubleAReferenceThatWasPlacedAfterIt() {
        check("""
                main held_commit> set north 40 #1, north 90 a #2
                other> place north 20 a
                arrive
                """);
    }

    @Test
    void aChangeWithNoReadDoesNotBringBackAVoidBid() {
        check("""
                main> place DE 20x60
                suspend
                postpone
                main late_read> replace DE 20x60
                stands nothing
                """);
    }

    @Test
    void aNewAmountOverridesTheFoldersOwnStoredWithdrawal() {
        check("""
                main> place north 90
                main outage> withdraw north
                main outage> replace north 50
                main> resend
                stands north 50
                """);
    }

    @Test
    void soItDoesByReference() {
        check("""
                main> place north 90 a
                main outage> withdraw north a
                main outage> replace north 50 a
                main> resend
                stands north 50
                """);
    }

    @Test
    void butNotAnotherMachinesWithdrawalBeneathThat() {
        check("""
                main> place north 90
                other> withdraw north
                main outage> withdraw north
                main outage> replace north 50
                main> resend
                stands nothing
                """);
    }

    @Test
    void aStoredBidIsNoRepeatOfAStepThatTakesItsAmountLater() {
        check("""
                main> place DE 30x10
                main outage> add DE 20x10
                main outage> replace DE 20x10 #1
                main> resend
                stands DE 20x10, DE 20x10
                """);
    }

    @Test
    void norIfAnotherMachineChangesThatStep() {
        check("""
                main> place DE 30x10
                main outage> add DE 20x10
                other> replace DE 20x10 #1
                main> resend
                stands DE 20x10, DE 20x10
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
    void norDoesItOnALineThatHasABid() {
        check("""
                main> set DE 30x70
                main> place DE 20x60 #2
                main> place DE 30x70 #2
                stands DE 30x70, DE 20x60
                """);
    }

    @Test
    void aNumberedRowDoublesNoBidWhoseChangeIsOnItsWay() {
        check("""
                main> add north 50
                main held> replace north 20
                main> place north 50 #1
                stands north 50
                """);
    }

    @Test
    void norABidOnALineWhoseRowIsPassedOver() {
        check("""
                main> place DE 40x80
                main> set DE 50x90
                main> place DE 40x80 #1, DE 50x90 #2
                """);
    }

    @Test
    void aRowThatGivesWayLeavesItsLineAsItWas() {
        check("""
                other> place north 50
                main> add north 30 a
                other late_read> place north 40 a #1
                """);
    }

    @Test
    void aStoredAmountRevivesNoBidBeneathAnOldWithdrawal() {
        check("""
                main> place north 30 a #1
                main> withdraw north a
                main> place north 40 a #2
                other> withdraw north a
                main outage> replace north 10 a
                main> resend
                stands nothing
                """);
    }

    @Test
    void norDoesSuchABidHideTheOneThatItMeans() {
        check("""
                main> place north 30 a #1
                main> withdraw north a
                main> place north 40 a #2
                other> withdraw north a
                other> add north 50 a
                main outage> replace north 10 a
                main> resend
                stands north 10
                """);
    }

    @Test
    void aResendPlacesNoWaitingBidOverANewOne() {
        check("""
                main> place north 20
                cancel
                main> replace north 20
                postpone
                other unread> place north 26
                main> resend
                stands north 26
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
    void aCommandMayConfirmWhatAnOverlappingOneHasPlaced() {
        check("""
                main> place north 40
                main> withdraw north
                main stalled> replace north 20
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
    void aRowThatIsPassedOverDoesNotListTheStepThatTookItsPlace() {
        check("""
                main> set DE 30x10
                main> set DE 35x70
                main> place DE 30x10, DE 36x70
                stands DE 35x70
                """);
    }

    @Test
    void butItsReferenceDoes() {
        check("""
                main> place DE 30x10 base
                main> replace DE 35x70 base
                main> place DE 30x10 base, DE 20x60 peak
                stands DE 35x70, DE 20x60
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
}
