package gavel.client.trader;

import static gavel.client.trader.PaperAuction.money;
import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.replace;
import static gavel.client.trader.PaperAuction.wish;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import gavel.protocol.Edition;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An instruction ends no bid that the trader still wants. */
class MisreadIntentTest {
    private final PaperAuction auction = new PaperAuction();
    private final Machine main = auction.machine();

    @Test
    void aClockThatIsPutRightLiftsAStoredWordOverNoLaterOne() {
        main.send(place("north", 100));
        auction.pass(Duration.ofMinutes(2));
        main.gained = Duration.ofSeconds(10);
        main.send(Way.OUTAGE, replace("north", 190));
        auction.machine().send(replace("north", 50));
        main.aheadNs = -main.gained.toNanos();
        main.resend();
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    @ExpectedToFail(value = "the old rules know a bid only by its line", withExceptions = AssertionError.class)
    void aLateBidDoesNotDoubleItsReferenceUnderTheOldRules() {
        PaperAuction old = new PaperAuction(Edition.V4);
        old.machine().send(Way.HELD, place(wish("north", 90, "a")), Slip.Kind.FURTHER);
        old.machine().send(place(wish("north", 50, "a")));
        old.arrive();
        assertThat(old.standing()).containsExactly("north 50");
    }

    @Test
    @ExpectedToFail(value = "the counts from both reads agree", withExceptions = AssertionError.class)
    void aSlewThatTheSystemDoesNotTellLiftsAStoredWordOverNoLaterOne() {
        main.tellsSlew = false;
        main.send(place("north", 100));
        auction.pass(Duration.ofMinutes(2));
        main.slew(Duration.ofSeconds(10));
        main.send(Way.OUTAGE, replace("north", 190));
        auction.machine().send(replace("north", 50));
        auction.pass(Duration.ofMinutes(2));
        main.slew(Duration.ofSeconds(-10));
        main.resend();
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aFileWithNoReadDoesNotDoubleStepsThatWerePlacedAgain() {
        assertThat(afterAPostponementAndAFileWithNoRead(Edition.V5)).containsExactly("north 20", "north 30");
    }

    @Test
    @ExpectedToFail(value = "their copies have no marks", withExceptions = AssertionError.class)
    void norStepsFromBeforeTheUpgrade() {
        assertThat(afterAPostponementAndAFileWithNoRead(Edition.V4)).containsExactly("north 20", "north 30");
    }

    @Test
    void equalStepsFromBeforeTheUpgradeBothStandWhicheverMachineKnewOfThem() {
        PaperAuction paper = new PaperAuction(Edition.V4);
        Machine desk = paper.machine();
        desk.send(place(wish("north", 30, "").onLine("3")));
        desk.send(Way.OUTAGE, place(wish("north", 30, "").onLine("2")));
        paper.rules = Edition.V5;
        paper.postpone();
        paper.machine().send(PaperAuction.again());
        desk.send(PaperAuction.again());
        assertThat(paper.standing()).containsExactly("north 30", "north 30");
    }

    private static List<String> afterAPostponementAndAFileWithNoRead(Edition first) {
        PaperAuction paper = new PaperAuction(first);
        Machine desk = paper.machine();
        Machine other = paper.machine();
        other.resend();
        desk.send(place(wish("north", 30, "").onLine("1"), wish("north", 20, "").onLine("2")));
        paper.rules = Edition.V5;
        paper.postpone();
        desk.send(PaperAuction.again());
        other.hearOfTheListing();
        other.send(Way.NEVER_READ, place("north", 30, 20));
        return paper.standing();
    }

    @Test
    void aWithdrawalRowWithOneStepsLineAndAnothersAmountEndsNeither() {
        main.send(new Request.Book(List.of(wish("north", 30, "").onLine("1"))));
        main.send(new Request.Book(
                List.of(wish("north", 40, "").onLine("1"), wish("north", 30, "").onLine("2"))));
        BidName row = BidName.FILE
                .read("out.csv", "lot,amount,line\nnorth,30,1".getBytes(UTF_8))
                .rows()
                .getFirst();
        assertThat(main.plan(new Request.Withdraw(List.of(row)), Consent.NONE).mistakes())
                .hasSize(1);

        main.send(new Request.Withdraw(List.of(row.asking(Optional.of(money(35)), Optional.empty()))));
        assertThat(auction.standing()).containsExactly("north 30");
    }

    @Test
    void anOldFileThatNamesBothLinesEndsBoth() {
        main.send(new Request.Book(
                List.of(wish("north", 40, "").onLine("1"), wish("north", 30, "").onLine("2"))));
        byte[] file = "lot,amount,line\nnorth,30,1\nnorth,20,2".getBytes(UTF_8);
        main.send(new Request.Withdraw(BidName.FILE.read("out.csv", file).rows()));
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void aSavedRowFindsItsReferenceOnAnotherLineAfterARevocation() {
        main.send(place(wish("north", 30, "a").onLine("1")));
        auction.revokeKey();
        main.send(place(wish("north", 30, "a").onLine("2")));
        main.send(new Request.Withdraw(List.of(new BidName("", "north", "a", "1", Optional.of(2L)))));
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void aSavedRowWithdrawsItsBidOnAnotherLineAndSaysSo() {
        main.send(new Request.Book(List.of(
                wish("north", 30, "a").onLine("1"), wish("north", 20, "b").onLine("2"))));
        main.send(new Request.Book(List.of(
                wish("north", 30, "a").onLine("2"), wish("north", 20, "b").onLine("1"))));
        Request out = new Request.Withdraw(List.of(new BidName("", "north", "a", "1", Optional.of(2L))));
        assertThat(main.plan(out, Consent.NONE).steps())
                .extracting(Plan.Step::action)
                .containsExactly(Plan.Action.WITHDRAW);
        main.send(out);
        assertThat(auction.standing()).containsExactly("north 20");
    }

    @Test
    void aWithdrawalRowOfADroppedStepLeavesTheOtherStep() {
        main.send(new Request.Book(List.of(wish("north", 30, ""), wish("north", 20, ""))));
        main.send(new Request.Book(List.of(wish("north", 20, ""))));
        BidName row = BidName.of("north", "").asking(Optional.of(money(30)), Optional.empty());
        assertThat(main.plan(new Request.Withdraw(List.of(row)), Consent.NONE).drafts())
                .isEmpty();
    }
}
