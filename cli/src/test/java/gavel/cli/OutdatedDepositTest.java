package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.former.Bids;
import gavel.client.former.OwnBid;
import gavel.client.trader.Progress;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The folder knows a deposit of 3,000 on south. Another copy has freed some of that, and put it down elsewhere. */
class OutdatedDepositTest extends Market {
    private static final String LOWERED = "bid replace south 190 --deposit 1000";

    @AfterEach
    void cancel() {
        ok("exchange cancel %s --reason Done", name);
    }

    @Test
    void aReplacementKeepsTheDepositThatTheBidHasNow() throws IOException {
        behind("lighter", LOWERED, 9_000);
        assertThat(ok("bid replace south 90")).contains("deposit 1000.00: acknowledged");
    }

    @Test
    void alsoIfItGotAReceiptWithTheOldOne() throws IOException {
        behind("taken", LOWERED, 500);
        weather.withoutComparisons(() -> run("bid replace south 90"));
        assertThat(ok("bid replace south 90")).contains("deposit 1000.00: acknowledged");
    }

    @Test
    void orIsResent() throws IOException {
        behind("resent", LOWERED, 500);
        weather.withoutQuorum(() -> run("bid replace south 90"));
        assertThat(withBids(OutdatedDepositTest::resend).hasUnfinished()).isFalse();
        OwnBid last = withBids(Bids::stored).getLast();
        assertThat(last.amount() + " " + last.deposit() + " " + last.describe())
                .isEqualTo("90.00 1000.00 acknowledged");
    }

    @Test
    void oneThatNeedsTheOldDepositIsConfirmedOnlyOnceTheFundsCoverIt() throws IOException {
        behind("short", LOWERED, 500);
        isConfirmedOnlyWithFundsFor("2000.00");
    }

    @Test
    void soIsOneThatBringsAWithdrawnBidBack() throws IOException {
        behind("revived", "bid withdraw south", 500);
        isConfirmedOnlyWithFundsFor("3000.00");
    }

    @Test
    void aReplacementDoesNotInheritAnotherCopysRiseThatTheFundsDoNotCover() throws IOException {
        Path newest = overspentByTheOther("heir");
        Ran ran = run("bid replace south 1500 --account %s", newest);
        assertThat(ran.exit()).isEqualTo(Exit.FAILED.code());
        assertThat(ran.err()).contains("exceed its funds by 1500.00");
        assertThat(ok("bid replace south 90 --account %s", newest)).contains("deposit 1000.00: acknowledged");
    }

    @Test
    void norDoesOneThatIsResent() throws IOException {
        Path newest = overspentByTheOther("later");
        weather.withoutQuorum(() -> run("bid replace south 90 --account %s", newest));
        OwnBid last = withBids(newest, bids -> resend(bids).stored()).getLast();
        assertThat(last.amount() + " " + last.deposit() + " " + last.describe())
                .isEqualTo("90.00 1000.00 acknowledged");
    }

    @Test
    @ExpectedToFail(
            value = "a list goes by receipts, and only the tally knows which entries are funded",
            withExceptions = AssertionError.class)
    void aRiseThatMayBeUnfundedIsNotListedAsHavingReplacedItsBid() throws IOException {
        assertThat(ok("bid list --account %s", overspentByTheOther("listed")))
                .doesNotContainPattern("1000.00 +replaced");
    }

    @Test
    void aFolderThatMayNotAskForTheFundsSaysThatItsChangeMayCount() throws IOException {
        open("rekeyed");
        ok("bid place north 90");
        Path old = copy();
        ok("exchange change-key rekeyed %s", json("account new-key").path("key").asText());
        ok("bid withdraw north");
        Ran ran = run("bid replace north 150 --account %s", old);
        assertThat(ran.exit()).isEqualTo(Exit.FAILED.code());
        assertThat(ran.err()).contains("what was sent may count");
        assertThat(ok("bid list --account %s", old)).containsPattern("150.00.*unconfirmed");
        assertThat(run("bid replace north 150 --account %s", old).err()).contains("may count");
    }

    private Path overspentByTheOther(String account) throws IOException {
        Path newest = behind(account, LOWERED, 500);
        ok("bid replace south 2000");
        ok("bid list --account %s", newest);
        // Two validators can each take an entry before they have counted the other's.
        storeUnsent(
                newest,
                Wish.of("north", new Money(10_000), Optional.of(new Money(800_000)), "more"),
                0,
                Optional.empty());
        return newest;
    }

    private void isConfirmedOnlyWithFundsFor(String raise) throws IOException {
        weather.withoutComparisons(() -> run("bid replace south 2000"));
        // Two validators can each take an entry before they have counted the other's.
        storeUnsent(Wish.of("north", new Money(10_000), Optional.of(new Money(800_000)), "more"), 0, Optional.empty());
        for (int tries = 0; tries < 2; tries++) {
            Ran ran = run("bid replace south 2000");
            assertThat(ran.exit()).isNotZero();
            assertThat(ran.err()).contains("the deposits come to " + raise);
        }
        assertThat(ok("bid list")).containsPattern("2000.00.*unconfirmed");
        ok("bid withdraw more");
        assertThat(ok("bid replace south 2000")).contains("deposit 3000.00: acknowledged");
    }

    private Path behind(String account, String change, int eurosOnNorth) throws IOException {
        open(account);
        ok("bid place south 190 --deposit 3000");
        Path newest = copy();
        ok(change + " --account %s", newest);
        ok("bid place north 100 --deposit %s --account %s", eurosOnNorth, newest);
        return newest;
    }

    private static Bids resend(Bids bids) {
        bids.resend(Progress.NONE);
        return bids;
    }
}
