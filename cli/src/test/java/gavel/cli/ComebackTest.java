package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Futures;
import gavel.client.former.Bids;
import gavel.client.former.OwnBid;
import gavel.client.trader.Progress;
import gavel.protocol.Money;
import gavel.protocol.file.ReceiptFile;
import gavel.protocol.lane.Rank;
import gavel.protocol.ledger.Stage;
import gavel.protocol.tally.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A standby changes a bid, and the main folder, which has not heard of that, asks for the first amount again. */
class ComebackTest extends Market {
    @Test
    void aBidThatComesBackShowsTheRankThatItHasInATie() throws Exception {
        enrol("bert");
        open("anna");
        ok("bid place north 100");
        ok("bid place south 100 --deposit 500");
        Rank kept = onLot("south").rank().orElseThrow();
        ok("bid replace north 50 --account %s", copy());
        Path bert = folder.resolve("bert");
        ok("bid place north 100 --account %s", bert);
        Rank rival = withBids(bert, Bids::stored).getFirst().rank().orElseThrow();

        OwnBid back = withBids(bids -> bids.replace("north", new Money(10_000), Optional.empty(), false));
        ok("bid replace south 100");
        assertThat(back.rank().orElseThrow()).isGreaterThan(rival);
        assertThat(onLot("north")).isEqualTo(back);
        assertThat(onLot("south").rank()).contains(kept);
        assertThat(receipt("north").receipt().rank()).isEqualTo(back.rank().orElseThrow());
        assertThat(receipt("south").receipt().rank()).isEqualTo(kept);

        settle();
        assertThat(onLot("north").status()).contains(Status.LOST);
        assertThat(onLot("north").rank().orElseThrow()).isGreaterThan(rival);
        assertThat(run("auction rows north").err()).contains("anna's equal bid", "ranks from when it came back");
        assertThat(run("auction rows south").err()).doesNotContain("came back");
    }

    private void settle() throws InterruptedException {
        weather.advanceClocks(Duration.ofHours(1));
        try {
            withCluster(client -> Futures.await(client.reader().result(auction().id())));
            onceCurrent(this::auction, now -> now.stage() != Stage.SETTLED);
        } finally {
            weather.advanceClocks(Duration.ZERO);
        }
    }

    private OwnBid onLot(String lot) {
        return withBids(bids -> bids.refresh(Progress.NONE)).stream()
                .filter(bid -> bid.lot().equals(lot))
                .findFirst()
                .orElseThrow();
    }

    private ReceiptFile receipt(String lot) {
        return withBids(bids -> bids.receipt(lot));
    }
}
