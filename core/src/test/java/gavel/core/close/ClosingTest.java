package gavel.core.close;

import static gavel.core.bidding.Batches.ALL;
import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.CLOSE_MS;
import static gavel.core.bidding.Batches.CLUSTER;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.certificate;
import static gavel.core.bidding.Batches.cut;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.firstAimedAt;
import static gavel.core.bidding.Batches.ns;
import static gavel.core.bidding.Batches.tip;
import static gavel.core.bidding.Bench.PEERS;
import static gavel.core.bidding.Bench.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Bench;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMessage;
import gavel.protocol.close.Cut;
import gavel.protocol.close.CutProof;
import gavel.protocol.close.Report;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.Tip;
import gavel.wire.Digest;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClosingTest {
    private final Bench bench = new Bench();
    private final Batch one = first(bid(1));
    private final Batch two = after(one, bid(1));

    @Test
    void noVoteFollowsTheSealEvenIfTheClockGoesBackAcrossACrash() {
        bench.runUntil(CLOSE_MS);
        assertThat(bench.host.take(CloseMessage.Sealed.class)).hasSize(1);
        Bench early = bench.restarted();
        early.host.skewNs = -ns(CLOSE_MS);
        assertThat(early.propose(one)).isEmpty();
    }

    @Test
    void noVoteFollowsTheCloseWhileTheSealIsStillToCome() {
        bench.host.skewNs = ns(CLOSE_MS);
        assertThat(bench.propose(one)).isEmpty();
    }

    @Test
    void afterTheReportVotesAreStillCountedAndNothingIsAcked() {
        Batch aimed = firstAimedAt(30, bid(1));
        bench.propose(aimed);
        bench.runUntil(CLOSE_MS + TICK_MS);
        assertThat(bench.certify(aimed, 20)).isEmpty();
        assertThat(bench.hear(3, new LaneMessage.AskAcks(AUCTION, List.of(new LaneMessage.Height(LANE, 1)))))
                .isEmpty();
        assertThat(bench.lanes.tips().cutCovering(List.of()).tips())
                .extracting(Tip::batch)
                .containsExactly(aimed.id());
    }

    @Test
    void theReportWaitsForVotesOnTheirWayAndAcksTheLastBatchesInIt() {
        bench.propose(one, two);
        bench.runUntil(CLOSE_MS + 10);
        assertThat(bench.host.take(CloseMessage.Sealed.class)).isEmpty();

        assertThat(bench.certify(one, CLOSE_MS - 5)).containsExactly("ack 2.1#1 at " + (CLOSE_MS - 1));
        assertThat(lastReport().claims()).containsExactly(new Claim(LANE, 1, ns(CLOSE_MS) - 1));
        assertThat(bench.certify(two, CLOSE_MS - 4)).isEmpty();
    }

    @Test
    void aLaterBootAcksNothingWithItsReportSinceAnEarlierOneMayHaveReportedLess() {
        bench.propose(one);
        bench.runUntil(CLOSE_MS + 100);
        bench.certify(one, 5);
        bench.self.store().afterSync(() -> {});
        bench.run(1);

        Bench again = bench.restarted();
        assertThat(again.run(500)).isEmpty();
        assertThat(again.host
                        .take(CloseMessage.Sealed.class)
                        .getLast()
                        .report()
                        .claims()
                        .tips())
                .extracting(Tip::batch)
                .containsExactly(one.id());
    }

    @Test
    void aPeersAttestedCutIsSubmittedOnceAndAForgedOneNever() {
        Cut cut = cut(tip(one, 8));
        bench.closing.onProof(new CutProof(AUCTION, 0, cut, ALL.certify(CutProof.statement(AUCTION, cut()), 1)));
        assertThat(bench.cutsSubmitted).isEmpty();

        CutProof proof = new CutProof(AUCTION, 0, cut, ALL.certify(CutProof.statement(AUCTION, cut), 1));
        bench.closing.onProof(proof);
        bench.closing.onProof(proof);
        PEERS.forEach(peer -> bench.closing.onSealed(peer, report(peer)));
        assertThat(bench.cutsSubmitted).containsExactly(proof);
        assertThat(bench.host.take(CloseMessage.ProposeCut.class)).isEmpty();
    }

    @Test
    void theReportWaitsForTheSealToBeOnDisk() {
        bench.host.diskStalled = true;
        bench.runUntil(CLOSE_MS + 1_000);
        assertThat(bench.host.take(CloseMessage.Sealed.class)).isEmpty();
    }

    @Test
    void aReportHasTheTipsAndOpenClaimsAndNoUncertifiedBatch() {
        Batch aimed = firstAimedAt(30, bid(1));
        Batch tip = after(aimed, bid(1));
        bench.propose(aimed, tip, after(tip, bid(1)));
        bench.certify(aimed, 20);
        bench.certify(tip, 60);
        bench.runUntil(CLOSE_MS + TICK_MS);
        Cut report = lastReport();
        assertThat(report.tips()).extracting(Tip::batch).containsExactly(tip.id());
        assertThat(report.claims()).contains(new Claim(LANE, 1, ns(30)));
    }

    @Test
    void anEmptyDiskTakesBackItsOwnSealAndNobodyElses() {
        bench.closing.inheritSeal(report(2));
        assertThat(bench.closing.open()).isTrue();
        bench.closing.inheritSeal(report(1));
        assertThat(bench.closing.open()).isFalse();
    }

    @Test
    void aCutNeedsAQuorumOfReportsAndReachesTheHighestWithItsEarliestStamp() {
        bench.certify(two, 8);
        bench.closing.onSealed(2, report(2, tip(two, 9)));
        bench.closing.onSealed(3, report(3, tip(two, 8)));
        bench.closing.onSealed(4, report(3));
        assertThat(bench.host.take(CloseMessage.ProposeCut.class)).isEmpty();
        bench.closing.onSealed(4, report(4, tip(one, 8)));
        Cut cut = bench.host.take(CloseMessage.ProposeCut.class).getFirst().cut();
        assertThat(cut.tips()).containsExactly(tip(two, 8));

        Digest statement = CutProof.statement(AUCTION, cut);
        for (int peer : PEERS) {
            assertThat(bench.cutsSubmitted).isEmpty();
            bench.closing.onAttested(
                    peer, new CloseMessage.AttestCut(AUCTION, statement, ALL.vote(peer, statement, 0)));
        }
        assertThat(bench.cutsSubmitted).singleElement().matches(proof -> proof.verify(CLUSTER));
    }

    @Test
    void attestsOnlyACutThatCoversAQuorumOfReportsAndThatItsCertificatesBack() {
        bench.propose(one, two);
        bench.certify(one, 5);
        bench.certify(two, 8);
        PEERS.forEach(peer -> bench.closing.onSealed(peer, report(peer, peer == 3 ? tip(two, 8) : tip(one, 9))));
        for (Cut unsound : List.of(
                cut(),
                cut(tip(one, 5)),
                cut(tip(two, 9)),
                cut(tip(two, 7)),
                cut(tip(after(one, bid(2)), 8)),
                cut(tip(after(two, bid(1)), 8)))) {
            bench.proposeCut(2, unsound);
            bench.run(TICK_MS);
            assertThat(bench.host.take(CloseMessage.AttestCut.class))
                    .as("%s", unsound)
                    .isEmpty();
        }
        bench.proposeCut(2, cut(tip(two, 8)));
        bench.run(TICK_MS);
        assertThat(bench.host.take(CloseMessage.AttestCut.class)).hasSize(1);
    }

    @Test
    void aReportThatClaimsWhatItCannotShowDoesNotCount() {
        bench.closing.onSealed(2, report(2, tip(one, 5)));
        bench.closing.onSealed(3, report(3));
        bench.closing.onSealed(4, report(4));
        bench.run(200);
        assertThat(bench.host.take(CloseMessage.ProposeCut.class)).isEmpty();
        assertThat(bench.host.take(LaneMessage.AskCertificates.class)).isNotEmpty();
        bench.hear(2, new LaneMessage.Certified(AUCTION, certificate(one, 5), false));
        assertThat(bench.host.take(CloseMessage.ProposeCut.class)).isNotEmpty();
    }

    @Test
    void theLastBatchBecomesFirmWithTheCutAndTakesItsStamp() {
        bench.propose(one, two);
        bench.certify(two, 6);
        bench.run(200);
        assertThat(bench.lanes.firm().complete()).isFalse();
        bench.logCut(tip(one, 4));
        assertThat(bench.lanes.firm().complete()).isTrue();
        assertThat(bench.firmStampsMs()).containsExactly(4L);
    }

    @Test
    void aFinalStampIsTheEarliestForItsBatchOrAnyAbove() {
        Batch second = bench.makeFirm(one, 10);
        Batch third = after(second, bid(1));
        Batch fourth = bench.makeFirm(third, 50);
        assertThat(bench.firmStampsMs()).containsExactly(10L, 50L, 50L);
        bench.logCut(tip(fourth, 30));
        assertThat(bench.firmStampsMs()).containsExactly(10L, 30L, 30L, 30L);
    }

    private Cut lastReport() {
        return bench.host.take(CloseMessage.Sealed.class).getLast().report().claims();
    }

    private static Report report(int validator, Tip... tips) {
        return new Report(cut(tips), ALL.vote(validator, Report.statement(AUCTION, cut(tips)), 0));
    }
}
