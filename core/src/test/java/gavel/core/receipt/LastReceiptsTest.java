package gavel.core.receipt;

import static gavel.core.bidding.Batches.ACCOUNT;
import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.CLOSE_MS;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.all;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.bids;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.slot;
import static gavel.core.bidding.Batches.tip;
import static gavel.core.bidding.Bench.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.core.bidding.Reply;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Receipts for the batches that the close catches without them, and questions about slots. */
class LastReceiptsTest {
    private static final Duration WAIT = Duration.ofSeconds(5);
    private static final Sender STRANGER = new Sender(1, false);
    private static final long STAMP_MS = CLOSE_MS - 20;

    private final Bench bench = new Bench();
    private final Entries bid = bid(10);
    private final Batch one = first(bid);

    @Test
    void acksOnlyWhatTheCutHasAndWithTheCutsStamp() {
        Batch two = after(one, bid(1));
        bench.propose(one, two);
        bench.certify(two, 12);
        assertThat(bench.runUntil(CLOSE_MS + 1_000))
                .containsExactly("ack 2.1#1 at " + (CLOSE_MS - 1), "ack 2.1#2 at " + (CLOSE_MS - 1));
        assertThat(bench.logCut(tip(one, 8))).containsExactly("ack 2.1#1 at 8");
        assertThat(bench.hear(3, askAcks(2))).isEmpty();
    }

    @Test
    void acksARecordedBatchOnlyOnRequestAndWithItsFinalStamp() {
        Batch record = bench.makeFirm(one, 20);
        assertThat(bench.logCut(tip(record, 15))).isEmpty();
        assertThat(bench.hear(3, askAcks(1))).containsExactly("ack 2.1#1 at 15");
    }

    @Test
    void acksALastBatchThatItHadToFetch() {
        bench.runUntil(CLOSE_MS + 100);
        assertThat(bench.logCut(tip(one, 8))).isEmpty();
        assertThat(bench.serve(3, one)).containsExactly("ack 2.1#1 at 8");
    }

    /** The acks may come before this process's clock reaches the close, before it sees the cut, or seconds after. */
    @ParameterizedTest
    @CsvSource({"0, 500", "100, 500", "500, 500", "3000, 3000"})
    void theLastBatchGetsItsReceiptsFromAQuorumOfAcks(int firstAckMs, int cutMs) {
        Reply reply = bidAtTheLastMoment();
        Batch last = bench.ownBatches().getFirst();
        bench.run(firstAckMs);
        bench.ack(last, STAMP_MS, 2);
        bench.run(cutMs - firstAckMs);
        bench.logCut(tip(last, STAMP_MS));
        bench.ack(last, STAMP_MS, 3);
        assertThat(reply.words()).isEmpty();
        bench.ack(last, STAMP_MS, 4);
        reply.assertReceipt(bid, STAMP_MS);
    }

    @Test
    void aQuorumOfAcksIsEnoughForAnOwnerThatHasNotSeenTheCut() {
        Reply reply = bidAtTheLastMoment();
        bench.run(500);
        bench.ack(bench.ownBatches().getFirst(), STAMP_MS, 2, 3, 4);
        reply.assertReceipt(bid, STAMP_MS);
    }

    /** Liars can put early votes of their own in an honest owner's last certificate, and the cut takes the earlier. */
    @Test
    void theLastBatchGetsItsReceiptsAlsoIfTheCutGivesItAnEarlierStamp() {
        Reply reply = bidAtTheLastMoment();
        Batch last = bench.ownBatches().getFirst();
        bench.certify(last, STAMP_MS);
        bench.run(500);
        bench.logCut(tip(last, 8));
        bench.ack(last, 8, 2, 3, 4);
        reply.assertReceipt(bid, 8);
    }

    @Test
    void aBatchThatTheCutLeavesOutIsRefused() {
        Reply reply = bidAtTheLastMoment();
        bench.run(500);
        bench.logCut();
        assertThat(reply.words()).containsExactly("closed");
    }

    @Test
    void aBidWhoseBatchIsLeftOutGetsTheReceiptOfItsCopyInTheCut() {
        Reply reply = bidAtTheLastMoment();
        bench.run(500);
        bench.logCut(tip(one, 8));
        bench.serve(3, one);
        assertThat(reply.words()).isEmpty();
        bench.ack(one, 8, 2, 3, 4);
        reply.assertReceipt(bid, 8);
    }

    @Test
    void anEntryThatComesAfterTheSealGetsTheReceiptOfACopyThatOnlyTheCutBrings() {
        bench.runUntil(CLOSE_MS + 100);
        Reply reply = bench.submit(bid);
        assertThat(reply.words()).isEmpty();
        bench.logCut(tip(one, 8));
        bench.serve(3, one);
        bench.ack(one, 8, 2, 3, 4);
        reply.assertReceipt(bid, 8);
    }

    @Test
    void aReceiptDoesNotWaitWhileALateEntryInItsRequestNeedsTheWholeCut() {
        Batch two = after(one, bid(1));
        bench.propose(one);
        bench.certify(one, 8);
        bench.runUntil(CLOSE_MS + 100);
        Reply mixed = bench.submit(all(bid, bid(2)));
        Reply late = bench.submit(bid(3));
        bench.logCut(tip(two, 8));
        bench.ack(one, 8, 2, 3, 4);
        bench.run(200);
        assertThat(mixed.words()).containsExactly("receipt", "pending");
        assertThat(late.words()).isEmpty();

        bench.serve(3, two);
        assertThat(late.words()).containsExactly("closed");
        assertThat(mixed.answers).hasSize(1);
    }

    @Test
    void withoutACutNoEntryIsCalledLate() {
        bench.runUntil(CLOSE_MS + 100);
        Reply reply = bench.submit(bid);
        bench.run(8_100);
        assertThat(reply.words()).containsExactly("pending");
    }

    @Test
    void theWaitsForTheCutAndForItsAcksShareOneLimit() {
        bench.runUntil(CLOSE_MS + 100);
        Reply reply = bench.submit(bid);
        bench.run(6_000);
        bench.logCut(tip(one, 8));
        bench.serve(3, one);
        assertThat(reply.words()).isEmpty();
        bench.runUntil(CLOSE_MS + 8_200);
        assertThat(reply.words()).containsExactly("pending");
    }

    @Test
    void soDoTheWaitsForItsOwnBatchAndForACopyInTheCut() {
        Reply reply = bidAtTheLastMoment();
        bench.run(6_000);
        bench.logCut(tip(one, 8));
        assertThat(reply.words()).isEmpty();
        bench.runUntil(CLOSE_MS + 8_200);
        assertThat(reply.words()).containsExactly("pending");
    }

    @Test
    void aBurstThatTheCloseCatchesUncheckedDoesNotWaitForTheOpening() {
        bench.runUntil(CLOSE_MS - 4);
        bench.deliver(2, first(bid(1)));
        bench.run(3);
        bench.host.onlyUrgentWork = true;
        Reply reply = bench.submit(bids(ACCOUNT, 300));
        bench.logCut();
        assertThat(reply.words()).hasSize(300).containsOnly("closed");
    }

    @Test
    void withoutACutItsClientsAreLetGo() {
        Reply reply = bidAtTheLastMoment();
        bench.run(8_200);
        assertThat(reply.words()).containsExactly("pending");
    }

    @Test
    void aClientThatWasLetGoHasItsReceiptFromACutThatComesLate() {
        bidAtTheLastMoment();
        Batch last = bench.ownBatches().getFirst();
        bench.run(60_000);
        Reply again = lookUp(STRANGER, 1);
        bench.logCut(tip(last, STAMP_MS));
        bench.ack(last, STAMP_MS, 2, 3, 4);
        again.assertReceipt(bid, STAMP_MS);
    }

    @Test
    void aDeadOwnersLastBatchGetsItsReceiptsHereWhileTheOpeningHasTheWorkers() {
        bench.propose(one);
        bench.runUntil(CLOSE_MS + 100);
        bench.host.onlyUrgentWork = true;
        Reply reply = lookUp(STRANGER, 1);
        bench.run(1_000);
        bench.logCut(tip(one, 8));
        bench.ack(one, 8, 1, 3);
        bench.run(500);
        assertThat(reply.words()).isEmpty();
        bench.ack(one, 8, 4);
        reply.assertReceipt(bid, 8);
    }

    @Test
    void aLookupWaitsThreeSecondsAtMostForPeersThatShowNoTips() {
        Reply reply = lookUp(STRANGER, 1);
        bench.run(3_100);
        assertThat(reply.words()).containsExactly("pending");
    }

    @Test
    void noLookupWaitsForTheCutDuringBiddingOrTakesTheRoomForThat() {
        Reply early = lookUp(STRANGER, 1);
        bench.showTips();
        assertThat(early.words()).containsExactly("pending");

        bench.runUntil(CLOSE_MS - TICK_MS);
        Reply many = lookUp(STRANGER, WaitingRoom.FOR_STRANGERS);
        assertThat(lookUp(STRANGER, 1).words()).containsExactly("pending");
        bench.runUntil(CLOSE_MS);
        assertThat(many.words()).isEmpty();
        assertThat(lookUp(STRANGER, WaitingRoom.FOR_STRANGERS).words()).isEmpty();
    }

    @Test
    void aLookupEndsWithTheCutThatLacksItsSlot() {
        bench.runUntil(CLOSE_MS);
        Reply reply = lookUp(STRANGER, 1);
        bench.run(1_000);
        assertThat(reply.words()).isEmpty();
        bench.logCut();
        assertThat(reply.words()).containsExactly("pending");
    }

    @Test
    void lookupsWaitOnlySoLongAndOnlySoManyAndStrangersTakeNoTradersPlace() {
        bench.runUntil(CLOSE_MS);
        Reply many = lookUp(STRANGER, WaitingRoom.FOR_STRANGERS);
        assertThat(lookUp(new Sender(2, false), 1).words()).containsExactly("pending");
        assertThat(lookUp(new Sender(3, true), WaitingRoom.FOR_A_CONNECTION).words())
                .isEmpty();
        assertThat(lookUp(new Sender(3, true), 1).words()).containsExactly("pending");
        assertThat(lookUp(new Sender(4, true), 1).words()).isEmpty();
        assertThat(many.words()).isEmpty();
        bench.run(WAIT.toMillis() + TICK_MS);
        assertThat(many.words()).isNotEmpty();
        assertThat(lookUp(STRANGER, 1).words()).isEmpty();
    }

    /** Peers ack on their own count of the votes, which this process may have missed. */
    @Test
    void aSlotWithAReceiptIsNotCalledLateWhileItsCertificateIsMissing() {
        Reply reply = bidAtTheLastMoment();
        Batch last = bench.ownBatches().getFirst();
        for (int validator = 2; validator <= 4; validator++) {
            bench.ack(last, STAMP_MS, validator);
        }
        reply.assertReceipt(bid, STAMP_MS);
        bench.runUntil(CLOSE_MS + 100);

        Reply again = bench.submit(Batches.forged(bid));
        bench.run(500);
        assertThat(again.words()).isEmpty();
    }

    private Reply bidAtTheLastMoment() {
        bench.runUntil(CLOSE_MS - TICK_MS - 10);
        return bench.submit(bid);
    }

    private Reply lookUp(Sender sender, int times) {
        Reply reply = new Reply();
        bench.lanes.receipts(Collections.nCopies(times, slot(bid)), WAIT, sender, reply.answers::add);
        return reply;
    }

    private static LaneMessage askAcks(int number) {
        return new LaneMessage.AskAcks(AUCTION, List.of(new LaneMessage.Height(LANE, number)));
    }
}
