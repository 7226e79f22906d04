package gavel.core.lane;

import static gavel.core.lane.Bench.ALL;
import static gavel.core.lane.Bench.AUCTION;
import static gavel.core.lane.Bench.CLOSE_NS;
import static gavel.core.lane.Bench.CLUSTER;
import static gavel.core.lane.Bench.LANE;
import static gavel.core.lane.Bench.after;
import static gavel.core.lane.Bench.bid;
import static gavel.core.lane.Bench.certify;
import static gavel.core.lane.Bench.first;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.close.Cut;
import gavel.protocol.close.CutProof;
import gavel.protocol.close.Report;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.CertifiedHeader;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClosingTest {
    private final Bench bench = new Bench(new ManualHost());
    private final Batch one = first(bid(1));

    private static LaneMessage.Sealed sealed(int validator, CertifiedHeader... tips) {
        Cut claims = Cut.of(CLUSTER, List.of(tips));
        return new LaneMessage.Sealed(
                AUCTION, new Report(claims, ALL.vote(validator, Report.statement(AUCTION, claims), 0)), List.of(tips));
    }

    @Test
    void noVoteFollowsTheSealEvenIfTheClockGoesBackAcrossACrash() {
        bench.host.runMs(10_000);
        assertThat(bench.host.take(LaneMessage.Sealed.class)).hasSize(1);
        ManualHost early = bench.host.afterCrash();
        early.skewNs = -CLOSE_NS;
        assertThat(new Bench(early).propose(one)).isEmpty();
    }

    @Test
    void noVoteFollowsTheCloseWhileTheSealIsStillToCome() {
        bench.host.skewNs = CLOSE_NS;
        assertThat(bench.propose(one)).isEmpty();
    }

    @Test
    void theReportWaitsForTheSealToBeOnDisk() {
        bench.host.diskStalled = true;
        bench.host.runMs(11_000);
        assertThat(bench.host.take(LaneMessage.Sealed.class)).isEmpty();
    }

    @Test
    void anEmptyDiskTakesBackItsOwnSealAndNobodyElses() {
        bench.closing.inheritSeal(sealed(2).report());
        assertThat(bench.closing.open()).isTrue();
        bench.closing.inheritSeal(sealed(1).report());
        assertThat(bench.closing.open()).isFalse();
    }

    @Test
    void aCutNeedsAQuorumOfReportsAndReachesTheHighestWithItsEarliestStamp() {
        Batch two = after(certify(one, 5), bid(1));
        bench.closing.onSealed(2, sealed(2, certify(two, 9)));
        bench.closing.onSealed(3, sealed(3, certify(two, 8)));
        bench.closing.onSealed(4, sealed(3));
        assertThat(bench.proposed).isEmpty();
        bench.closing.onSealed(4, sealed(4, certify(one, 5)));
        CutProof proof = bench.proposed.getFirst();
        assertThat(proof.verify(CLUSTER)).isTrue();
        assertThat(proof.cut(CLUSTER).tips()).containsExactly(certify(two, 8).tip(CLUSTER));

        assertThat(new CutProof(AUCTION, 0, proof.tips(), proof.reports().subList(0, 2)).verify(CLUSTER))
                .isFalse();
        for (List<CertifiedHeader> tooShort :
                List.of(List.<CertifiedHeader>of(), List.of(certify(one, 5)), List.of(certify(two, 9)))) {
            assertThat(new CutProof(AUCTION, 0, tooShort, proof.reports()).verify(CLUSTER))
                    .isFalse();
        }
    }

    @Test
    void aReportThatClaimsWhatItCannotShowDoesNotCount() {
        bench.closing.onSealed(
                2, new LaneMessage.Sealed(AUCTION, sealed(2, certify(one, 5)).report(), List.of()));
        bench.closing.onSealed(3, sealed(3));
        bench.closing.onSealed(4, sealed(4));
        assertThat(bench.proposed).isEmpty();
    }

    @Test
    void theLastBatchBecomesFirmWithTheCutAndTakesItsStamp() {
        Batch two = after(certify(one, 5), Entries.NONE);
        List.of(one, two).forEach(bench::propose);
        bench.lanes.absorb(2, List.of(certify(two, 6)));
        bench.host.runMs(200);
        assertThat(bench.lanes.firm().complete()).isFalse();
        bench.lanes.cut(Cut.of(CLUSTER, List.of(certify(one, 4))));
        assertThat(bench.lanes.firm().complete()).isTrue();
        assertThat(bench.lanes.firm().firm(LANE))
                .extracting(checked -> checked.batch().stampNs())
                .containsExactly(4L);
    }
}
