package gavel.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.bidding.Batches;
import gavel.core.lane.ShardLimits;
import gavel.protocol.bid.PagedRows;
import gavel.wire.Digest;
import org.junit.jupiter.api.Test;

/** A full heap refuses bids, so it must not be full while the lanes have room. */
class IdleTablesTest {
    /** 400 bytes, which is about what all the tables take for an entry. */
    private static final int WORDS_PER_ENTRY = 50;

    @Test
    void theRowsOfAnIdleAuctionMakeWayForTheBatchesOfAnother() {
        ManualHost host = new ManualHost();
        host.heapBytes = 100 << 20;
        HeapSpace space = new HeapSpace(host);
        int limit = ShardLimits.entriesIn(host.heapBytes);
        PagedRows idle = new PagedRows(WORDS_PER_ENTRY, space.of(Digest.ZERO));
        idle.growTo(limit / 2);
        idle.set(7, 3, 42);

        for (int weight = 0; weight < limit / 3; weight += ShardLimits.ENTRIES_PER_BATCH) {
            space.of(Batches.AUCTION).count(ShardLimits.HEAP_BYTES_PER_BATCH);
            space.apportion(0, 0, 0);
        }
        host.runMs(1_000);

        assertThat(space.isFull()).as("with a sixth of the lanes free").isFalse();
        assertThat(idle.get(7, 3)).isEqualTo(42);
    }

    @Test
    void aTableThatAnotherThreadMayBeWritingKeepsItsPagesUntilItIsAtRest() {
        ManualHost host = new ManualHost();
        HeapSpace space = new HeapSpace(host);
        boolean[] isAtRest = {false};
        PagedRows rows = new PagedRows(WORDS_PER_ENTRY, space.of(Digest.ZERO, () -> isAtRest[0]));
        rows.growTo(4_095);
        rows.set(7, 3, 42);
        long bytes = space.tableBytes();
        host.heapBytes = 0;

        space.apportion(0, 0, 0);
        assertThat(space.tableBytes()).isEqualTo(bytes).isPositive();

        isAtRest[0] = true;
        space.apportion(0, 0, 0);
        assertThat(space.tableBytes()).isZero();
        assertThat(rows.get(7, 3)).isEqualTo(42);
    }
}
