package gavel.core.repair;

import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.CLUSTER;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.recording;
import static gavel.core.bidding.Bench.PEERS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.bidding.Bench;
import gavel.core.message.LaneMessage;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.LaneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RepairTest {
    private final Bench bench = new Bench();
    private final Batch one = first(bid(1));

    @Test
    void fetchesWhatItMissedAndTakesOnlyWhatTheCertificateVouchesFor() {
        Batch two = recording(one, 5);
        bench.certify(two, 6);
        bench.run(200);
        assertThat(bench.host.take(LaneMessage.Fetch.class))
                .containsExactly(new LaneMessage.Fetch(AUCTION, two.id(), 1));
        bench.serve(3, two, first(bid(2)));
        bench.run(200);
        assertThat(bench.firmStampsMs()).isEmpty();
        bench.serve(4, one);
        bench.run(200);
        assertThat(bench.firmStampsMs()).containsExactly(5L);
        assertThat(bench.lanes.firm().firm(LANE).getFirst().batch().entries()).isEqualTo(one.entries());
    }

    /** As many gaps as peers: requests that shared their turns would each go to the same peer again and again. */
    @Test
    void eachGapIsAskedOfEveryPeerBeforeAnyIsAskedAgain() {
        PEERS.forEach(owner -> bench.certify(first(new LaneId(owner, 1), one.entries()), 1));
        bench.run(2_000);
        Map<LaneId, List<Integer>> asked = new TreeMap<>();
        for (ManualHost.Sent sent : bench.host.sent) {
            if (sent.message() instanceof LaneMessage.Fetch fetch) {
                asked.computeIfAbsent(fetch.batch().lane(), _ -> new ArrayList<>())
                        .add(sent.to().getFirst().validator());
            }
        }
        assertThat(asked.values())
                .hasSize(3)
                .allSatisfy(peers -> assertThat(peers.subList(0, 3)).containsExactlyInAnyOrderElementsOf(PEERS));
    }

    @Test
    void anOwnerWhoseVotesWereLostAsksForThem() {
        bench.submit(bid(1));
        bench.run(200);
        assertThat(bench.host.take(LaneMessage.AskVotes.class))
                .contains(new LaneMessage.AskVotes(
                        AUCTION, List.of(bench.ownBatches().getFirst().promise())));
    }

    @Test
    void itAsksAFewPeersForTheCertificateAndNobodySendsOneUnasked() {
        bench.submit(bid(1));
        bench.run(200);
        LaneId own = bench.ownBatches().getFirst().id().lane();
        assertThat(bench.host.take(LaneMessage.AskCertificates.class))
                .contains(new LaneMessage.AskCertificates(AUCTION, List.of(new LaneMessage.Height(own, 1))));

        bench.propose(one);
        bench.certify(one, 5);
        bench.hear(2, new LaneMessage.AskVotes(AUCTION, List.of(one.promise())));
        assertThat(bench.host.take(LaneMessage.Certified.class)).isEmpty();
    }

    @Test
    void votesAgainForALanesTopBatchWhenItsOwnerAsksAndForNobodyElse() {
        Batch two = after(one, bid(1));
        bench.propose(one, two);
        LaneMessage ask = new LaneMessage.AskVotes(AUCTION, List.of(one.promise(), two.promise()));
        assertThat(bench.hear(3, ask)).isEmpty();
        assertThat(bench.hear(2, ask)).containsExactly("vote 2.1#2");
    }

    @Test
    void aPeerThatLagsIsSentTheTips() {
        bench.propose(one);
        bench.certify(one, 5);
        bench.run(300);
        bench.hear(3, new LaneMessage.Have(AUCTION, List.of()));
        assertThat(bench.host.take(LaneMessage.Certified.class))
                .flatMap(message -> message.bundle().certificates(CLUSTER))
                .extracting(BatchCertificate::batch)
                .containsExactly(one.id());
    }
}
