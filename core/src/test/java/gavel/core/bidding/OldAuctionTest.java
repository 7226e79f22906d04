package gavel.core.bidding;

import static gavel.core.bidding.Batches.ACCOUNT;
import static gavel.core.bidding.Batches.ALL;
import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.CLOSE_MS;
import static gavel.core.bidding.Batches.CLUSTER;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.PENNILESS;
import static gavel.core.bidding.Batches.affirmation;
import static gavel.core.bidding.Batches.all;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.bidOn;
import static gavel.core.bidding.Batches.certificate;
import static gavel.core.bidding.Batches.countedChange;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.ns;
import static gavel.core.bidding.Batches.oldBid;
import static gavel.core.bidding.Batches.recording;
import static gavel.core.bidding.Batches.slot;
import static gavel.core.bidding.Batches.tip;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.lane.LaneStore;
import gavel.core.legacy.OldDeposits;
import gavel.core.message.LaneMemory;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchV1;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.quorum.Certificate;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An auction that a release before 4.0.0 left open takes nothing more, and loses nothing. */
class OldAuctionTest {
    private final Bench before = new Bench();
    private final Entries bid = oldBid(7);
    private final Batch one = first(bid);

    @Test
    void aNewEntryIsRefusedAndOneThatItHoldsGetsItsReceipt() {
        Entries held = bid(7);
        Batch firm = first(held);
        before.makeFirm(firm, 20);
        Bench bench = before.upgraded(Map.of());
        bench.run(500);
        assertThat(bench.submit(all(bidOn(1, 1, 1), bid(1))).words()).containsOnly("old_auction");
        assertThat(bench.submit(all(oldBid(1), affirmation(bid))).words()).containsOnly("old_auction");

        Reply reply = bench.submit(held);
        bench.ack(firm, 20, 2, 3, 4);
        reply.assertReceipt(held, 20);
        assertThat(bench.heldCents(0)).isEqualTo(7);
        assertThat(bench.ownBatches()).isEmpty();
    }

    @Test
    void aLiarsNewBatchIsNeitherStoredNorVotedFor() {
        Bench bench = before.upgraded(Map.of());
        assertThat(bench.propose(one)).isEmpty();
        bench.hear(2, new LaneMessage.AskVotes(AUCTION, List.of(one.promise())));
        assertThat(bench.run(500)).isEmpty();
        assertThat(bench.host.take(LaneMessage.Fetch.class)).isEmpty();
        assertThat(bench.lanes.heldBatches(0)).isEmpty();
    }

    @Test
    void nothingIsRefusedForGoodUntilTheCertifiedBatchesAreHere() {
        Entries change = countedChange(bid, 1, 3);
        Batch old = first(all(bid, change));
        Batch record = recording(old, 20);
        Bench bench = before.upgraded(Map.of(2, new LaneMemory(certificate(record, 21), List.of(), List.of(), 0)));
        assertThat(bench.submit(change).words()).containsExactly("not_ready");

        bench.serve(2, record, old);
        bench.run(500);
        Reply reply = bench.submit(change);
        bench.ack(old, 20, 2, 3, 4);
        reply.assertReceipt(change, 20);
        assertThat(bench.heldCents(0)).isEqualTo(3);
        assertThat(bench.submit(bid(1)).words()).containsExactly("old_auction");
    }

    @Test
    void anEntryWhoseCertificateALiarMayHoldIsNotRefusedAndCountsIfTheCutHasIt() {
        Bench bench = before.upgraded(
                Map.of(3, new LaneMemory(CertificateBundle.EMPTY, List.of(), List.of(one.promise()), 0)));
        assertThat(bench.submit(bid).words()).containsExactly("not_ready");
        assertThat(bench.serve(3, one)).as("it gets no further vote").isEmpty();
        Reply reply = bench.submit(bid);
        bench.run(6_000);
        assertThat(reply.words()).containsExactly("pending");

        bench.runUntil(CLOSE_MS + 100);
        bench.logCut(tip(one, 20));
        assertThat(bench.firmStampsMs()).containsExactly(20L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBatchOfTheFirstFormatIsKeptOnlyIfTheCertificateInsideItVerifies(boolean forged) {
        ReceiptHeader below =
                new ReceiptHeader(AUCTION, 0, LANE, 1, 0, 1, bid.tree().root(), ReceiptHeader.Link.NONE);
        Digest voted = forged ? Digest.ZERO : below.digest();
        CertifiedHeader certified = new CertifiedHeader(
                below,
                Certificate.of(Bench.PEERS.stream()
                        .map(peer -> ALL.vote(peer, voted, ns(20)))
                        .toList()));
        Entries next = oldBid(1);
        ReceiptHeader header =
                new ReceiptHeader(AUCTION, 0, LANE, 2, 1, 1, next.tree().root(), certified.link(CLUSTER));
        BatchV1 old = new BatchV1(
                header,
                Optional.of(certified),
                next,
                ALL.identity(2).sign(new Domain("batch-signature").hash(header.digest())));
        Bench bench = before.upgraded(
                Map.of(2, new LaneMemory(CertificateBundle.EMPTY, List.of(), List.of(old.promise()), 0)));
        bench.run(500);

        bench.hear(2, new LaneMessage.Batches(AUCTION, old.id(), List.of(old)));
        bench.run(500);

        assertThat(new LaneStore(bench.self.store(), AUCTION).batch(old.id()).isEmpty())
                .isEqualTo(forged);
    }

    @Test
    void chainsAndCountsOfChangesHoldTheirLastDepositInAnyOrder() {
        Entries replaced = countedChange(bid, 0, 20);
        Entries other = oldBid(1_000);
        List<Entries> entries = new ArrayList<>(List.of(
                bid,
                bid,
                replaced,
                countedChange(replaced, 0, 30),
                other,
                countedChange(other, 1, 900),
                countedChange(other, 2, 400),
                countedChange(other, 2, 500),
                oldBid(PENNILESS, 5)));
        entries.add(countedChange(entries.getLast(), 1, 0));
        for (int seed = 0; seed < 50; seed++) {
            Collections.shuffle(entries, new Random(seed));
            OldDeposits deposits = new OldDeposits(seed);
            entries.forEach(entry -> deposits.count(slot(entry), entry, 0));
            assertThat(deposits.heldCents(ACCOUNT.key().verifyingKey())).isEqualTo(530);
            assertThat(deposits.heldCents(PENNILESS.key().verifyingKey())).isEqualTo(5);
        }
    }
}
