package gavel.core.close;

import static gavel.core.bidding.Batches.ALL;
import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.CLOSE_MS;
import static gavel.core.bidding.Batches.CLUSTER;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.cut;
import static gavel.core.bidding.Batches.earlyCertificates;
import static gavel.core.bidding.Batches.lane;
import static gavel.core.bidding.Batches.tip;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Bench;
import gavel.core.host.Threshold;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMessage;
import gavel.protocol.close.Cut;
import gavel.protocol.close.Report;
import gavel.protocol.lane.Batch;
import gavel.protocol.opening.Endorsement;
import gavel.protocol.quorum.Boots;
import gavel.wire.Digest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reports and cuts that rest on more old certificates than one answer brings. */
class LongBackingTest {
    private static final int IN_A_MESSAGE = Threshold.CERTIFICATES_IN_A_MESSAGE.standard();

    private final Bench bench = new Bench();

    /** Each answer is forgotten before the next comes. Meanwhile the proposer repeats its cut, or adds a point every other round. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCutThatNeedsSeveralAnswersIsAttested(boolean cutChanges) {
        List<Batch> lane = lane(LANE, 3 * IN_A_MESSAGE);
        bench.runUntil(CLOSE_MS + 200);
        Bench.PEERS.forEach(peer -> bench.report(peer, cut()));
        for (int round = 0; round < 5; round++) {
            bench.proposeCut(2, earlyCut(lane.subList(cutChanges ? 5 - round / 2 : 0, lane.size())));
            answerForARound(lane);
        }
        assertThat(bench.host.take(CloseMessage.AttestCut.class)).isNotEmpty();

        bench.proposeCut(2, earlyCut(lane.subList(5, lane.size())));
        assertThat(bench.host.take(CloseMessage.AttestCut.class)).hasSize(1);
    }

    @Test
    void whatWasShownForOneCutBacksNoEarlierStampInTheNext() {
        List<Batch> lane = lane(LANE, 3);
        bench.runUntil(CLOSE_MS + 200);
        Bench.PEERS.forEach(peer -> bench.report(peer, cut()));
        bench.proposeCut(2, earlyCut(lane));
        answerForARound(lane);
        assertThat(bench.host.take(CloseMessage.AttestCut.class)).hasSize(1);

        for (int round = 0; round < 3; round++) {
            bench.proposeCut(2, cut(tip(lane.get(1), 1), tip(lane.get(2), 3)));
            answerForARound(lane);
        }
        assertThat(bench.host.take(CloseMessage.AttestCut.class)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2 3, true", "2, false", "2 2, false"})
    void aCutNeedsNoCertificatesButItsTipsForAReportThatAnHonestValidatorHasSignedFor(
            String signers, boolean isAttested) {
        List<Batch> lane = lane(LANE, 3);
        Cut points = earlyCut(lane);
        Digest statement = CloseMessage.Backed.statement(CLUSTER, 0, AUCTION, points);
        List<Endorsement> endorsements = Stream.of(signers.split(" "))
                .map(Integer::valueOf)
                .map(signer -> new Endorsement(signer, ALL.identity(signer).sign(statement)))
                .toList();
        List<CloseMessage.Backed> backed = List.of(new CloseMessage.Backed(points, endorsements));
        bench.runUntil(CLOSE_MS + 200);
        Bench.PEERS.forEach(peer -> bench.report(peer, cut()));

        bench.closing.onProposal(2, new CloseMessage.ProposeCut(AUCTION, points, backed));
        assertThat(bench.host.take(CloseMessage.AttestCut.class)).isEmpty();
        bench.hear(2, new LaneMessage.Certified(AUCTION, earlyCertificates(lane.subList(2, 3)), false));
        assertThat(bench.host.take(CloseMessage.AttestCut.class)).hasSize(isAttested ? 1 : 0);

        Cut backdated = cut(tip(lane.get(1), 1), tip(lane.get(2), 3));
        bench.closing.onProposal(2, new CloseMessage.ProposeCut(AUCTION, backdated, backed));
        bench.closing.onProposal(
                3,
                new CloseMessage.ProposeCut(
                        AUCTION, backdated, List.of(new CloseMessage.Backed(backdated, endorsements))));
        assertThat(bench.host.take(CloseMessage.AttestCut.class)).isEmpty();
    }

    @Test
    void itSignsForAReportOnlyOnceItHasFoundEveryCertificate() {
        List<Batch> lane = lane(LANE, 3);
        CloseMessage ask = new CloseMessage.AskBacks(
                AUCTION, List.of(CloseMessage.Backed.statement(CLUSTER, 0, AUCTION, earlyCut(lane))));
        bench.runUntil(CLOSE_MS + 200);
        bench.report(2, earlyCut(lane));

        for (Batch shown : lane.reversed()) {
            assertThat(bench.host.take(CloseMessage.Backs.class)).isEmpty();
            bench.lanes.onMessage(2, new LaneMessage.Certified(AUCTION, earlyCertificates(List.of(shown)), false));
            bench.closing.onMessage(3, ask);
        }
        assertThat(bench.host.take(CloseMessage.Backs.class)).hasSize(1);
    }

    /** A report is signed anew with every boot that its validator hears of, and a liar can boot as often as it likes. */
    @Test
    void aReportThatNeedsSeveralAnswersIsCoveredThoughItsBootsChange() {
        List<Batch> lane = lane(LANE, 3 * IN_A_MESSAGE);
        Cut claims = earlyCut(lane);
        bench.runUntil(CLOSE_MS + 200);
        bench.report(1, cut());
        bench.report(3, cut());
        for (int boot = 1; boot <= 5; boot++) {
            Boots boots = new Boots(List.of(0, 0, 0, boot));
            bench.closing.onSealed(2, new Report(claims, ALL.vote(2, Report.statement(AUCTION, claims), 0, boots)));
            answerForARound(lane);
            bench.backReports(2, 3);
        }

        assertThat(bench.host.take(CloseMessage.ProposeCut.class))
                .isNotEmpty()
                .allMatch(proposed -> proposed.cut().covers(claims));
    }

    /** Validator 2 answers each question with as many of the lane's certificates as go in a message. */
    private void answerForARound(List<Batch> lane) {
        bench.run(100);
        for (LaneMessage.AskCertificates ask : bench.host.take(LaneMessage.AskCertificates.class)) {
            int from = ask.batches().getFirst().number() - 1;
            List<Batch> some = lane.subList(from, Math.min(lane.size(), from + IN_A_MESSAGE));
            bench.lanes.onMessage(2, new LaneMessage.Certified(AUCTION, earlyCertificates(some), false));
        }
    }

    /** It has a point for each of their {@code Batches.earlyCertificates}. */
    private static Cut earlyCut(List<Batch> batches) {
        return new Cut(batches.stream()
                .map(batch -> tip(batch, batch.header().number()))
                .toList());
    }
}
