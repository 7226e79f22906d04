package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import gavel.client.former.BidName;
import gavel.client.former.Bids;
import gavel.client.former.OwnBid;
import gavel.client.former.Remarks;
import gavel.client.former.Repricing;
import gavel.client.former.UnknownBid;
import gavel.client.trader.Progress;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Change;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A copy of a folder comes back into use after the trader has withdrawn a bid from another. */
class ReturningCopyTest extends Market {
    @AfterEach
    void cancel() {
        ok("exchange cancel %s --reason Done", name);
    }

    @Test
    void resendingLeavesOutAChangeThatWasOverriddenSince() throws IOException {
        Path standby = overriddenFromAStandby("resent");
        resend();
        assertThat(unknownTo(standby)).isEmpty();
        assertThat(withBids(Bids::hasUnfinished)).isFalse();
    }

    @Test
    void soDoesARepeatOfTheBidButThePriceCanBeBidAnew() throws IOException {
        Path standby = overriddenFromAStandby("repeated");
        refused("bid place north 100");
        assertThat(unknownTo(standby)).isEmpty();
        assertThat(refused("bid replace north 190")).contains("the bid is withdrawn");
        ok("bid place north 190 --reference anew --force");
        assertThat(unknownTo(standby)).hasSize(1);
    }

    @Test
    void anOldChangeWaitsForTheComparison() throws IOException {
        Path standby = overriddenFromAStandby("blind");
        assertThat(weather.withoutComparisons(this::resend)).isTrue();
        assertThat(unknownTo(standby)).isEmpty();
    }

    @Test
    void butAWithdrawalOrASingleReplacementDoesNot() throws IOException {
        open("alone");
        ok("bid send %s", file("two", "lot,amount,deposit\nnorth,100,\nsouth,100,500\n"));
        for (String change : List.of("replace north 90", "withdraw north", "replace south 90")) {
            weather.withoutReceipts(() -> run("bid " + change));
        }
        weather.withoutComparisons(this::resend);
        assertThat(json("bid list").findValuesAsText("state"))
                .containsExactly("withdrawn", "replaced", "withdrawn", "acknowledged");
    }

    @Test
    void aPreviewThatCouldNotBeComparedLeavesNoRowOutAsUnchanged() throws IOException {
        open("unchanged");
        ok("bid place north 100");
        Path standby = copy();
        ok("bid replace north 190");
        List<Repricing> same = List.of(new Repricing(BidName.of("north"), new Money(10_000), Optional.empty()));
        List<Bids.PlannedChange> plan =
                withBids(standby, bids -> weather.withoutComparisons(() -> bids.planReplacing(same, false)));
        assertThat(plan).noneMatch(Bids.PlannedChange::repeat);
        assertThatThrownBy(() -> withBids(standby, bids -> bids.replaceAsPlanned(plan, false, Progress.NONE)))
                .hasMessage("nothing was sent: the bid on north has a change that the preview did not show");
        List<OwnBid> replaced =
                withBids(standby, bids -> bids.replaceAsPlanned(bids.planReplacing(same, false), false, Progress.NONE));
        assertThat(replaced).extracting(OwnBid::describe).containsExactly("acknowledged");
        assertThat(replaced).extracting(OwnBid::amount).containsExactly(new Money(10_000));
        assertThat(json("bid list").findValuesAsText("state")).containsExactly("replaced", "replaced", "acknowledged");
    }

    @Test
    void noBidIsSaidToStandOnTheWordOfValidatorsThatMayHaveMissedACancellation() throws IOException {
        open("stale");
        ok("bid place north 100");
        assertThat(List.of("bid list", "bid place north 100"))
                .map(line -> weather.withStaleStages(() -> run(line)).exit())
                .containsOnly(Exit.UNAVAILABLE.code());
    }

    @Test
    void theBidIsThenListedAsWithdrawn() throws IOException {
        overriddenFromAStandby("listed");
        resend();
        assertThat(json("bid list").findValuesAsText("state")).containsExactly("withdrawn", "withdrawn", "withdrawn");
        ok("bid place south 100 --deposit 10000 --force");
    }

    @Test
    void anOldChangeAlsoWaitsForTheOtherCopysReceipt() throws IOException {
        Path standby = overriddenFromAStandby("unstamped");
        assertThat(weather.withoutLookups(this::resend)).isTrue();
        assertThat(unknownTo(standby)).isEmpty();
    }

    @Test
    void soDoesOneThatAnEarlierReleaseStored() throws IOException {
        open("earlier");
        Digest bid = Digest.fromHex(json("bid place north 100").path("slot").asText());
        Path standby = copy();
        storeUnsent(
                Wish.of("north", new Money(19_000), Optional.of(new Money(50_000)), ""),
                0,
                Optional.of(new Change(bid, 2)));
        ok("bid withdraw north --account %s", standby);
        resend();
        assertThat(unknownTo(standby)).isEmpty();
    }

    @Test
    void aChangeThatWasGivenUpIsNotShownAsPendingAndCanBeAskedForAgain() throws IOException {
        open("again");
        ok("bid send %s", file("two", "lot,amount,deposit\nnorth,100,\nsouth,100,500\n"));
        Path standby = copy();
        for (String lot : List.of("north", "south")) {
            weather.withoutReceipts(() -> replaceAhead(lot, 90));
        }
        for (String change : List.of("withdraw north", "replace south 50")) {
            weather.withoutReceipts(() -> run("bid " + change));
        }
        ok("bid replace --file %s --account %s", file("up", "lot,amount\nnorth,190\nsouth,190\n"), standby);
        resend();
        assertThat(withBids(Bids::stored)).allMatch(bid -> bid.pending().isEmpty());
        assertThat(withBids(Bids::remarks).withdrawals())
                .extracting(Remarks.Withdrawal::state)
                .containsExactly(Remarks.State.FAILED);
        Repricing lower = new Repricing(BidName.of("south"), new Money(5_000), Optional.empty());
        List<OwnBid> replaced = withBids(
                bids -> bids.replaceAsPlanned(bids.planReplacing(List.of(lower), false), false, Progress.NONE));
        assertThat(replaced).extracting(OwnBid::describe).containsExactly("acknowledged");
    }

    @Test
    void aBidWithNoReceiptIsNotResentBesideTheStandbysLaterOne() throws IOException {
        open("double");
        Path standby = copy();
        weather.withoutReceipts(() -> run("bid place north 190"));
        ok("bid place north 50 --account %s", standby);
        assertThat(resend()).isFalse();
        assertThat(refused("bid place north 190")).contains("old copy");
        assertThat(refused(
                        "bid replace %s 180", withBids(Bids::stored).getFirst().slot()))
                .contains("held back");
        assertThat(unknownTo(standby)).isEmpty();
        ok("bid place north 190 --force --further");
    }

    @Test
    void norByAProgramThatHasComparedBeforeAndNowWaitsLonger() throws IOException {
        open("running");
        Path standby = copy();
        weather.withoutReceipts(() -> run("bid place north 190"));
        withBids(bids -> {
            var _ = bids.refresh(Progress.NONE);
            ok("bid place north 50 --account %s", standby);
            return weather.withSlowComparisons(() -> {
                bids.resend(Progress.NONE);
                return bids;
            });
        });
        assertThat(unknownTo(standby)).isEmpty();
    }

    @Test
    void norBesideABidThatTheStandbyHasBroughtBack() throws IOException {
        open("revived");
        ok("bid place north 100");
        Path standby = copy();
        ok("bid withdraw north");
        weather.withoutReceipts(() -> run("bid place north 190"));
        ok("bid replace north 70 --account %s", standby);
        resend();
        assertThat(unknownTo(standby)).isEmpty();
    }

    @Test
    void oneThatMayHaveArrivedIsNotSaidToBeUnsent() throws IOException {
        open("unheard");
        Path standby = copy();
        ok("bid place north 190");
        loseTheLastAnswer();
        ok("bid place north 70 --force --further --account %s", standby);
        Ran ran = weather.withFailingLookups(() -> run("bid place north 190"));
        assertThat(ran.exit()).as(ran.toString()).isEqualTo(Exit.UNAVAILABLE.code());
    }

    @Test
    void butOneThatDidArriveCanBeLowered() throws IOException {
        open("arrived");
        Path standby = copy();
        ok("bid place north 190 --reference mine");
        loseTheLastAnswer();
        weather.withoutQuorum(() -> run("bid replace mine 50"));
        ok("bid place north 20 --force --further --account %s", standby);
        resend();
        resend();
        assertThat(withBids(Bids::stored)).extracting(OwnBid::describe).containsExactly("replaced", "acknowledged");
    }

    @Test
    void aChangeThatCannotBeSealedAgainStopsNoOther() throws IOException {
        open("apart");
        ok("bid send %s", file("two", "lot,amount,deposit\nnorth,100,\nsouth,100,9000\n"));
        Path old = copy();
        replaceAhead("north", 101);
        replaceAhead("south", 101);
        ok("bid replace north 60 --deposit 70");
        ok("bid replace south 100 --deposit 300");
        ok("bid replace south 100 --deposit 200");
        ok("bid place south 110 --deposit 9000 --further");
        Path lower = file("lower", "lot,amount\nsouth,90\nnorth,90\n");
        weather.withoutQuorum(() -> run("bid replace --file %s --account %s", lower, old));
        withBids(
                old,
                bids -> assertThatThrownBy(() -> bids.resend(Progress.NONE)).hasMessageContaining("deposits come to"));
        assertThat(unknownTo(folder.resolve(name)))
                .filteredOn(bid -> bid.state() == OwnBid.State.ACKNOWLEDGED)
                .extracting(UnknownBid::lot)
                .containsExactly("north");
    }

    @Test
    void norDoesOneThatNeedsNoSealingAndLacksFunds() throws IOException {
        open("short");
        ok("bid send %s", file("two", "lot,amount,deposit\nnorth,100,\nsouth,100,9000\n"));
        Path old = copy();
        ok("bid replace south 100 --deposit 200");
        ok("bid place south 110 --deposit 9000 --further");
        // This waits until the validators have counted it.
        ok("account show");
        Path lower = file("lower", "lot,amount\nsouth,250\nnorth,90\n");
        weather.withoutQuorum(() -> run("bid replace --file %s --account %s", lower, old));
        List<OwnBid> replacements = withBids(old, bids -> {
            bids.resend(Progress.NONE);
            return bids.stored().subList(2, 4);
        });
        assertThat(replacements)
                .extracting(OwnBid::state, OwnBid::objection)
                .containsExactly(
                        tuple(OwnBid.State.UNCONFIRMED, Optional.of(Reason.INSUFFICIENT_FUNDS)),
                        tuple(OwnBid.State.ACKNOWLEDGED, Optional.empty()));
    }

    @Test
    void aDepositThatValidatorsHoldForAVoidChangeIsNotAskedForAgain() throws IOException {
        open("void");
        ok("bid place south 100 --deposit 6000");
        replaceAhead("south", 101);
        Path old = copy();
        ok("bid replace south 60 --deposit 70");
        weather.withoutComparisons(() -> run("bid replace south 90 --account %s", old));
        ok("bid list --account %s", old);
        // This waits until the validators have counted it.
        ok("account show");
        ok("bid replace south 90 --deposit 6000 --account %s", old);
    }

    @Test
    void aWithdrawnBidIsInNoNewBidsWay() throws IOException {
        open("freed");
        ok("bid place south 100 --deposit 10000");
        Path old = copy();
        ok("bid withdraw south");
        assertThat(refused("bid place south 90 --deposit 500 --account %s", copy(old)))
                .contains("old copy")
                .doesNotContain("already bid", "free");
        assertThat(weather.withoutComparisons(() -> run("bid place north 90 --force --account %s", old))
                        .exit())
                .isEqualTo(Exit.UNAVAILABLE.code());
        ok("bid place north 90 --force --account %s", old);
    }

    @Test
    void norDoesItHoldFundsInAnotherAuction() throws IOException {
        open("elsewhere");
        ok("exchange list %s --name beside --close +1h", file("lots", LOTS));
        ok("bid place south 100 --deposit 10000 --auction beside");
        Path old = copy();
        ok("bid withdraw south --auction beside");
        ok("bid place north 90 --account %s", old);
    }

    /** Leaves two changes that no validator has in the account's folder, so that the last outranks the withdrawal. */
    private Path overriddenFromAStandby(String account) throws IOException {
        open(account);
        ok("bid place north 100");
        Path standby = copy();
        weather.withoutReceipts(() -> replaceAhead("north", 180));
        weather.withoutReceipts(() -> run("bid replace north 190"));
        ok("bid withdraw north --account %s", standby);
        return standby;
    }

    /** Says whether any work is left. */
    private boolean resend() {
        return withBids(bids -> {
            bids.resend(Progress.NONE);
            return bids.hasUnfinished();
        });
    }

    /** The bids that validators have from other copies. */
    private List<UnknownBid> unknownTo(Path copy) {
        return withBids(copy, bids -> {
            var _ = bids.refresh(Progress.NONE);
            return bids.unknownBids();
        });
    }
}
