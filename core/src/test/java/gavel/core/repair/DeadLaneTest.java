package gavel.core.repair;

import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.LANE;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.certificate;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.firstAimedAt;
import static gavel.core.bidding.Batches.ns;
import static gavel.core.bidding.Batches.recording;
import static gavel.core.bidding.Batches.slot;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.core.message.LaneMessage;
import gavel.core.receipt.Sender;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchCertificate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a lane leaves behind when its owner dies between a batch's receipts and its record. */
class DeadLaneTest {
    private static final List<LaneMessage.Height> FIRST = List.of(new LaneMessage.Height(LANE, 1));
    private static final LaneMessage ASK = new LaneMessage.AskAcks(AUCTION, FIRST);

    private final Bench bench = new Bench();
    private final Entries bid = bid(1);

    @Test
    void aBatchWithNoAimIsAckedAtTheStampOfItsLanesTip() {
        Batch one = first(bid);
        Batch two = after(one, bid(2));
        bench.propose(one, two);
        bench.certify(two, 30);
        assertThat(bench.hear(3, ASK)).isEmpty();

        bench.run(2_500);
        assertThat(bench.hear(2, ASK)).isEmpty();
        assertThat(bench.hear(3, ASK)).containsExactly("ack 2.1#1 at 30");
    }

    @Test
    void anEarlierCertificateOfTheTipIsAckedInItsTurn() {
        Batch one = firstAimedAt(10, bid);
        bench.propose(one);
        bench.certify(one, 30);
        bench.run(2_500);

        bench.hear(3, new LaneMessage.Certified(AUCTION, certificate(one, 8), false));
        assertThat(bench.hear(3, ASK)).containsExactlyInAnyOrder("ack 2.1#1 at 10", "ack 2.1#1 at 8");
    }

    @Test
    void aLookupGathersThePeersCertificatesAndHandsOnTheEarliest() {
        Batch one = firstAimedAt(10, bid);
        bench.propose(one);
        bench.certify(one, 30);
        bench.run(2_500);

        bench.lanes.receipts(List.of(slot(bid)), Duration.ZERO, new Sender(1, true), _ -> {});
        bench.run(20);
        assertThat(bench.host.take(LaneMessage.AskCertificates.class))
                .hasSameSizeAs(Bench.PEERS)
                .containsOnly(new LaneMessage.AskCertificates(AUCTION, FIRST));

        bench.hear(3, new LaneMessage.Certified(AUCTION, certificate(one, 8), false));
        bench.host.sent.clear();
        bench.run(500);
        assertThat(bench.host.take(LaneMessage.Certified.class).stream()
                        .flatMap(it -> it.bundle().certificates(Batches.CLUSTER).stream())
                        .map(BatchCertificate::stampNs))
                .isNotEmpty()
                .containsOnly(ns(8));
    }

    @Test
    void aCertificateThatDiedWithItsOwnerIsAskedForEverMoreSeldom() {
        Batch one = first(bid);
        bench.propose(one);
        bench.certify(one, 20);
        bench.propose(recording(one, 10));
        bench.self.learnBoot(2, 2);

        for (int tick = 0; tick < 100; tick++) {
            bench.hear(3, new LaneMessage.AskAcks(AUCTION, List.of()));
        }
        assertThat(bench.host.take(LaneMessage.AskCertificates.class)).hasSizeBetween(1, 7);
    }
}
