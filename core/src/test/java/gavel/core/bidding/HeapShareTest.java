package gavel.core.bidding;

import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.stamp;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.HeapSpace;
import gavel.core.lane.ShardLimits;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.Stamp;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** What takes memory beside the entries is counted too. */
class HeapShareTest {
    @Test
    void aHeaderThatIsFullOfRecordsTakesTheRoomOfTwo() {
        assertThat(takenWith(BatchHeader.MAX_RECORDS)).isEqualTo(takenWith(1) + ShardLimits.ENTRIES_PER_BATCH);
    }

    @Test
    void aSmallHeapMakesFewerChunksReady() {
        assertThat(ShardLimits.preparedChunksIn(HeapSpace.workingBytes(2_800L << 20)))
                .isEqualTo(128);
        assertThat(ShardLimits.preparedChunksIn(HeapSpace.workingBytes(100L << 20)))
                .isEqualTo(32);
    }

    private static int takenWith(int records) {
        Bench bench = new Bench();
        Batch one = first(bid(1));
        Batch two = after(
                one, Entries.NONE, Collections.nCopies(records, stamp(one, 5)).toArray(Stamp[]::new));
        bench.propose(one, two);
        bench.certify(two, 5);
        return bench.lanes.taken(one.header().lane().owner());
    }
}
