package gavel.core.lane;

import static gavel.core.bidding.Batches.ACCOUNT;
import static gavel.core.bidding.Batches.ALL;
import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.CLOSE_MS;
import static gavel.core.bidding.Batches.CLUSTER;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.batch;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.ns;
import static gavel.core.bidding.Batches.recording;
import static gavel.core.bidding.Batches.times;
import static gavel.core.bidding.Batches.tip;
import static gavel.core.bidding.Batches.votes;
import static gavel.core.bidding.Bench.NO_BOOTS;
import static gavel.core.bidding.Bench.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.lane.Tip;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VotesTest {
    private final Bench bench = new Bench();
    private final Batch one = first(bid(1));
    private final Batch two = after(one, bid(1));

    @Test
    void votesOnlyOnceTheBatchIsOnDisk() {
        bench.host.diskStalled = true;
        assertThat(bench.propose(one)).isEmpty();
        bench.host.diskStalled = false;
        assertThat(bench.run(0)).containsExactly("vote 2.1#1");
    }

    @Test
    void oneSignatureVotesForEveryLane() {
        assertThat(bench.propose(one, two, first(new LaneId(2, 2), bid(1)), first(new LaneId(3, 1), bid(1))))
                .containsExactly("vote 2.1#1", "vote 2.1#2", "vote 2.2#1", "vote 3.1#1");
        assertThat(bench.ticks.getLast().votes())
                .singleElement()
                .satisfies(list -> assertThat(list.batches().ids()).hasSizeGreaterThanOrEqualTo(3));
    }

    @Test
    void votesForOneBatchInEachPlaceEvenAfterACrash() {
        assertThat(bench.propose(one)).containsExactly("vote 2.1#1");
        assertThat(bench.propose(first(bid(2)))).isEmpty();
        Bench restarted = bench.restarted();
        restarted.propose(first(bid(2)));
        assertThat(restarted.ticks)
                .flatMap(LaneMessage.Tick::votes)
                .flatMap(list -> list.batches().ids())
                .containsExactly(one.id());
    }

    @Test
    void aBatchGetsNoVoteWhileOneBelowItIsMissing() {
        assertThat(bench.propose(two)).isEmpty();
        assertThat(bench.propose(one)).containsExactly("vote 2.1#1", "vote 2.1#2");
    }

    @Test
    void aBatchMustNameItsParentAndCountOnFromIt() {
        bench.propose(one);
        assertThat(bench.propose(after(first(bid(2)), bid(1)))).isEmpty();
        Batch other = first(new LaneId(3, 1), bid(1));
        assertThat(bench.propose(other, batch(new LaneId(3, 1), 2, 7, other.id().digest(), bid(1), 0, List.of())))
                .containsExactly("vote 3.1#1");
    }

    @Test
    void aboveATipThatItLacksABatchMustStillNameThatTip() {
        bench.certify(one, 5);
        assertThat(bench.propose(after(first(bid(2)), bid(1)))).isEmpty();
    }

    @Test
    void aVoterOfTheTipChecksTheCountAboveItEvenAfterACrash() {
        bench.propose(one);
        Bench again = bench.restarted();
        again.certify(one, 5);
        assertThat(again.propose(batch(LANE, 2, 7, one.id().digest(), bid(1), 0, List.of())))
                .isEmpty();
    }

    @Test
    void aReceiptsHeaderFitsNoBatch() {
        ReceiptHeader acked = ReceiptHeader.acknowledging(one.header(), one.id().digest(), ns(5));
        assertThat(acked.digest()).isNotEqualTo(recording(one, 5).id().digest());
        CertifiedHeader receipt = new CertifiedHeader(acked, ALL.certify(acked.digest(), ns(5)));
        assertThat(new CertificateBundle(List.of(), List.of(), List.of(receipt)).verify(CLUSTER, AUCTION, 0))
                .isFalse();
    }

    @Test
    void votesForRivalsDoNotAddUp() {
        Batch rival = first(bid(2));
        bench.propose(one);
        bench.deliver(votes(2, one, 5));
        bench.deliver(votes(2, one, 6));
        bench.deliver(votes(3, rival, 5));
        bench.deliver(votes(4, after(rival, bid(1)), 5));
        assertThat(bench.lanes.tips().report().tips()).isEmpty();
        bench.deliver(votes(4, one, 5));
        assertThat(bench.lanes.tips().report().tips()).extracting(Tip::batch).containsExactly(one.id());
    }

    @Test
    void aVoteDoesNotCountBesideOneThatKnowsItsSendersLaterBoot() {
        bench.deliver(votes(2, one, 5, NO_BOOTS.with(2, 1)));
        bench.deliver(votes(3, one, 5, NO_BOOTS.with(2, 2)));
        bench.deliver(votes(4, one, 5));
        assertThat(bench.lanes.tips().report().tips()).isEmpty();
        bench.deliver(votes(2, one, 6, NO_BOOTS.with(2, 2)));
        assertThat(bench.lanes.tips().report().tips()).hasSize(1);
    }

    @Test
    void aStampIsTheTimeThatAnHonestVoterHasReached() {
        bench.deliver(votes(2, one, 5));
        bench.deliver(votes(3, one, 7));
        bench.deliver(votes(4, one, 9_000));
        bench.run(TICK_MS);
        assertThat(bench.lanes.tips().cutCovering(List.of()).tips()).containsExactly(tip(one, 7));
    }

    @Test
    void afterARivalIsCertifiedItFollowsTheCertificate() {
        Batch rival = first(bid(2));
        bench.propose(one);
        bench.certify(rival, 5);
        assertThat(bench.propose(two)).isEmpty();
        bench.run(300);
        bench.serve(3, rival);
        Batch certified = after(rival, bid(1));
        bench.certify(certified, 6);
        bench.run(300);
        bench.serve(3, certified);
        assertThat(bench.propose(after(certified, bid(1)))).containsExactly("vote 2.1#3");
    }

    @Test
    void refusesEntriesThatAreNotTheHeadersOrNameNoLot() {
        assertThat(bench.propose(new Batch(one.header(), bid(2), one.signature())))
                .isEmpty();
        assertThat(bench.propose(first(bid(ACCOUNT, 1, 1)))).isEmpty();
    }

    @Test
    void onlyItsOwnerCanProposeABatchAndAForgeryDoesNotCostTheRealOneItsVote() {
        Batch rival = first(bid(2));
        bench.deliver(3, rival);
        assertThat(bench.propose(Batch.sign(rival.header(), rival.entries(), ALL.identity(3))))
                .isEmpty();
        assertThat(bench.propose(one)).containsExactly("vote 2.1#1");
        assertThat(bench.lanes.inheritance().memory(1, 4).promises()).containsExactly(one.promise());
    }

    @Test
    void aSenderThatForgesIsNotListenedToForASecondAndOthersAre() {
        LaneMessage any = new LaneMessage.Have(AUCTION, List.of());
        bench.deliver(2, Batch.sign(one.header(), one.entries(), ALL.identity(3)));
        assertThat(bench.propose(first(new LaneId(3, 1), bid(1)))).containsExactly("vote 3.1#1");
        assertThat(bench.lanes.affords(2, any)).isFalse();
        assertThat(bench.lanes.affords(3, any)).isTrue();
        bench.run(1_000);
        assertThat(bench.lanes.affords(2, any)).isTrue();
    }

    @Test
    void aVotesTimeIsPastEveryStampHeldAndBeforeTheClose() {
        bench.propose(one);
        bench.certify(one, 9_000);
        bench.propose(two);
        assertThat(bench.lastVote().timeNs()).isEqualTo(ns(9_000) + 1);
        bench.certify(two, CLOSE_MS);
        bench.propose(after(two, bid(1)));
        assertThat(bench.lastVote().timeNs()).isEqualTo(ns(CLOSE_MS) - 1);
    }

    @Test
    void oneLiarsTimeDoesNotMoveTheVoteClock() {
        bench.deliver(votes(2, one, 9_000));
        bench.propose(one);
        assertThat(bench.lastVote().timeNs()).isLessThanOrEqualTo(bench.host.wallNs());
    }

    @Test
    void aLateVoterKeepsEveryBatchAndVotesOnlyAboveTheTip() {
        bench.certify(two, 6);
        assertThat(bench.propose(one, two, after(two, bid(1)))).containsExactly("vote 2.1#3");
        bench.run(500);
        assertThat(bench.host.take(LaneMessage.Fetch.class)).isEmpty();
    }

    @Test
    void votesOnlySoFarAboveTheTip() {
        Batch[] chain = Stream.iterate(one, below -> after(below, Entries.NONE))
                .limit(Lane.WINDOW + 1)
                .toArray(Batch[]::new);
        assertThat(bench.propose(chain)).hasSize(Lane.WINDOW).endsWith("vote 2.1#" + Lane.WINDOW);
    }

    @Test
    void holdsOnlySoManyOfAnOwnersEntriesWithoutACertificate() {
        Entries full = times(BatchHeader.MAX_ENTRIES, bid(1));
        int most = ShardLimits.UNCERTIFIED_PER_OWNER / full.count();
        Batch[] chain = Stream.iterate(first(full), below -> after(below, full))
                .limit(most + 2L)
                .toArray(Batch[]::new);
        assertThat(bench.propose(chain)).hasSize(most);
    }

    @Test
    void anOwnersEntriesAndEvenItsEmptyBatchesEndAtItsPartOfTheShardAndOthersGoOn() {
        Batch nearlyAll =
                batch(LANE, 1, allItsRoom() - 3 - 2 * ShardLimits.ENTRIES_PER_BATCH, Digest.ZERO, bid(1), 0, List.of());
        bench.propose(nearlyAll);
        bench.certify(nearlyAll, 5);
        bench.lanes.setShared(Map.of(2, nearlyAll.header().end()));
        assertThat(bench.propose(after(nearlyAll, times(3, bid(1))))).isEmpty();
        Batch last = after(nearlyAll, times(2, bid(1)));
        assertThat(bench.propose(last)).containsExactly("vote 2.1#2");
        assertThat(bench.propose(
                        after(last, Entries.NONE), first(new LaneId(2, 2), bid(1)), first(new LaneId(3, 1), bid(1))))
                .containsExactly("vote 3.1#1");
    }

    @Test
    void anOwnersEntriesWaitWhileItsPartLacksSharesAndOthersGoOn() {
        Batch last = after(leaveUnshared(ShardLimits.unsharedPerOwner(bench.self) - 10), times(7, bid(1)));
        assertThat(bench.propose(last)).containsExactly("vote 2.1#2");
        Batch tooMany = after(last, bid(1));
        assertThat(bench.propose(tooMany, first(new LaneId(2, 2), bid(1)), first(new LaneId(3, 1), bid(1))))
                .containsExactly("vote 3.1#1");

        bench.lanes.setShared(Map.of(2, 1_024));
        bench.lanes.onMessage(2, new LaneMessage.AskVotes(bench.auction.id(), List.of(tooMany.promise())));
        assertThat(bench.run(100)).contains("vote 2.1#3", "vote 2.2#1");
    }

    @Test
    void anEmptyBatchDoesNotWaitForShares() {
        Batch all = leaveUnshared(ShardLimits.unsharedPerOwner(bench.self));
        assertThat(bench.propose(after(all, Entries.NONE))).containsExactly("vote 2.1#2");
    }

    @Test
    void aRestartGivesAnOwnerNoNewPartToLeaveUnshared() {
        Batch all = leaveUnshared(ShardLimits.unsharedPerOwner(bench.self));
        Bench again = bench.restarted();
        again.certify(all, 5);
        assertThat(again.propose(after(all, bid(1)), first(new LaneId(3, 1), bid(1))))
                .containsExactly("vote 3.1#1");
    }

    private Batch leaveUnshared(int entries) {
        Batch top = batch(LANE, 1, entries - 1, Digest.ZERO, bid(1), 0, List.of());
        bench.propose(top);
        bench.certify(top, 5);
        return top;
    }

    @Test
    void aSmallHeapVotesForNoMoreBidsThanItCouldOpenAndThenStillForWithdrawals() {
        bench.host.heapBytes = 4 << 20;
        Batch thousand = first(times(1_000, bid(1)));
        assertThat(bench.propose(thousand, after(thousand, thousand.entries()))).containsExactly("vote 2.1#1");
        assertThat(bench.propose(after(thousand, times(1_000, Batches.withdrawal(1, 1)))))
                .containsExactly("vote 2.1#2");
    }

    private int allItsRoom() {
        return ShardLimits.entriesPerOwner(bench.self) + ShardLimits.withdrawalsPerOwner(bench.self);
    }

    @Test
    void whatAnOwnerHasInOtherAuctionsCountsAgainstItsPart() {
        bench.takenElsewhere = owner -> owner == 2 ? allItsRoom() - 1 : 0;
        assertThat(bench.propose(one, first(new LaneId(3, 1), bid(1)))).containsExactly("vote 3.1#1");
    }

    @Test
    void capsAnOwnersLanes() {
        for (int boot = 1; boot <= ShardLimits.LANES_PER_OWNER + 1; boot++) {
            assertThat(bench.propose(first(new LaneId(2, boot), one.entries())))
                    .hasSize(boot <= ShardLimits.LANES_PER_OWNER ? 1 : 0);
        }
    }
}
