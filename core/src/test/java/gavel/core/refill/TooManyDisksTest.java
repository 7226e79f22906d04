package gavel.core.refill;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TooManyDisksTest {
    @Test
    @ExpectedToFail(
            value =
                    "a shard stops for good if so many disks are emptied at once that a receipt may have been on them alone",
            withExceptions = AssertionError.class)
    void aShardGoesOnFromItsLastWholeDisks() {
        SmallShard shard = SmallShard.open();
        IntStream.rangeClosed(1, 4).forEach(shard::replaceDisk);
        assertThat(shard.refillsWithin(Duration.ofSeconds(30))).isTrue();
    }
}
