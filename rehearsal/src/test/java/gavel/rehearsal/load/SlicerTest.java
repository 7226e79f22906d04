package gavel.rehearsal.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlicerTest {
    private static final int[] SHARDS = {1, 1, 2, 2, 3, 3};
    private static final long[] BIDS = {10, 10, 50, 50, 10, 10};

    @Test
    void withEnoughHostsEachStaysInOneShardAndTheBusiestShardGetsTheSpare() {
        assertThat(Slicer.hosts(SHARDS, BIDS, 4)).containsExactly(0, 0, 2, 1, 3, 3);
    }

    @Test
    void fewerHostsThanShardsGetEqualBids() {
        assertThat(Slicer.hosts(SHARDS, BIDS, 2)).containsExactly(0, 0, 1, 0, 1, 1);
    }
}
