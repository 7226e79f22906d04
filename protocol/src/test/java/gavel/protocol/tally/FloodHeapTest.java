package gavel.protocol.tally;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.bid.PagedRows;
import gavel.protocol.table.EntryTable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The heap's budget counts the register, so what the tally takes beside it must not grow with one account's entries. */
class FloodHeapTest {
    private static final int LINES = 100_000;
    private static final int FREE_BYTES = 30 << 20;
    private static final int BALLAST_BYTES = 1 << 16;

    @Test
    void oneAccountsSweepsAndMarksOnOneLotAreJudgedInANearlyFullHeap() throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx400m",
                        "-Xmn16m",
                        "-XX:+UseSerialGC",
                        // A full collection would otherwise leave up to 19 MB of garbage, which later adds to what is
                        // free.
                        "-XX:MarkSweepDeadRatio=0",
                        "--add-modules=jdk.incubator.vector",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Day.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).endsWith("standing: " + LINES / 2);
    }

    /** Runs in a process of its own. */
    static final class Day {
        private static final List<byte[]> BALLAST = new ArrayList<>();

        /** As a validator's is. */
        private static final PagedRows.Overflow OFF_THE_HEAP = new PagedRows.Overflow() {
            @Override
            public LongBuffer allocate(int words) {
                return ByteBuffer.allocateDirect(words * Long.BYTES).asLongBuffer();
            }
        };

        private Day() {}

        public static void main(String[] args) {
            MadeUpDay day = new MadeUpDay(1, 1, new long[] {LINES}, MadeUpDay.Release.V5);
            Register register = new Register(new EntryTable(7, OFF_THE_HEAP), 1, day.auction.rules(), OFF_THE_HEAP)
                    .add(flood().batches(day.auction.id()));
            fillTheHeap();

            Standings standings = Standings.of(register, day.auction, 0);

            System.out.print("standing: "
                    + register.slots()
                            .filter(slot -> standings.standing(slot) == Standing.FUNDED)
                            .count());
        }

        /** Every other bid is ended by its mark, from another line. The sweeps are older than all. */
        private static Flood flood() {
            Flood flood = new Flood();
            for (int i = 1; i <= LINES; i++) {
                var _ = flood.withdrawal(0, i).sweeping();
                var _ = flood.bid(i, LINES + 1).marked(i);
                var _ = flood.withdrawal(LINES + i, LINES + 2).marked(2L * i);
            }
            return flood;
        }

        private static void fillTheHeap() {
            Runtime runtime = Runtime.getRuntime();
            runtime.gc();
            long free = runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory();
            for (; free > FREE_BYTES; free -= BALLAST_BYTES) {
                BALLAST.add(new byte[BALLAST_BYTES]);
            }
        }
    }
}
