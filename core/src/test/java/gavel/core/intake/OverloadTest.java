package gavel.core.intake;

import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.FUNDS;
import static gavel.core.bidding.Batches.all;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.forged;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Bench;
import gavel.core.bidding.Reply;
import gavel.core.host.Timer;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The queues of four validators act as one. A quorum can do without one of them. */
class OverloadTest {
    private final Bench bench = new Bench();
    private final Entries bid = bid(1);

    @Test
    void aBidWaitsAsLongAsOtherLanesHaveOlderOnesAndThenGetsItsReceipt() {
        tellOfOldBids(2, 3);
        Reply reply = bench.send(1, bid);
        while (bench.nowMs() < 7_000) {
            tellOfOldBids(2, 3);
        }
        assertThat(bench.ownBatches()).isEmpty();
        assertThat(Duration.ofNanos(bench.self.strain().receiptsTakeNs())).isGreaterThan(Duration.ofSeconds(6));

        bench.hear(3, new LaneMessage.Queued(AUCTION, 0, false));
        bench.runWithPeers(200);
        assertThat(reply.words()).containsExactly("receipt");
    }

    @Test
    void aLiarCannotHoldItBack() {
        tellOfOldBids(2);
        bench.submit(bid);
        assertThat(bench.ownEntries()).isEqualTo(bid);
    }

    @Test
    void norCanAPeerThatHasStoppedTelling() {
        tellOfOldBids(2, 3);
        bench.send(1, bid);
        while (bench.nowMs() < 1_200) {
            tellOfOldBids(2);
        }
        assertThat(bench.ownEntries()).isEqualTo(bid);
    }

    @Test
    void aLaneThatAloneIsStalledPassesOnlyAGoodBidOnAndGivesItsReceipt() {
        stall();
        bench.send(3, all(forged(bid(3)), bid(FUNDS + 1)));
        Reply reply = bench.send(2, bid);
        bench.run(600);
        assertThat(bench.host.take(LaneMessage.Passed.class)).containsExactly(new LaneMessage.Passed(AUCTION, bid));

        Batch helpers = first(bid);
        long stampMs = bench.nowMs();
        bench.propose(helpers);
        bench.certify(helpers, stampMs);
        bench.ack(helpers, stampMs, 2, 3, 4);
        assertThat(reply.words()).containsExactly("receipt");
    }

    @Test
    void aLaneThatOthersOvertakeDoesSoWithoutWaitingOutASlowRound() {
        bench.submit(bid(2));
        bench.run(700);
        Batch others = first(bid(3));
        bench.propose(others);
        bench.certify(others, bench.nowMs());

        bench.send(2, bid);
        bench.run(600);
        assertThat(bench.host.take(LaneMessage.Passed.class)).containsExactly(new LaneMessage.Passed(AUCTION, bid));
    }

    @Test
    void aBidThatItsHelperSitsOnIsNotCalledRefused() {
        stall();
        Reply reply = bench.send(2, bid);
        bench.run(2_700);
        assertThat(reply.words()).containsExactly("pending");
    }

    @Test
    void nothingIsPassedOnWhileTheOthersAreAsFarBehind() {
        stall();
        Reply reply = bench.send(2, bid);
        while (bench.nowMs() < Timer.RECEIPT_WAIT.ms() - 100) {
            tellOfOldBids(2, 3);
        }
        assertThat(bench.host.take(LaneMessage.Passed.class)).isEmpty();
        assertThat(reply.words()).isEmpty();
    }

    @Test
    void whatAPeerPassesOnIsCheckedAndGoesAheadOfTheQueue() {
        tellOfOldBids(2, 3);
        bench.send(1, bid(2));
        bench.hear(2, new LaneMessage.Passed(AUCTION, all(forged(bid(3)), bid)));
        assertThat(bench.ownEntries()).isEqualTo(bid);
    }

    @Test
    void aBidThatWaitedWhenItsLaneGotStuckStillHasItsPlaceWhenItMovesAgain() {
        stall();
        Reply reply = bench.send(2, bid);
        while (bench.nowMs() < Timer.RECEIPT_WAIT.ms() + 300) {
            tellOfOldBids(2, 3);
        }
        assertThat(reply.words()).containsExactly("pending");

        bench.certify(bench.ownBatches().getFirst(), bench.nowMs());
        bench.runWithPeers(1_200);
        assertThat(bench.ownEntries().only(1)).isEqualTo(bid);
    }

    private void stall() {
        bench.submit(bid(2));
        bench.run(Timer.LONGEST_FLIGHT.ms() + 100);
    }

    private void tellOfOldBids(int... peers) {
        for (int peer : peers) {
            bench.hear(peer, new LaneMessage.Queued(AUCTION, Long.MAX_VALUE, false));
        }
    }
}
