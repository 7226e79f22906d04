package gavel.core.lane;

import static gavel.core.lane.Batches.AUCTION;
import static gavel.core.lane.Batches.after;
import static gavel.core.lane.Batches.bid;
import static gavel.core.lane.Batches.certificate;
import static gavel.core.lane.Batches.first;
import static gavel.core.lane.Batches.times;
import static gavel.core.lane.Batches.tip;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.Threshold;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a process that starts on a large store leaves for later, and that no answer is wrong meanwhile. */
class ArrearsTest {
    private final Bench bench = new Bench();
    private final Entries old = bid(7);

    @Test
    void oldEntriesAreIndexedAfterTheStartAndTheLastOnesAtIt() {
        Entries recent = bid(1);
        List<Batch> lane = store(Stream.concat(emptyBatches(), Stream.of(recent)));
        Bench later = bench.restarted();
        Replica replica = new Replica(later.self, AUCTION, later.heap);

        assertThat(replica.leaves().find(recent.leaf(0), recent)).isPresent();
        assertThat(replica.leaves().find(old.leaf(0), old)).isEmpty();
        assertThat(later.lanes.deposits().holdsCopy(old)).isTrue();

        later.run(200);
        assertThat(later.lanes.deposits().holdsCopy(bid(2))).isFalse();
        Reply reply = later.send(1, old);
        later.ack(lane.getFirst(), 5, 2, 3, 4);
        reply.assertReceipt(old, 5);
        assertThat(later.ownBatches()).isEmpty();
    }

    @Test
    void afterTheCloseTheBookWaitsForTheOpeningAndNoEntryIsCalledLateMeanwhile() {
        int batches = Threshold.FAR_BEHIND.standard() / BatchHeader.MAX_ENTRIES + 1;
        Entries filling = times(BatchHeader.MAX_ENTRIES, bid(0));
        List<Batch> lane = store(Stream.concat(Stream.generate(() -> filling).limit(batches), emptyBatches()));
        Bench later = bench.restarted();
        later.lanes.onMessage(2, vouch(lane));
        later.lanes.onMessage(3, vouch(lane));
        later.lanes.openingIsBusy(true);
        later.logCut(tip(lane.getLast(), 5));

        Reply reply = later.send(1, old);
        List<Boolean> counted = new ArrayList<>();
        later.lanes.deposits().whenCounted(counted::add);
        later.run(500);
        assertThat(later.lanes.firm().complete()).isTrue();
        assertThat(later.heldCents(0)).isZero();
        assertThat(reply.words()).isEmpty();
        assertThat(counted).isEmpty();

        later.lanes.openingIsBusy(false);
        later.run(200);
        later.ack(lane.getFirst(), 5, 2, 3, 4);
        assertThat(later.heldCents(0)).isEqualTo(7);
        assertThat(counted).containsExactly(true);
        reply.assertReceipt(old, 5);
    }

    private static Stream<Entries> emptyBatches() {
        return Stream.generate(() -> Entries.NONE).limit(Threshold.BATCHES_IN_FLIGHT.standard() + 1);
    }

    private static LaneMessage.Vouch vouch(List<Batch> lane) {
        return new LaneMessage.Vouch(AUCTION, List.of(new LaneMessage.Height(Batches.LANE, lane.size())), false);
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
