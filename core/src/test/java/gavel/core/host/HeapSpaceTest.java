package gavel.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.core.bidding.Reply;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.lane.Batch;
import gavel.wire.Digest;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeapSpaceTest {
    @Test
    void anEntryThatHasLeftTheHeapIsStillFoundAndGetsItsReceipt() {
        Bench bench = new Bench();
        Entries bid = Batches.bid(5);
        Batch batch = Batches.first(bid);
        bench.makeFirm(batch, 5);
        bench.self.heapSpace().resize(0, 0);
        bench.run(100);
        assertThat(bench.lanes.heldBatches(0).getFirst().entries())
                .isEqualTo(bid)
                .isNotSameAs(bid);

        Reply reply = bench.submit(bid);
        bench.ack(batch, 5, 2, 3, 4);
        reply.assertReceipt(bid, 5);
        assertThat(bench.ownBatches()).isEmpty();
    }

    @Test
    void aTableKeepsItsRowsAsTheyMoveOut() {
        HeapSpace space = new HeapSpace(new ManualHost());
        SlotTable table = new SlotTable(1, 7, space);
        for (int row = 0; row < 10_000; row++) {
            space.resize(0, row / 3_000);
            table.set(table.add(new Digest(row, 1, 2, 3)), 0, -row);
        }
        assertThat(IntStream.range(0, 10_000))
                .allMatch(row -> table.get(table.find(new Digest(row, 1, 2, 3)), 0) == -row);
    }
}
