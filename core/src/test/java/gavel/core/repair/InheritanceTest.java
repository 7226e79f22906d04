package gavel.core.repair;

import static gavel.core.bidding.Batches.ALL;
import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.certificate;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.firstAimedAt;
import static gavel.core.bidding.Batches.ns;
import static gavel.core.bidding.Batches.tip;
import static gavel.core.bidding.Bench.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.bidding.Bench;
import gavel.core.lane.LaneStore;
import gavel.core.lane.ShardLimits;
import gavel.core.message.LaneMemory;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Promise;
import gavel.protocol.lane.StoredBatch;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A validator on an empty disk takes over what its peers remember. */
class InheritanceTest {
    private final Bench bench = new Bench(new ManualHost(), 2);
    private final Inheritance inheritance = bench.lanes.inheritance();
    private final Batch one = first(bid(1));

    @Test
    void itKeepsToWhatItsPeersHadVotedFor() {
        inheritPromises(3, one);
        assertThat(bench.propose(first(bid(2)))).isEmpty();
        assertThat(bench.propose(one)).containsExactly("vote 2.1#1");
    }

    @Test
    void betweenRivalPromisesItVotesForNeither() {
        Batch rival = first(bid(2));
        inheritPromises(3, one, rival);
        assertThat(bench.propose(one, rival)).isEmpty();
    }

    @Test
    void itAsksForAPromisedBatchUntilItHoldsIt() {
        inheritPromises(3, one);
        for (int lost = 0; lost < 3; lost++) {
            assertThat(bench.host.take(LaneMessage.Fetch.class)).contains(new LaneMessage.Fetch(AUCTION, one.id(), 1));
            bench.run(400);
            assertThat(inheritance.holdsVotesInFlight()).isFalse();
        }
        assertThat(inheritance.isRefilled())
                .as("what peers' recovery waits for")
                .isTrue();
        bench.serve(4, one);
        assertThat(inheritance.holdsVotesInFlight()).isTrue();
    }

    @Test
    void aPromisedBatchIsStillOwedOnceItsCertificateAppears() {
        inheritPromises(3, one);
        bench.certify(one, 5);
        assertThat(inheritance.holdsVotesInFlight()).isFalse();
        bench.serve(4, one);
        assertThat(inheritance.holdsVotesInFlight()).isTrue();
    }

    @Test
    void twoRivalsDoNotHideAThirdPromiseAndTheCutEndsTheDebt() {
        Batch[] rivals = {first(bid(2)), first(bid(3))};
        inheritPromises(2, rivals);
        inheritPromises(3, one);
        Stream.of(rivals).forEach(rival -> bench.serve(4, rival));
        assertThat(inheritance.holdsVotesInFlight()).isFalse();
        bench.logCut();
        assertThat(inheritance.holdsVotesInFlight()).isTrue();
    }

    @Test
    void aThirdRivalThatEnoughPeersLackIsNotOwedAndStillGetsNoVote() {
        Batch[] rivals = {first(bid(2)), first(bid(3))};
        inheritPromises(2, rivals);
        inheritPromises(3, one);
        Stream.of(rivals).forEach(rival -> bench.serve(4, rival));
        inheritance.notHeldBy(3, List.of(one.id()));
        assertThat(inheritance.holdsVotesInFlight()).isFalse();
        inheritance.notHeldBy(4, List.of(one.id()));
        assertThat(inheritance.holdsVotesInFlight()).isTrue();
        assertThat(bench.propose(one)).isEmpty();
    }

    @Test
    void aThirdRivalThatHonestPeersHoldDoesNotKeepItUnready() {
        Batch[] rivals = {first(bid(2)), first(bid(3))};
        inheritPromises(2, rivals);
        inheritPromises(3, one);
        doubt(bench, 1_000);
        Stream.of(rivals[0], rivals[1], one).forEach(rival -> bench.serve(3, rival));
        assertThat(inheritance.holdsVotesInFlight())
                .as("while the peers may yet show that it is not owed")
                .isFalse();
        doubt(bench, 1_000);
        bench.serve(3, one);
        assertThat(inheritance.holdsVotesInFlight()).isTrue();

        Bench later = bench.restarted();
        assertThat(later.lanes.inheritance().memory(2, 2).promises()).hasSize(3).contains(one.promise());
        new BatchServer(later.self).onFetch(4, new LaneMessage.Fetch(AUCTION, one.id(), 1));
        later.run(0);
        assertThat(later.host.take(LaneMessage.Batches.class))
                .flatMap(LaneMessage.Batches::batches)
                .map(StoredBatch::id)
                .containsExactly(one.id());
    }

    @Test
    void aSpareBatchKeepsItsRivalsFromAVoteAndIsForgottenOnceOneIsCertified() {
        Batch two = after(one, bid(1));
        Batch rival = after(one, bid(2));
        for (int boot = 2; boot <= ShardLimits.LANES_PER_OWNER + 1; boot++) {
            bench.propose(first(new LaneId(2, boot), one.entries()));
        }
        inheritPromises(3, two);
        doubt(bench, 2_000);
        bench.serve(3, two);
        assertThat(inheritance.holdsVotesInFlight()).isTrue();

        bench.hear(3, new LaneMessage.Certified(AUCTION, certificate(one, 5), false));
        bench.run(500);
        bench.serve(3, one);
        assertThat(bench.propose(rival)).isEmpty();

        bench.hear(3, new LaneMessage.Certified(AUCTION, certificate(rival, 6), false));
        Bench later = bench.restarted();
        later.run(TICK_MS);
        assertThat(new LaneStore(later.host, AUCTION).spare(two.id())).isEmpty();
    }

    @Test
    void claimsThatItHasNoRoomForAreOwedUntilTheyAreRecorded() {
        List<Batch> lane = inheritClaims(ShardLimits.INHERITED_CLAIMS_PER_OWNER);
        assertThat(inheritance.holdsVotesInFlight()).as("named by two peers").isTrue();

        Batch top = after(lane.getLast(), Entries.NONE);
        int number = top.header().number();
        inheritance.inherit(Map.of(
                3, memory(certificate(top, number), List.of(new Claim(LANE, number, ns(number))), List.of())));
        assertThat(inheritance.holdsVotesInFlight()).isFalse();
        bench.makeFirm(top, number);
        assertThat(inheritance.holdsVotesInFlight()).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "a liar that never records its stamps can keep a process that starts unready until the cut",
            withExceptions = AssertionError.class)
    void moreClaimsThanItHasRoomForDoNotKeepItUnready() {
        List<Batch> lane = inheritClaims(ShardLimits.INHERITED_CLAIMS_PER_OWNER + 1);
        bench.serve(3, lane.reversed().toArray(Batch[]::new));
        doubt(bench, 5_000);
        assertThat(inheritance.holdsVotesInFlight()).isTrue();
    }

    @Test
    void onlyTheOwnerCanMakeAPromiseThatBlocksItsLane() {
        Batch rival = first(bid(2));
        inheritPromises(3, Batch.sign(rival.header(), rival.entries(), ALL.identity(3)));
        assertThat(bench.propose(one)).containsExactly("vote 2.1#1");
    }

    @Test
    void aPromisePastItsOwnersLanesGetsNoVoteAndIsOwedUntilTheCutsBatchesAreHeld() {
        for (int boot = 2; boot <= ShardLimits.LANES_PER_OWNER + 1; boot++) {
            bench.propose(first(new LaneId(2, boot), one.entries()));
        }
        Bench later = bench.restarted(Map.of(3, memory(CertificateBundle.EMPTY, List.of(), List.of(one.promise()))));
        Inheritance owed = later.lanes.inheritance();
        later.run(TICK_MS);
        assertThat(owed.memory(1, 4).promises())
                .hasSize(ShardLimits.LANES_PER_OWNER)
                .doesNotContain(one.promise());
        assertThat(later.propose(first(bid(2)))).doesNotContain("vote 2.1#1");
        assertThat(owed.holdsVotesInFlight()).isFalse();
        later.logCut(tip(one, 5));
        assertThat(owed.holdsVotesInFlight()).isFalse();
        later.serve(4, one);
        assertThat(owed.holdsVotesInFlight()).isTrue();
    }

    @Test
    void itTakesOverTipsClaimsAndTheVoteClockAndHandsThemOn() {
        Bench peer = new Bench();
        Batch aimed = firstAimedAt(30, bid(1));
        Batch above = after(aimed, bid(1));
        peer.propose(aimed, above);
        peer.certify(aimed, 20);
        peer.certify(first(new LaneId(3, 1), bid(1)), 5_000);
        inheritance.inherit(Map.of(3, peer.lanes.inheritance().memory(1, 4)));
        assertThat(inheritance.isRefilled()).isFalse();
        bench.run(0);

        Bench third = new Bench(new ManualHost(), 3);
        third.lanes
                .inheritance()
                .inherit(Map.of(3, bench.restarted().lanes.inheritance().memory(1, 4)));
        assertThat(third.lanes.tips().report().tips()).contains(tip(aimed, 30));
        assertThat(third.lanes.inheritance().memory(1, 4).promises()).containsExactly(above.promise());
        third.propose(first(new LaneId(4, 1), bid(1)));
        assertThat(third.lastVote().timeNs()).isGreaterThan(ns(5_000));
    }

    @Test
    void aClaimWithoutItsCertificateIsNotTakenOver() {
        inheritance.inherit(Map.of(3, memory(certificate(one, 20), List.of(new Claim(LANE, 1, ns(10))), List.of())));
        assertThat(inheritance.memory(1, 4).claims()).isEmpty();
    }

    private static void doubt(Bench starting, long ms) {
        starting.lanes.inheritance().fetchWhatStaysOwed();
        starting.run(ms);
        starting.lanes.inheritance().fetchWhatStaysOwed();
    }

    /** Two peers have acked each of so many batches, which are stamped as many ms as their numbers. */
    private List<Batch> inheritClaims(int count) {
        List<Batch> lane = Stream.iterate(one, below -> after(below, Entries.NONE))
                .limit(count)
                .toList();
        for (Batch batch : lane) {
            int number = batch.header().number();
            LaneMemory acked =
                    memory(certificate(batch, number), List.of(new Claim(LANE, number, ns(number))), List.of());
            inheritance.inherit(Map.of(3, acked, 4, acked));
        }
        return lane;
    }

    private void inheritPromises(int peer, Batch... batches) {
        List<Promise> promises = Stream.of(batches).map(Batch::promise).toList();
        inheritance.inherit(Map.of(peer, memory(CertificateBundle.EMPTY, List.of(), promises)));
    }

    private static LaneMemory memory(CertificateBundle certificates, List<Claim> claims, List<Promise> promises) {
        return new LaneMemory(certificates, claims, promises, 0);
    }
}
