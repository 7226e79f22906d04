package gavel.core.lane;

import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.certificate;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.votes;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Bench;
import gavel.core.host.SignatureAllowance;
import gavel.core.message.LaneMessage;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Promise;
import gavel.protocol.lane.Votes;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SignatureAllowanceTest {
    private final Bench bench = new Bench();
    private final Batch one = first(bid(1));
    private final LaneMessage.Certified certified = new LaneMessage.Certified(AUCTION, certificate(one, 5), false);
    private final LaneMessage tick = tick(List.of(votes(2, one, 5)));

    @Test
    void aFloodOfCertificatesIsCutToAFewThousandSignaturesASecondAndCostsNoVotes() {
        int signatures = 0;
        for (int step = 0; step < 800; step++) {
            for (int message = 0; message < 13; message++) {
                signatures +=
                        bench.lanes.affords(2, certified) ? certified.bundle().signatures() : 0;
            }
            assertThat(bench.lanes.affords(2, tick)).isTrue();
            bench.run(10);
        }
        assertThat(signatures).isBetween(8 * 4_000, 10 * 4_000 + 10);
        assertThat(bench.lanes.affords(3, certified)).isTrue();
    }

    @Test
    void aPeerWhoseQuestionIsForgedIsNotListenedToForASecond() {
        Promise forged = new Promise.Signed(one.id(), after(one, bid(1)).signature());
        LaneMessage ask = new LaneMessage.AskVotes(AUCTION, List.of(forged));
        bench.hear(2, ask);
        assertThat(bench.lanes.affords(2, ask)).isFalse();
        bench.run(1_000);
        assertThat(bench.lanes.affords(2, ask)).isTrue();
    }

    @Test
    void whatFollowsAForgeryIsLeftUncheckedUnlessItIsAnothersWork() {
        Votes forged = new Votes(
                votes(2, one, 5).batches(), votes(2, after(one, bid(1)), 5).vote());
        List<Votes> many = Collections.nCopies(SignatureAllowance.AT_ONCE, forged);
        bench.lanes.onMessage(2, new LaneMessage.Tick(AUCTION, 0, Optional.of(one), many, Optional.empty()));
        assertThat(bench.propose(first(new LaneId(3, 1), bid(1)))).containsExactly("vote 3.1#1");
    }

    private static LaneMessage tick(List<Votes> votes) {
        return new LaneMessage.Tick(AUCTION, 1, Optional.empty(), votes, Optional.empty());
    }
}
