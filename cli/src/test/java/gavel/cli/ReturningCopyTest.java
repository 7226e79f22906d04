package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.Bids;
import gavel.client.trader.Progress;
import gavel.client.trader.UnknownBid;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    void soDoesARepeatOfTheBidButTheChangeCanBeGivenAnew() throws IOException {
        Path standby = overriddenFromAStandby("repeated");
        refused("bid place north 100");
        assertThat(unknownTo(standby)).isEmpty();
        ok("bid replace north 190");
        assertThat(unknownTo(standby)).hasSize(1);
    }

    @Test
    void anOldChangeWaitsForTheComparison() throws IOException {
        Path standby = overriddenFromAStandby("blind");
        assertThat(weather.withoutComparisons(this::resend)).isTrue();
        assertThat(unknownTo(standby)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "a withdrawn bid is listed as replaced while the folder holds a replacement that was given up",
            withExceptions = AssertionError.class)
    void theBidIsThenListedAsWithdrawn() throws IOException {
        overriddenFromAStandby("listed");
        resend();
        assertThat(json("bid list").get(0).path("state").asText()).isEqualTo("withdrawn");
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
        weather.withoutReceipts(() -> run("bid replace north 180"));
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
