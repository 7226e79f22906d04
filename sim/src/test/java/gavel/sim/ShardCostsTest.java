package gavel.sim;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.sim.cast.Size;
import org.junit.jupiter.api.Test;

class ShardCostsTest {
    private static final int LOTS = 100;

    @Test
    void fourTimesTheShardsDoNotDoubleAnyProcesssBytes() {
        long few = new ShardCosts(new Size(2, 2, 7), LOTS).most().bytes();
        long many = new ShardCosts(new Size(2, 2, 28), LOTS).most().bytes();
        assertThat(many).isLessThan(2 * few);
    }
}
