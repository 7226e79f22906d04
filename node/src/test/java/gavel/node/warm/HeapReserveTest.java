package gavel.node.warm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.node.Jvm;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HeapReserveTest {
    private static final int HEAP_MB = 400;
    private static final int NEEDED_MB = 200;

    /** Needs half of the heap just when the reserve has taken more than the other half. */
    static final class BusyValidator {
        private static final int BLOCK_BYTES = 64 << 10;

        private BusyValidator() {}

        static void main() {
            Runtime jvm = Runtime.getRuntime();
            List<byte[]> held = new ArrayList<>();
            HeapReserve.take(MemoryLimits.ofThisJvm().reserveBytes(), () -> {
                if (held.isEmpty() && (jvm.totalMemory() - jvm.freeMemory()) >> 20 > HEAP_MB - NEEDED_MB + 50) {
                    while (held.size() < (NEEDED_MB << 20) / BLOCK_BYTES) {
                        held.add(new byte[BLOCK_BYTES]);
                    }
                }
            });
            System.out.println("held " + ((held.size() * BLOCK_BYTES) >> 20) + " MB");
        }
    }

    /** In a JVM of its own, because a validator's flags end the process when its memory runs out. */
    @Test
    void givesItsRoomToAValidatorThatNeedsIt() throws Exception {
        List<String> command = Jvm.validatorCommand(List.of());
        command.addAll(List.of("-Xmx" + HEAP_MB + "m", BusyValidator.class.getName()));
        Process validator =
                new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(validator.getInputStream().readAllBytes(), UTF_8);

        assertThat(output).contains("held " + NEEDED_MB + " MB");
        assertThat(validator.waitFor()).isZero();
    }
}
