package gavel.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.bidding.Batches;
import gavel.core.lane.ShardLimits;
import gavel.protocol.bid.PagedRows;
import gavel.wire.Digest;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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
    void noWriteIsLostWhileAnotherThreadMovesThePages() {
        int count = 4_096;
        for (int round = 0; round < 200; round++) {
            PagedRows rows = new PagedRows(WORDS_PER_ENTRY, PagedRows.Overflow.NONE);
            rows.growTo(count - 1);
            CompletableFuture<Integer> moving = CompletableFuture.supplyAsync(() -> rows.moveOut(count));
            long passes = 0;
            for (; !moving.isDone(); passes++) {
                IntStream.range(0, count).forEach(row -> rows.set(row, 0, rows.get(row, 0) + 1));
            }

            assertThat(moving.join()).isPositive();
            assertThat(IntStream.range(0, count)
                            .mapToLong(row -> rows.get(row, 0))
                            .distinct())
                    .containsExactly(passes);
        }
    }
}
