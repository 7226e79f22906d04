package gavel.core.lane;

import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.CLUSTER;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.acks;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.batch;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.certificate;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.firstAimedAt;
import static gavel.core.bidding.Batches.ns;
import static gavel.core.bidding.Batches.recording;
import static gavel.core.bidding.Batches.stamp;
import static gavel.core.bidding.Batches.tip;
import static gavel.core.bidding.Batches.votes;
import static gavel.core.bidding.Bench.NO_BOOTS;
import static gavel.core.bidding.Bench.PEERS;
import static gavel.core.bidding.Bench.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.core.bidding.Reply;
import gavel.core.host.Peer;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Stamp;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AcksTest {
    private final Bench bench = new Bench();
    private final Entries bid = bid(1);
    private final Batch one = first(bid);

    @Test
    void acksTheOwnersRecordToEveryoneOnceItHoldsACertificateAsEarly() {
        bench.propose(one);
        assertThat(bench.certify(one, 20)).isEmpty();
        bench.deliver(2, recording(one, 20));
        bench.host.runMs(TICK_MS);
        assertThat(bench.host.sent)
                .filteredOn(sent -> sent.message() instanceof LaneMessage.Tick)
                .flatMap(ManualHost.Sent::to)
                .extracting(Peer::validator)
                .containsExactlyInAnyOrderElementsOf(PEERS);
        assertThat(bench.run(0)).containsExactly("vote 2.1#2", "ack 2.1#1 at 20");
    }

    @Test
    void anEarlierRecordWaitsForTheOwnersCertificateWhichItAsksFor() {
        bench.propose(one);
        bench.certify(one, 20);
        assertThat(bench.propose(recording(one, 10))).isEmpty();
        bench.propose(first(new LaneId(3, 1), bid(1)));
        assertThat(bench.host.take(LaneMessage.AskCertificates.class))
                .contains(new LaneMessage.AskCertificates(AUCTION, List.of(new LaneMessage.Height(LANE, 1))));
        assertThat(bench.hear(2, new LaneMessage.Certified(AUCTION, certificate(one, 10), false)))
                .containsExactly("vote 2.1#2", "ack 2.1#1 at 10");
    }

    @Test
    @ExpectedToFail(
            value = "an owner can keep an earlier certificate back, and record it later",
            withExceptions = AssertionError.class)
    void aBatchKeepsTheStampOfItsReceipt() {
        Batch record = bench.makeFirm(one, 20);
        Reply reply = bench.send(1, bid);
        bench.ack(one, 20, 2, 3, 4);
        long acknowledgedNs = reply.receipt().rank().stampNs();

        bench.hear(2, new LaneMessage.Certified(AUCTION, certificate(one, 10), false));
        Batch earlier = after(record, Entries.concat(List.of()), stamp(one, 10));
        bench.propose(earlier);
        bench.certify(earlier, 400);
        bench.logCut(Batches.tip(earlier, 400));
        bench.run(200);

        assertThat(ns(bench.firmStampsMs().getFirst())).isEqualTo(acknowledgedNs);
    }

    @Test
    void aRecordNeedsATrueCertificate() {
        bench.propose(one, recording(one, 10));
        CertificateBundle ofRival = certificate(first(bid(2)), 10);
        CertificateBundle relabelled = new CertificateBundle(
                ofRival.votes(), List.of(new CertificateBundle.Quorum(one.id(), List.of(0, 1, 2))), List.of());
        assertThat(bench.hear(2, new LaneMessage.Certified(AUCTION, relabelled, false)))
                .isEmpty();
    }

    @Test
    void aRecordFromTheFutureGetsNoVoteAndMovesNoClock() {
        bench.propose(one);
        bench.certify(one, 20);
        assertThat(bench.propose(recording(one, 9_000), first(new LaneId(3, 1), bid(1))))
                .containsExactly("vote 3.1#1");
        assertThat(bench.lastVote().timeNs()).isLessThanOrEqualTo(bench.host.wallNs());
    }

    @Test
    void acksAnAimThatACertificateHasMetAndItsRecordOnlyOnRequest() {
        Batch aimed = firstAimedAt(30, bid);
        assertThat(bench.propose(aimed)).containsExactly("vote 2.1#1");
        assertThat(bench.certify(aimed, 20)).containsExactly("ack 2.1#1 at 30");
        assertThat(bench.propose(recording(aimed, 20))).containsExactly("vote 2.1#2");
        assertThat(bench.hear(2, new LaneMessage.AskAcks(AUCTION, List.of(new LaneMessage.Height(LANE, 1)))))
                .containsExactly("ack 2.1#1 at 30", "ack 2.1#1 at 20");
    }

    @Test
    void itsReportHoldsARecordThatItVotedForAndDidNotAck() {
        Batch aimed = firstAimedAt(30, bid);
        bench.propose(aimed);
        bench.certify(aimed, 20);
        assertThat(bench.propose(recording(aimed, 20))).containsExactly("vote 2.1#2");
        assertThat(bench.lanes.tips().report().claims()).containsExactly(new Claim(LANE, 1, ns(20)));
    }

    @Test
    void acksALaterAimTooIfTheOwnersCertificateMissedTheFirst() {
        Batch aimed = firstAimedAt(30, bid);
        bench.propose(aimed);
        assertThat(bench.certify(aimed, 20)).containsExactly("ack 2.1#1 at 30");
        bench.certify(first(new LaneId(3, 1), bid), 45);
        assertThat(bench.propose(recording(aimed, 40))).containsExactly("vote 2.1#2", "ack 2.1#1 at 46");
    }

    @Test
    void anAimEarlierThanEveryCertificateIsPassedOverForTheNext() {
        Batch aimed = firstAimedAt(10, bid);
        bench.propose(aimed);
        assertThat(bench.certify(aimed, 20)).containsExactly("ack 2.1#1 at 26");
    }

    @Test
    void anAimIsAckedOnlyOnceTheWallClockHasPassedIt() {
        Batch aimed = firstAimedAt(75, bid);
        bench.propose(aimed);
        PEERS.forEach(peer -> bench.deliver(votes(peer, aimed, 40)));
        assertThat(bench.runUntil(75)).isEmpty();
        assertThat(bench.run(TICK_MS)).containsExactly("ack 2.1#1 at 75");
    }

    @Test
    void aFarAimMovesNoClock() {
        Batch aimed = firstAimedAt(9_000, bid);
        bench.propose(aimed);
        assertThat(bench.certify(aimed, 20)).isEmpty();
        bench.propose(after(aimed, bid(1)));
        assertThat(bench.lastVote().timeNs()).isLessThanOrEqualTo(bench.host.wallNs());
    }

    @Test
    void votesComeAfterAnAckedAimEvenIfTheClockGoesBackAcrossACrash() {
        Batch aimed = firstAimedAt(45, bid);
        bench.propose(aimed);
        bench.certify(aimed, 20);
        Bench restarted = bench.restarted();
        restarted.host.skewNs = -ns(1_000);
        restarted.propose(after(aimed, bid(1)));
        assertThat(restarted.lastVote().timeNs()).isGreaterThan(ns(45));
    }

    @Test
    void anOwnerAimsOnceItHasSeenHowLongItsStampsTake() {
        bench.submit(bid(1));
        bench.runWithPeers(300);
        long beforeNs = bench.host.wallNs();
        bench.submit(bid(1));
        assertThat(bench.ownBatches().getFirst().header().aimNs()).isEqualTo(BatchHeader.NO_AIM);
        assertThat(bench.ownBatches().getLast().header().aimNs()).isBetween(beforeNs, beforeNs + ns(200));
    }

    @Test
    void anAckWaitsForItsClaimToBeOnDiskAndTheClaimOutlastsACrash() {
        Batch aimed = firstAimedAt(30, bid);
        bench.propose(aimed);
        bench.host.diskStalled = true;
        assertThat(bench.certify(aimed, 20)).isEmpty();
        bench.host.diskStalled = false;
        assertThat(bench.run(0)).containsExactly("ack 2.1#1 at 30");
        assertThat(bench.restarted().lanes.tips().report().tips()).containsExactly(tip(aimed, 30));
    }

    @Test
    void aClaimEndsWithACertifiedRecordAsEarly() {
        bench.makeFirm(firstAimedAt(30, bid), 20);
        assertThat(bench.lanes.inheritance().memory(1, 4).claims()).isEmpty();
    }

    @Test
    void aLaterRecordLeavesTheClaimOpenAndTheOwnerIsShownItsCertificate() {
        Batch aimed = firstAimedAt(30, bid);
        bench.propose(aimed);
        bench.certify(aimed, 20);
        bench.certify(first(new LaneId(3, 1), bid(1)), 60);
        Batch late = recording(aimed, 50);
        bench.propose(late);
        bench.certify(late, 70);
        bench.run(300);
        assertThat(bench.lanes.tips().report().claims()).contains(new Claim(LANE, 1, ns(30)));
        assertThat(bench.host.take(LaneMessage.Certified.class))
                .filteredOn(LaneMessage.Certified::claimed)
                .flatMap(message -> message.bundle().certificates(CLUSTER))
                .extracting(BatchCertificate::stampNs)
                .contains(ns(20));
    }

    @Test
    void anOwnerRecordsAnEarlierStampThatAPeerHasClaimed() {
        bench.submit(bid);
        bench.runWithPeers(300);
        bench.hear(
                3,
                new LaneMessage.Certified(
                        AUCTION, certificate(bench.ownBatches().getFirst(), 1), true));
        assertThat(bench.ownBatches().getLast().header().records()).containsExactly(new Stamp(1, ns(1)));
    }

    @Test
    void anOwnerThatNeverRecordsGetsOnlySoManyAcks() {
        List<String> said = new ArrayList<>();
        Digest parent = Digest.ZERO;
        for (int number = 1; number <= ShardLimits.CLAIMS_PER_OWNER + 3; number++) {
            long nowMs = bench.nowMs() + 1;
            Batch next = batch(LANE, number, number - 1, parent, bid, ns(nowMs + 1), List.of());
            bench.propose(next);
            said.addAll(bench.certify(next, nowMs));
            parent = next.id().digest();
        }
        assertThat(said).filteredOn(line -> line.startsWith("ack")).hasSize(ShardLimits.CLAIMS_PER_OWNER);
    }

    @Test
    void acksAgainWhenAskedAlsoAfterARestart() {
        bench.makeFirm(one, 20);
        LaneMessage ask = new LaneMessage.AskAcks(AUCTION, List.of(new LaneMessage.Height(LANE, 1)));
        assertThat(bench.hear(3, ask)).containsExactly("ack 2.1#1 at 20");
        assertThat(bench.restarted().hear(3, ask)).containsExactly("ack 2.1#1 at 20");
    }

    @Test
    void aReceiptNeedsAQuorumOfTrueAcksOfOneStampWhoseBootsAgree() {
        bench.makeFirm(one, 20);
        Reply reply = bench.send(1, bid);
        bench.deliver(2, acks(2, one, ns(20), NO_BOOTS.with(2, 1)));
        bench.ack(one, 21, 3, 4);
        bench.deliver(4, acks(3, one, ns(20), NO_BOOTS));
        bench.deliver(3, acks(3, one, ns(20), NO_BOOTS.with(2, 2)));
        assertThat(reply.words()).isEmpty();
        bench.deliver(2, acks(2, one, ns(20), NO_BOOTS.with(2, 2)));
        reply.assertReceipt(bid, 20);
    }

    @Test
    void peersWhoAckedOtherStampsAndFellSilentAreAskedBeforeTheClientIsSentAway() {
        Reply reply = bench.send(1, bid);
        bench.run(TICK_MS);
        Batch own = bench.ownBatches().getFirst();
        PEERS.forEach(peer -> bench.deliver(votes(peer, own, 40)));
        PEERS.forEach(peer -> bench.ack(own, 40 + peer, peer));
        bench.inEarshot = List.of();

        bench.run(2 * TICK_MS);
        assertThat(bench.host.take(LaneMessage.AskAcks.class)).hasSize(1);
        bench.ack(own, 40, 2, 3, 4);
        reply.assertReceipt(bid, 40);
    }

    @Test
    void aBatchIsFirmOnlyOnceACertifiedHeaderRecordsIt() {
        Batch two = after(one, bid(1));
        Batch three = after(two, Entries.NONE, stamp(one, 5));
        bench.propose(one, two);
        bench.certify(one, 5);
        bench.certify(two, 6);
        bench.propose(three);
        bench.run(200);
        assertThat(bench.firmStampsMs()).isEmpty();
        bench.certify(three, 7);
        bench.run(200);
        assertThat(bench.firmStampsMs()).containsExactly(5L);
    }
}
