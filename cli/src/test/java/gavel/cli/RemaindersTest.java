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

    private void play(String name) throws Exception {
        History.read(History.FOLDER.resolve("remainders/" + name + ".txt"))
                .getFirst()
                .play(folder);
    }
}
