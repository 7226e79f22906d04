package gavel.core.intake;

import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.CLOSE_MS;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.forged;
import static gavel.core.bidding.Bench.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.core.bidding.Reply;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.LaneId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client sends a bid here that is already in another validator's lane. */
class CopiesTest {
    private final Bench bench = new Bench();
    private final Entries bid = bid(5);
    private final Batch one = first(bid);

    @Test
    void aCopyWaitsForTheOtherLanesReceiptAndTakesNoRoom() {
        bench.propose(one);
        Reply reply = bench.send(1, bid);
        bench.ack(one, 5, 2, 3, 4);
        reply.assertReceipt(bid, 5);
        assertThat(bench.run(500)).isEmpty();
    }

    @Test
    void aBidWhoseBatchIsOutGetsNoticesOnceItIsSlow() {
        Reply reply = bench.send(1, bid);
        bench.run(70);
        assertThat(reply.notices).isZero();
        bench.run(30);
        assertThat(reply.notices).isOne();
    }

    @Test
    void acksThatCameJustBeforeTheCopyCount() {
        bench.propose(one);
        bench.ack(one, 5, 2, 3, 4);
        Reply reply = bench.send(1, bid);
        bench.run(0);
        reply.assertReceipt(bid, 5);
    }

    @Test
    void aTwinWithABrokenSignatureDoesNotKeepTheBidOut() {
        bench.makeFirm(first(forged(bid)), 5);
        bench.submit(bid);
        assertThat(bench.ownEntries()).isEqualTo(bid);
    }

    @Test
    void aCopyIsProposedOnceItHasWaitedInVainThoughTheOwnerTalksOn() {
        bench.propose(one);
        Reply reply = bench.send(1, bid);
        assertThat(bench.propose(after(one, bid(1)))).containsExactly("vote 2.1#2");
        assertThat(bench.run(2 * TICK_MS)).contains("propose 1.1#1");
        bench.runWithPeers(200);
        assertThat(reply.receipt().rank().lane()).isEqualTo(new LaneId(1, 1));
    }

    @Test
    void aCopyDoesNotWaitOnAnOwnerThatHasFallenSilent() {
        bench.inEarshot = List.of(3, 4);
        bench.run(100);
        bench.propose(one);
        bench.send(1, bid);
        bench.run(TICK_MS);
        assertThat(bench.ownEntries()).isEqualTo(bid);
    }

    @Test
    void liarsWhoTakeTurnsToHoldABidGetOneWaitBetweenThem() {
        bench.propose(one);
        bench.send(1, bid);
        for (int boot = 1; boot <= 3; boot++) {
            bench.propose(first(new LaneId(3, boot), bid));
        }
        assertThat(bench.ownEntries()).isEqualTo(bid);
    }

    @Test
    void justBeforeTheCloseACopyOfAnUncertifiedBatchDoesNotWait() {
        bench.runUntil(CLOSE_MS - 130);
        bench.propose(one);
        bench.submit(bid);
        assertThat(bench.ownEntries()).isEqualTo(bid);
    }

    @Test
    void bytesInAFirmBatchAreNeverProposedAgainAndTheirAcksAreAskedFor() {
        bench.makeFirm(one, 5);
        Reply reply = bench.submit(bid);
        bench.run(1_000);
        assertThat(bench.ownBatches()).isEmpty();
        assertThat(bench.host.take(LaneMessage.AskAcks.class))
                .contains(new LaneMessage.AskAcks(AUCTION, List.of(new LaneMessage.Height(LANE, 1))));
        bench.ack(one, 5, 2, 3, 4);
        reply.assertReceipt(bid, 5);
    }

    @Test
    void aLiarsLaterCopyDoesNotHideTheFirmOne() {
        bench.makeFirm(one, 5);
        bench.propose(first(new LaneId(3, 1), bid));
        Reply reply = bench.submit(bid);
        bench.ack(one, 5, 2, 3, 4);
        reply.assertReceipt(bid, 5);
    }

    @Test
    void anyValidatorGivesTheReceiptOfABidInAnotherLaneEvenAfterTheClose() {
        bench.makeFirm(one, 5);
        bench.runUntil(CLOSE_MS + 1_000);
        Reply reply = bench.submit(bid);
        bench.ack(one, 5, 2, 3, 4);
        reply.assertReceipt(bid, 5);
        Reply late = bench.submit(bid(1));
        assertThat(late.words()).isEmpty();
        bench.logCut(Batches.tip(one, 5));
        assertThat(late.words()).containsExactly("closed");
    }
}
