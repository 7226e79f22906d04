package gavel.core.intake;

import static gavel.core.bidding.Batches.ACCOUNT;
import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.CLUSTER;
import static gavel.core.bidding.Batches.FUNDS;
import static gavel.core.bidding.Batches.PENNILESS;
import static gavel.core.bidding.Batches.SEALER;
import static gavel.core.bidding.Batches.batch;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.bids;
import static gavel.core.bidding.Batches.forged;
import static gavel.core.bidding.Batches.times;
import static gavel.core.bidding.Bench.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.bidding.Bench;
import gavel.core.bidding.Reply;
import gavel.core.host.Busy;
import gavel.core.host.Threshold;
import gavel.core.lane.ShardLimits;
import gavel.core.message.LaneMessage;
import gavel.core.room.Source;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.LaneId;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
    private final Bench bench = new Bench();

    @Test
    void aReceiptComesOnlyWithAQuorumOfAcksAndIsForTheseBytes() {
        Entries bid = bid(10);
        Reply reply = bench.submit(bid);
        Batch one = bench.ownBatches().getFirst();
        assertThat(bench.certify(one, 20)).containsExactly("propose 1.1#2", "vote 1.1#2", "ack 1.1#1 at 20");
        bench.ack(one, 20, 2, 2);
        assertThat(reply.words()).isEmpty();

        bench.ack(one, 20, 3);
        reply.assertReceipt(bid, 20);
        assertThat(reply.receipt().verify(CLUSTER, AUCTION, 0, forged(bid).leaf(0)))
                .isFalse();
        bench.certify(bench.ownBatches().getLast(), 100);
        assertThat(bench.run(500)).as("an idle lane is silent").isEmpty();
    }

    @Test
    void itsOwnVoteDoesNotLeaveBeforeTheDiskHasItsBatch() {
        bench.host.diskStalled = true;
        bench.send(1, bid(1));
        assertThat(bench.run(4 * TICK_MS)).containsExactly("propose 1.1#1");
        bench.host.diskStalled = false;
        assertThat(bench.run(0)).containsExactly("vote 1.1#1");
    }

    @Test
    void batchesDoNotWaitForEarlierCertificates() {
        bench.submit(bid(1));
        bench.send(1, bid(1));
        assertThat(bench.run(2 * TICK_MS)).containsExactly("propose 1.1#2", "vote 1.1#2");
    }

    @Test
    void badEntriesAreRefusedByCauseHoldNothingAndHarmNoOther() {
        byte[] copied = bid(11).bytes();
        System.arraycopy(bid(10).bytes(), Entries.U_AT, copied, Entries.U_AT, Entries.SIGNATURE_AT - Entries.U_AT);
        Sealer.Bidder stranger = new Sealer.Bidder(SigningKey.generate(new Random(99)), 0);
        Reply reply = bench.submit(Entries.concat(List.of(
                forged(bid(10)),
                SEALER.sign(copied, List.of(ACCOUNT)),
                bid(ACCOUNT, 1, 10),
                bid(stranger, 0, 10),
                bid(FUNDS + 1),
                bid(7))));
        bench.runWithPeers(200);
        assertThat(reply.words())
                .containsExactly(
                        "bad_signature",
                        "bad_proof",
                        "unknown_lot",
                        "unknown_account",
                        "insufficient_funds",
                        "receipt");
        assertThat(bench.ownEntries().count()).isOne();
        assertThat(bench.heldCents(0)).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, TICK_MS})
    void aResendIsOneEntryAndOneDeposit(int laterMs) {
        Entries bid = bid(FUNDS);
        Reply firstReply = bench.send(1, bid);
        bench.run(laterMs);
        Reply secondReply = bench.send(2, bid);
        bench.runWithPeers(200);
        assertThat(secondReply.receipt()).isEqualTo(firstReply.receipt());
        assertThat(bench.ownEntries()).isEqualTo(bid);
        assertThat(bench.heldCents(0)).isEqualTo(FUNDS);
    }

    @Test
    void aLaneWithoutVotesSendsItsClientsElsewhereInTheEnd() {
        Reply reply = bench.submit(bid(1));
        bench.run(3_000);
        Entries later = bid(1);
        Reply behind = bench.submit(later);
        bench.run(2_600);
        assertThat(bench.host.take(LaneMessage.Passed.class))
                .extracting(LaneMessage.Passed::entries)
                .contains(later);
        assertThat(reply.words()).containsExactly("pending");
        assertThat(bench.submit(bid(1)).words()).containsExactly("busy");
        assertThat(bench.host.busy).isEqualTo(Map.of(Busy.LANE_STALLED, 1));
        assertThat(behind.words()).containsExactly("pending");
        assertThat(bench.ownEntries().count()).as("entries in the stalled lane").isOne();
    }

    @Test
    void aValidatorThatIsCutOffSaysSoLongBeforeHeartbeatsWouldShowIt() {
        bench.inEarshot = List.of();
        Reply reply = bench.submit(bid(1));
        bench.run(160);
        assertThat(reply.words()).containsExactly("pending");
        assertThat(bench.submit(bid(1)).words()).containsExactly("no_quorum");
    }

    @Test
    void aSlowLaneKeepsItsClientsWhileNoQuorumCanDoWithoutThoseItHears() {
        bench.inEarshot = List.of(2);
        Reply reply = bench.submit(bid(1));
        bench.run(500);
        assertThat(reply.words()).isEmpty();
    }

    @Test
    void withoutAQuorumInEarshotABidIsRefusedForThatAndHoldsNothing() {
        bench.inEarshot = List.of(2);
        bench.run(1_500);
        assertThat(bench.submit(bid(1)).words()).containsExactly("no_quorum");
        assertThat(bench.heldCents(0)).isZero();
        bench.self.liveness().heard(3);
        bench.submit(bid(1));
        assertThat(bench.ownEntries().count()).isOne();
    }

    @Test
    void aStalledLaneWhosePeersHaveGoneSilentSaysNoQuorum() {
        bench.submit(bid(1));
        bench.inEarshot = List.of();
        bench.run(1_500);
        assertThat(bench.submit(bid(1)).words()).containsExactly("no_quorum");
    }

    @Test
    void pastCapacityEntriesAreRefusedBeforeTheirCheckAndOtherSendersAreStillServed() {
        Entries junk = times(gavel.protocol.api.Limits.ENTRIES, forged(bid(0)));
        for (int sent = 0; sent < Threshold.WAITING.standard() + 4 * junk.count(); sent += junk.count()) {
            bench.send(1, junk);
        }
        assertThat(bench.send(1, forged(bid(0))).words()).containsExactly("busy");
        assertThat(bench.host.busy).containsOnlyKeys(Busy.CHECK_QUEUE);

        Reply other = bench.send(2, bid(1));
        bench.runWithPeers(200);
        assertThat(other.words()).containsExactly("receipt");
    }

    @Test
    void aBurstDoesNotHoldUpTheSenderBehindIt() {
        Entries burst = bids(ACCOUNT, 3 * Threshold.FULL_BATCH.standard());
        List<Reply> replies = new ArrayList<>();
        for (int from = 0; from < burst.count(); from += gavel.protocol.api.Limits.ENTRIES) {
            replies.add(bench.send(1, burst.slice(from, from + gavel.protocol.api.Limits.ENTRIES)));
        }
        Reply single = bench.send(2, bid(PENNILESS, 0, 0));
        bench.runWithPeers(600);
        assertThat(single.receipt().rank().batch())
                .as("the first batch left before it came")
                .isEqualTo(2);
        assertThat(replies).flatMap(Reply::words).hasSize(burst.count()).containsOnly("receipt");
    }

    @Test
    void aForgerGetsATrickleOfChecksAndDoesNotHoldUpTheOthersInItsRequest() {
        bench.submit(times(20, forged(bid(1))));
        Reply reply = bench.submit(Entries.concat(List.of(times(200, forged(bid(1))), bid(PENNILESS, 0, 0))));
        bench.runWithPeers(200);
        assertThat(Collections.frequency(reply.words(), "bad_signature")).isBetween(1, 64);
        assertThat(reply.words().subList(64, 200)).containsOnly("busy");
        assertThat(bench.host.busy).isEqualTo(Map.of(Busy.SUSPECT, Collections.frequency(reply.words(), "busy")));
        assertThat(reply.words().getLast()).isEqualTo("receipt");
    }

    @Test
    void aFewForgeriesAmongGoodEntriesDoNotCostTheRestOfABurstItsTurn() {
        bench.send(2, bid(PENNILESS, 0, 0));
        bench.run(5);
        bench.send(1, Entries.concat(List.of(bids(ACCOUNT, 40), times(5, forged(bid(1))))));
        bench.run(1);

        Reply rest = bench.send(1, bids(ACCOUNT, 200));
        bench.runWithPeers(300);
        assertThat(rest.words()).hasSize(200).containsOnly("receipt");
    }

    @Test
    void oneGoodEntryManyTimesOverDoesNotExcuseForgeries() {
        bench.submit(Entries.concat(List.of(times(20, forged(bid(1))), times(40, bid(0)))));

        assertThat(bench.submit(times(200, forged(bid(1)))).words()).contains("busy");
    }

    @Test
    void aForgingAccountOrConnectionIsSuspectButNobodyElseIs() {
        Suspects suspects = new Suspects(bench.host);
        for (int i = 0; i < 100; i++) {
            suspects.forged(new Source(2, 0));
            suspects.forged(new Source(4, i));
        }
        assertThat(suspects.includes(new Source(2, 0))).isTrue();
        assertThat(suspects.includes(new Source(2, 1))).isFalse();
        assertThat(suspects.includes(new Source(4, 999))).isTrue();
        assertThat(suspects.includes(new Source(3, 0))).isFalse();
    }

    @Test
    void whenTheLanesAreNearlyFullAGreedyAccountIsStoppedAndAnotherStillGetsIn() {
        int own = ShardLimits.ENTRIES_PER_SHARD / 4;
        Bench nearlyFull = withRoomFor(own / 32 + own / 64 + 4_000);
        Reply greedy = nearlyFull.submit(bids(PENNILESS, 512));
        List<Reply> more = Stream.generate(() -> nearlyFull.submit(bids(PENNILESS, 512)))
                .limit(3)
                .toList();
        Reply other = nearlyFull.send(2, bid(1));
        nearlyFull.runWithPeers(400);
        assertThat(greedy.words()).containsOnly("receipt");
        assertThat(more.getLast().words()).containsOnly("no_room");
        assertThat(other.words()).containsExactly("receipt");
    }

    @Test
    void aValidatorWhoseLanesAreFullSendsClientsElsewhere() {
        Bench full = withRoomFor(100);

        assertThat(full.submit(bid(1)).words()).containsExactly("no_room");
    }

    /** A validator in its second boot, whose first lane took all but this much. */
    static Bench withRoomFor(int entries) {
        Bench later = new Bench(new ManualHost(), 2);
        Batch earlier = batch(
                new LaneId(1, 1),
                1,
                ShardLimits.entriesPerOwner(later.self) - entries,
                Digest.ZERO,
                bid(0),
                0,
                List.of());
        later.propose(earlier);
        later.certify(earlier, 5);
        later.lanes.setShared(Map.of(1, earlier.header().end()));
        return later;
    }
}
