package gavel.node.warm;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryLimitsTest {
    @Test
    void aContainerOfOneGibibyteHasNoRoomForThePracticeThoughItsHeapHas() {
        assertThat(new MemoryLimits(768L << 20, 1024L << 20).holdThePractice()).isFalse();
        assertThat(new MemoryLimits(768L << 20, 4096L << 20).holdThePractice()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1536, 2048, 1248", "3072, 4096, 2400", "1000, 65536, 900"})
    void theReserveLeavesRoomForWhatIsOutsideTheHeap(long heapMib, long machineMib, long reserveMib) {
        assertThat(new MemoryLimits(heapMib << 20, machineMib << 20).reserveBytes() >> 20)
                .isEqualTo(reserveMib);
    }
}
