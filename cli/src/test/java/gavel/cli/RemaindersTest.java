package gavel.cli;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The histories that still end in a wrong charge or a wrong answer. Each must go as written until then. */
@Timeout(120)
class RemaindersTest {
    @TempDir
    Path folder;

    @Test
    @ExpectedToFail(
            value = "no machine can withdraw a line that it has not seen",
            withExceptions = History.WrongCharge.class)
    void aFurtherBidWithNoReceiptDoesNotTurnUpLater() throws Exception {
        play("further-bid");
    }

    @Test
    @ExpectedToFail(value = "the two choose different lines", withExceptions = History.WrongCharge.class)
    void theSameWordsStandOnceAsASoleBidAndAsAFurtherOne() throws Exception {
        play("sole-and-further");
    }

    @Test
    @ExpectedToFail(value = "each is dated by its folder's last read", withExceptions = History.WrongCharge.class)
    void ofTwoInstructionsWithoutAReadTheLaterStands() throws Exception {
        play("no-read");
    }

    @Test
    @ExpectedToFail(value = "a cancelled listing takes no entries", withExceptions = History.WrongCharge.class)
    void aWithdrawalFromACancelledListingHoldsForEveryMachine() throws Exception {
        play("kept-change");
    }

    @Test
    @ExpectedToFail(value = "each listing gives it another line", withExceptions = History.WrongCharge.class)
    void aFurtherRowStandsOnceThoughItWasSentOnEitherSideOfAPostponement() throws Exception {
        play("file-across-postponement");
    }

    @Test
    @ExpectedToFail(value = "it is still its line's last word", withExceptions = History.WrongCharge.class)
    void aRefusedReplacementIsNotPlacedAfterAPostponement() throws Exception {
        play("refused-change");
    }

    @Test
    @ExpectedToFail(value = "it is taken for a repeat of a bid that is void", withExceptions = AssertionError.class)
    void aBidIsGivenAgainAfterAPostponementAndARevocation() throws Exception {
        play("revoked-copy");
    }

    @Test
    @ExpectedToFail(value = "any higher word is called a later one", withExceptions = AssertionError.class)
    void anEarlierChangeIsNotCalledALaterOne() throws Exception {
        play("earlier-called-later");
    }

    @Test
    @ExpectedToFail(value = "the folder takes its place in the list for fixed", withExceptions = AssertionError.class)
    void anAuctionIsStillKnownAfterALaterOneHasEnded() throws Exception {
        play("moved-auction");
    }

    @Test
    @ExpectedToFail(value = "only the repeat is judged", withExceptions = AssertionError.class)
    void aWithdrawalThatCountsIsNotCalledRefusedBecauseItsRepeatCameTooLate() throws Exception {
        play("late-repeat-of-withdrawal");
    }

    @Test
    @ExpectedToFail(value = "only the repeat is judged", withExceptions = AssertionError.class)
    void aReplacementThatCountsIsNotCalledRefusedBecauseItsRepeatCameTooLate() throws Exception {
        play("late-repeat-of-replacement");
    }

    private void play(String name) throws Exception {
        History.read(History.FOLDER.resolve("remainders/" + name + ".txt"))
                .getFirst()
                .play(folder);
    }
}
