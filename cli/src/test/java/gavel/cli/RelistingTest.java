package gavel.cli;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The histories of postponed auctions that still end in a wrong charge or a wrong answer. */
@Timeout(120)
class RelistingTest {
    @TempDir
    Path folder;

    @Test
    @ExpectedToFail(value = "a cancelled listing takes no entries", withExceptions = History.WrongCharge.class)
    void aWithdrawalFromACancelledListingHoldsForEveryMachine() throws Exception {
        play("kept-change");
    }

    @Test
    @ExpectedToFail(
            value = "a listing takes no entries for a lot that it lacks",
            withExceptions = History.WrongCharge.class)
    void aWithdrawalFromADroppedLotHoldsForEveryMachine() throws Exception {
        play("dropped-lot");
    }

    @Test
    @ExpectedToFail(value = "each key gives a further row another line", withExceptions = History.WrongCharge.class)
    void aFileWithoutAReadDoublesNoRowAfterAPlannedChangeOfKey() throws Exception {
        play("renamed-line");
    }

    @Test
    @ExpectedToFail(value = "it takes a listing that it may not read for empty", withExceptions = AssertionError.class)
    void aFolderThatLacksTheNewKeyCallsNoStandingBidUnplaced() throws Exception {
        play("lacks-new-key");
    }

    private void play(String name) throws Exception {
        History.read(History.FOLDER.resolve("remainders/" + name + ".txt"))
                .getFirst()
                .play(folder);
    }
}
