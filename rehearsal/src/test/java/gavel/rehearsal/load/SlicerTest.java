package gavel.rehearsal.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class SlicerTest {
    private static final int[] SHARDS = {1, 1, 2, 2, 3, 3};
    private static final long[] BIDS = {10, 10, 50, 50, 10, 10};

    @Test
    void withEnoughHostsEachStaysInOneShardAndTheBusiestShardGetsTheSpare() {
        assertThat(Slicer.hosts(SHARDS, BIDS, 4)).containsExactly(0, 0, 2, 1, 3, 3);
    }

    @Test
    void accountsThatStartProcessesHaveASixthOfTheHostsToThemselves() {
        long[] weights = new long[104];
        Arrays.fill(weights, 10);
        BitSet launching = new BitSet();
        launching.set(50, 54);
        int[] hosts = Slicer.hosts(new int[weights.length], weights, launching, 12);

        assertThat(launching.stream().map(account -> hosts[account])).containsExactly(11, 10, 11, 10);
        for (int host = 0; host < 12; host++) {
            int one = host;
            assertThat(Arrays.stream(hosts).filter(it -> it == one)).hasSize(host < 10 ? 10 : 2);
        }
        assertThat(Slicer.hosts(SHARDS, BIDS, BitSet.valueOf(new long[] {1}), 4))
                .as("with too few hosts")
                .containsExactly(Slicer.hosts(SHARDS, BIDS, 4));
    }

    @Test
    void fewerHostsThanShardsGetEqualBids() {
        assertThat(Slicer.hosts(SHARDS, BIDS, 2)).containsExactly(0, 0, 1, 0, 1, 1);
    }
}
