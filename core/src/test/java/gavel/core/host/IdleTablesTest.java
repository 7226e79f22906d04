package gavel.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.bidding.Batches;
import gavel.core.lane.ShardLimits;
import gavel.protocol.bid.PagedRows;
import gavel.wire.Digest;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A full heap refuses bids, so it must not be full while the lanes have room. */
class IdleTablesTest {
    /** 400 bytes, which is about what all the tables take for an entry. */
    private static final int WORDS_PER_ENTRY = 50;

    @Test
    @ExpectedToFail(value = "rows leave the heap only as their own table grows", withExceptions = AssertionError.class)
    void theRowsOfAnIdleAuctionMakeWayForTheBatchesOfAnother() {
        ManualHost host = new ManualHost();
        host.heapBytes = 100 << 20;
        HeapSpace space = new HeapSpace(host);
        int limit = ShardLimits.entriesIn(host.heapBytes);
        new PagedRows(WORDS_PER_ENTRY, space.of(Digest.ZERO)).growTo(limit / 2);

        for (int weight = 0; weight < limit / 3; weight += ShardLimits.ENTRIES_PER_BATCH) {
            space.of(Batches.AUCTION).count(ShardLimits.HEAP_BYTES_PER_BATCH);
            space.apportion(0, 0, 0);
        }
        host.runMs(1_000);

        assertThat(space.isFull()).as("with a sixth of the lanes free").isFalse();
    }
}
