package gavel.cli.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.lane.ShardLimits;
import gavel.node.watch.Capacity;
import gavel.node.watch.Health;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReadyTest {
    private static final int QUORUM = 3;
    private static final int FULL = ShardLimits.ENTRIES_PER_SHARD;

    @Test
    void validatorsThatAreShortOfMemoryMayStillOpenAnAuction() {
        assertThat(Ready.shortfall(QUORUM, processes(Health.SHORT_OF_MEMORY, 100, 100, 100)))
                .startsWith("bids may get no receipts until an auction ends");
        assertThat(Ready.shortfall(QUORUM, processes(Health.SHORT_OF_MEMORY, 100, 100)))
                .startsWith("no auction can be opened");
    }

    @Test
    void theRoomIsWhatAQuorumsHeapsHold() {
        assertThat(Ready.lowerLimit(QUORUM, processes("ready", 100, FULL, 200, 300)))
                .endsWith("only 200.");
        assertThat(Ready.lowerLimit(QUORUM, processes("ready", 100, FULL, FULL, FULL)))
                .isEmpty();
    }

    @Test
    void aCutLinkTakesOneFromThoseToSpare() {
        assertThat(Ready.toSpare(QUORUM, hearing(4, 4, 4, 4))).isEqualTo(1);
        assertThat(Ready.toSpare(QUORUM, hearing(4, 3, 3, 4))).isZero();
        assertThat(Ready.toSpare(QUORUM, hearing(5, 4, 4, 5, 5))).isEqualTo(1);
    }

    @Test
    void aClockIsWrongIfItStraysFromTheOthersAndNotFromThisMachines() {
        assertThat(strays(5, 0, 3, -3_600_000)).containsExactly("", "", "3,600.0 s behind the others");
        assertThat(strays(5, 90_000, 90_010, 0)).containsExactly("", "", "90.0 s behind the others");
        assertThat(strays(5, 0, 0, 1000, 1000))
                .containsExactly("", "", "1.0 s ahead of the others", "1.0 s ahead of the others");
    }

    @Test
    void aSlowAnswerIsNotTakenForAWrongClock() {
        assertThat(strays(900, 0, 0, 1000)).containsOnly("");
    }

    private static List<String> strays(long doubtMs, long... aheadMs) {
        List<ClockOffset> all = LongStream.of(aheadMs)
                .mapToObj(ms -> new ClockOffset(ms, doubtMs))
                .toList();
        return all.stream().map(clock -> clock.strayFrom(all).orElse("")).toList();
    }

    private static List<Ready.Readiness> hearing(int... counts) {
        return IntStream.of(counts)
                .mapToObj(hears ->
                        new Ready.Readiness(1, "v", 0, "ready", Optional.of(hears), Optional.empty(), Optional.empty()))
                .toList();
    }

    private static List<Ready.Readiness> processes(String state, int... entries) {
        return IntStream.range(0, entries.length)
                .mapToObj(i -> new Ready.Readiness(
                        i + 1,
                        "v",
                        0,
                        state,
                        Optional.empty(),
                        Optional.empty(),
                        Optional.of(new Capacity(entries[i], 4))))
                .toList();
    }
}
