package gavel.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.Reachable;
import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.core.bidding.Reply;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchBody;
import gavel.wire.Digest;
import java.nio.LongBuffer;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeapSpaceTest {
    private final ManualHost host = new ManualHost();
    private final HeapSpace space = new HeapSpace(host);

    @Test
    void anEntryThatHasLeftTheHeapIsStillFoundAndGetsItsReceipt() {
        Bench bench = new Bench();
        Entries bid = Batches.bid(5);
        Batch batch = Batches.first(bid);
        bench.makeFirm(batch, 5);
        bench.host.heapBytes = 0;
        bench.self.heapSpace().apportion(0, 0, 0);
        bench.host.heapBytes = Long.MAX_VALUE;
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
    void itCountsWhatATableHasOnTheHeapAndNothingOnceItsAuctionIsForgotten() {
        SlotTable table = new SlotTable(1, 7, space.of(Batches.AUCTION));
        IntStream.range(0, 5_000).forEach(row -> table.add(new Digest(row, 1, 2, 3)));

        Set<long[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());
        arrays.addAll(Reachable.from(long[].class, table));
        Reachable.from(LongBuffer.class, table).forEach(page -> arrays.add(page.array()));
        assertThat(space.tableBytes())
                .isEqualTo(
                        Long.BYTES * arrays.stream().mapToLong(it -> it.length).sum());

        space.forget(Batches.AUCTION);
        IntStream.range(0, 5_000).forEach(row -> table.add(new Digest(row, 4, 5, 6)));
        assertThat(space.tableBytes()).isZero();
    }

    @Test
    void aTableThatHasMovedOutTakesNothing() {
        PagedRows rows = new PagedRows(4, space.of(Batches.AUCTION));
        rows.growTo(10_000);
        host.heapBytes = 0;
        rows.growTo(30_000);
        assertThat(space.tableBytes()).isZero();
    }

    @Test
    void theTablesOfEightAuctionsAndTheLedgerShareOneBudget() {
        host.heapBytes = 32 << 20;
        space.apportion(10_000, 2_000, 0);
        for (int table = 0; table < 8 * 20; table++) {
            new PagedRows(8, space.of(new Digest(table / 20, 0, 0, 0))).growTo(3_000);
        }
        assertThat(space.tableBytes()).isBetween(host.heapBytes / 4, host.heapBytes / 3);
    }

    @Test
    void rowsMoveOutWhileSomethingThatIsNotCountedFillsTheHeap() {
        host.heapBytes = 1_000 << 20;
        host.oldHeapBytes = 900 << 20;
        space.apportion(0, 0, 0);
        assertThat(space.pagesToMove()).isPositive();

        host.oldHeapBytes = 800 << 20;
        space.apportion(0, 0, 0);
        assertThat(space.pagesToMove()).isZero();
    }

    @Test
    void aBatchThatIsOnDiskLeavesAtOnceAndOneThatMayNotBeWaitsForTheSync() {
        Batch batch = Batches.first(Batches.bid(5));
        BatchBody old = new BatchBody(batch.header(), batch.entries());
        BatchBody fresh = new BatchBody(batch.header(), batch.entries());
        host.heapBytes = 2_000;
        space.keep(old, batch::entries, false);
        space.apportion(0, 0, 0);
        host.runMs(100);
        assertThat(old.bringBack()).isEmpty();

        host.heapBytes = 0;
        space.keep(fresh, batch::entries, false);
        assertThat(old.bringBack()).isPresent();
        assertThat(fresh.bringBack()).isEmpty();
        host.runMs(100);
        assertThat(fresh.bringBack()).isPresent();
    }

    @Test
    void onceIdleTablesFillTheBudgetTheCachesShrinkAndAnotherTableTakesNothing() {
        host.heapBytes = 100 << 20;
        long roomyBytes = space.cacheBytes();
        space.of(Digest.ZERO).count(40 << 20);

        SlotTable table = new SlotTable(1, 7, space.of(Batches.AUCTION));
        IntStream.range(0, 5_000).forEach(row -> table.add(new Digest(row, 1, 2, 3)));
        assertThat(space.tableBytes()).isEqualTo(40 << 20);
        assertThat(space.cacheBytes()).isLessThan(roomyBytes);
    }

    @Test
    void aTableKeepsItsRowsAsTheyMoveOut() {
        SlotTable table = new SlotTable(1, 7, space.of(Batches.AUCTION));
        for (int row = 0; row < 10_000; row++) {
            host.heapBytes = row / 3_000 % 2 == 0 ? Long.MAX_VALUE : 0;
            table.set(table.add(new Digest(row, 1, 2, 3)), 0, -row);
        }
        assertThat(IntStream.range(0, 10_000))
                .allMatch(row -> table.get(table.find(new Digest(row, 1, 2, 3)), 0) == -row);
    }
}
