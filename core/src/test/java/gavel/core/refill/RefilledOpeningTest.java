package gavel.core.refill;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RefilledOpeningTest {
    @Test
    void aNewDiskIsReadyOnlyWithEveryRecordOfASettledAuctionsOpening() {
        SmallShard shard = SmallShard.settled();
        List<List<String>> before = keysOfTheFirst(shard);
        assertThat(before).noneMatch(List::isEmpty);

        shard.replaceFirstDisk();
        assertThat(shard.refillsWithin(Duration.ofSeconds(30))).isTrue();
        assertThat(keysOfTheFirst(shard)).isEqualTo(before);
    }

    /** Testimony is left out: it only saves a check, and is stored under whichever claim came first. */
    private static List<List<String>> keysOfTheFirst(SmallShard shard) {
        return Stream.of("combination", "blinds", "reserves", "finished")
                .map(table -> shard.keys(1, "opening." + table))
                .toList();
    }
}
