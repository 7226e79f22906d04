package gavel.core.lane;

import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.certificate;
import static gavel.core.bidding.Batches.first;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Bench;
import gavel.core.bidding.Reply;
import gavel.core.host.Threshold;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a process that starts on a large store leaves for later, and that no answer is wrong meanwhile. */
class LateIndexTest {
    private final Bench bench = new Bench();
    private final Entries old = bid(7);

    @Test
    void oldEntriesAreIndexedAfterTheStartAndTheLastOnesAtIt() {
        Entries recent = bid(1);
        List<Batch> lane = store(Stream.concat(emptyBatches(), Stream.of(recent)));
        Bench later = bench.restarted();
        Replica replica = new Replica(later.self, AUCTION, later.heap);

        assertThat(replica.leaves().find(recent.leaf(0))).isPresent();
        assertThat(replica.leaves().find(old.leaf(0))).isEmpty();
        assertThat(later.lanes.deposits().holdsCopy(old)).isTrue();

        later.run(200);
        assertThat(later.lanes.deposits().holdsCopy(bid(2))).isFalse();
        Reply reply = later.send(1, old);
        later.ack(lane.getFirst(), 5, 2, 3, 4);
        reply.assertReceipt(old, 5);
        assertThat(later.ownBatches()).isEmpty();
    }

    private static Stream<Entries> emptyBatches() {
        return Stream.generate(() -> Entries.NONE).limit(Threshold.BATCHES_IN_FLIGHT.standard() + 1);
    }

    /** A certified lane that begins with {@link #old}, and goes on with batches of these entries. */
    private List<Batch> store(Stream<Entries> further) {
        List<Batch> lane = new ArrayList<>(List.of(first(old)));
        further.forEach(entries -> lane.add(after(lane.getLast(), entries)));
        bench.hear(2, new LaneMessage.Certified(AUCTION, certificate(lane.getLast(), 5), false));
        for (Batch batch : lane.reversed()) {
            bench.deliver(2, batch);
            bench.run(Bench.TICK_MS);
        }
        return lane;
    }
}
