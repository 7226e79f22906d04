package gavel.rehearsal.sim;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.rehearsal.sim.cast.Size;
import org.junit.jupiter.api.Test;

class ShardCostsTest {
    private static final int LOTS = 200;

    @Test
    void fourTimesTheShardsDoNotDoubleAnyProcesssBytes() {
        long few = new ShardCosts(new Size(4, 3, 7), LOTS).most().bytes();
        long many = new ShardCosts(new Size(4, 3, 28), LOTS).most().bytes();
        assertThat(many).isLessThan(2 * few);
    }
}
