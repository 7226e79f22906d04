package gavel.core.receipt;

import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.stamp;
import static gavel.core.bidding.Batches.votes;
import static gavel.core.bidding.Bench.PEERS;
import static gavel.core.bidding.Bench.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.core.bidding.Reply;
import gavel.core.host.Threshold;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.LaneId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nothing but the lack of a quorum keeps a client from its receipt. */
class TimelyReceiptsTest {
    private final Bench bench = new Bench();
    private final Entries bid = bid(1);

    @Test
    void splitAcksAreAskedForAgainAtOnceThoughThePeersAreStillHeard() {
        bench.send(1, bid);
        Batch own = certifyOwnBatch();
        PEERS.forEach(peer -> bench.ack(own, 40 + peer, peer));

        bench.run(60);
        assertThat(bench.host.take(LaneMessage.AskAcks.class)).hasSize(1);
    }

    @Test
    void peersWhoCertifiedABatchAreGivenUntilAHeartbeatBeforeTheClientIsSentAway() {
        Reply reply = bench.send(1, bid);
        Batch own = certifyOwnBatch();
        bench.inEarshot = List.of();

        bench.run(250);
        bench.ack(own, 40, 2, 3, 4);
        reply.assertReceipt(bid, 40);
    }

    @Test
    void aLaneWhoseReceiptsAllTakeASecondKeepsTakingBids() {
        List<Reply> replies = bidEvery200Ms(_ -> 800);

        assertThat(replies.subList(5, 20)).allMatch(reply -> reply.words().equals(List.of("receipt")));
    }

    @Test
    void soDoesOneWhoseReceiptsAllTakeTwo() {
        List<Reply> replies = bidEvery200Ms(_ -> 1_800);

        assertThat(replies.subList(10, 20)).allMatch(reply -> reply.words().equals(List.of("receipt")));
    }

    @Test
    void butNotIfItsOwnProcessFallsBehind() {
        bidEvery200Ms(_ -> 1_800);

        bench.host.standStillMs(150);
        bench.run(20);
        assertThatItProposesNoMore();
    }

    /** Its peers get through one batch in the time that it makes three, so each that it adds makes the wait longer. */
    @Test
    void aLaneWhoseReceiptsComeEverLaterHoldsBidsBack() {
        List<Reply> replies = bidEvery200Ms(batch -> 400 + 400 * batch);

        assertThat(replies.subList(0, 5)).allMatch(reply -> reply.words().equals(List.of("receipt")));
        assertThat(bench.ownEntries().count()).isLessThan(replies.size());
        assertThat(bench.ownBatches().stream()
                        .map(batch -> batch.header().count())
                        .filter(count -> count > 0)
                        .limit(20))
                .as("one of the first 20 bids waited for a later one")
                .anyMatch(count -> count > 1);
    }

    /** @param delayMs by the batch's index, how long the peers take beyond those 200 ms */
    private List<Reply> bidEvery200Ms(IntUnaryOperator delayMs) {
        List<Reply> replies = new ArrayList<>();
        Deque<Batch> out = new ArrayDeque<>();
        Deque<Long> dueMs = new ArrayDeque<>();
        for (int known = 0; replies.size() < 30; ) {
            replies.add(bench.send(1, bid(0)));
            bench.run(200);
            for (; known < bench.ownBatches().size(); known++) {
                out.add(bench.ownBatches().get(known));
                dueMs.add(bench.nowMs() + delayMs.applyAsInt(known));
            }
            while (!dueMs.isEmpty() && dueMs.element() <= bench.nowMs()) {
                Batch own = out.remove();
                long stampMs = dueMs.remove();
                PEERS.forEach(peer -> bench.deliver(votes(peer, own, stampMs)));
                bench.ack(own, stampMs, 2, 3, 4);
            }
        }
        return replies;
    }

    @Test
    void aSlowLaneThatMovesGoesOnThoughItHasAFullBatchOut() {
        bench.send(1, bid);
        bench.run(TICK_MS);
        Batch first = bench.ownBatches().getFirst();
        for (int request = 0; request < 4; request++) {
            bench.send(1, Batches.bids(Batches.ACCOUNT, Threshold.FULL_BATCH.standard() / 4));
        }
        bench.run(700);
        PEERS.forEach(peer -> bench.deliver(votes(peer, first, 40)));
        bench.ack(first, 40, 2, 3, 4);
        assertThat(bench.ownEntries().count()).isGreaterThan(Threshold.FULL_BATCH.standard());

        Entries next = bid(0);
        bench.send(2, next);
        bench.run(2 * TICK_MS);
        assertThat(bench.ownBatches().getLast().entries()).isEqualTo(next);
    }

    private void assertThatItProposesNoMore() {
        int proposed = bench.ownEntries().count();
        bench.send(2, bid(0));
        bench.run(2 * TICK_MS);
        assertThat(bench.ownEntries().count()).isEqualTo(proposed);
    }

    @Test
    void anOwnerThatStoodStillDoesNotTakeThatForItsPeersSilence() {
        Reply reply = bench.send(1, bid);
        bench.run(TICK_MS);
        bench.inEarshot = List.of();

        bench.host.standStillMs(250);
        bench.run(20);
        bench.ack(bench.ownBatches().getFirst(), 40, 2, 3, 4);
        reply.assertReceipt(bid, 40);
    }

    @Test
    void copiesOfOneEntryDoNotTakeThePlaceOfAnothersOnlyRequest() {
        Entries other = bid(2);
        Batch batch = first(Entries.concat(List.of(other, bid)));
        bench.propose(batch);
        IntStream.range(0, 1_000).forEach(connection -> bench.send(connection, other));
        Reply reply = bench.send(1_000, bid);

        bench.ack(batch, 5, 2, 3, 4);
        reply.assertReceipt(bid, 5);
    }

    @Test
    void theLastBatchOfAnOwnerThatDiedIsFoundByItsSlots() {
        Batch last = first(bid);
        bench.propose(last);
        bench.certify(last, 20);
        bench.run(5_000);

        Reply reply = ask(1, List.of(bid));
        bench.run(100);
        assertThat(bench.host.take(LaneMessage.AskAcks.class)).isNotEmpty();
        bench.ack(last, 20, 2, 3, 4);
        reply.assertReceipt(bid, 20);
    }

    @Test
    void aReceiptThatWasJustGivenElsewhereIsFoundBeforeItsBatchIsHere() {
        Batch batch = first(bid);
        Reply reply = ask(1, List.of(bid));
        bench.showTips(new LaneMessage.Height(LANE, 1));
        bench.run(100);

        bench.makeFirm(batch, 20);
        bench.ack(batch, 20, 2, 3, 4);
        reply.assertReceipt(bid, 20);
    }

    @Test
    void aSlotIsPendingOnceAQuorumHasShownThatNothingIsMissing() {
        Reply reply = ask(1, List.of(bid));
        bench.showTips();
        assertThat(reply.words()).containsExactly("pending");
    }

    @Test
    void oneTradersOldReceiptsAreAskedForInPartsAndAnothersDoNotWaitForThem() {
        List<Entries> old = fillALane(300);
        bench.host.take(LaneMessage.AskAcks.class);

        ask(1, old.subList(0, 299));
        bench.run(20);
        ask(2, List.of(old.getLast()));
        bench.run(20);

        assertThat(bench.host.take(LaneMessage.AskAcks.class).stream().flatMap(ask -> ask.batches().stream()))
                .hasSizeLessThan(150)
                .contains(new LaneMessage.Height(LANE, 300));
    }

    @Test
    void aPeersOwnBatchIsAckedAgainBeforeTheOldOnesThatItAskedFor() {
        LaneId other = new LaneId(3, 1);
        bench.makeFirm(first(other, bid(2)), 5);
        bench.makeFirm(first(bid), 6);

        bench.lanes.onMessage(
                2, new LaneMessage.AskAcks(AUCTION, Collections.nCopies(600, new LaneMessage.Height(other, 1))));
        assertThat(bench.hear(2, new LaneMessage.AskAcks(AUCTION, List.of(new LaneMessage.Height(LANE, 1)))))
                .contains("ack 2.1#1 at 6");
    }

    private Batch certifyOwnBatch() {
        bench.run(TICK_MS);
        Batch own = bench.ownBatches().getFirst();
        PEERS.forEach(peer -> bench.deliver(votes(peer, own, 40)));
        return own;
    }

    private Reply ask(long connection, List<Entries> entries) {
        Reply reply = new Reply();
        bench.lanes.receipts(
                entries.stream().map(Batches::slot).toList(),
                Duration.ZERO,
                new Sender(connection, true),
                reply.answers::add);
        return reply;
    }

    /** One bid in each firm batch. */
    private List<Entries> fillALane(int batches) {
        List<Entries> bids = new ArrayList<>(List.of(bid));
        Batch top = first(bid);
        for (int number = 1; number <= batches + 1; number++) {
            bench.deliver(2, top);
            for (int peer : PEERS) {
                bench.deliver(votes(peer, top, number));
            }
            bench.run(10);
            bids.add(bid(0));
            top = after(top, bids.getLast(), stamp(top, number));
        }
        bench.run(2_000);
        return bids.subList(0, batches);
    }
}
