package gavel.node.warm;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;

/**
 * Grows the heap to what a large day needs, and keeps it so. A heap that grows in the rush collects more often, and
 * takes its page faults inside the pauses. Flags could do this only at the start, which would delay a restart, and only
 * to a size that is wrong on either a small machine or a large one.
 */
final class HeapReserve {

    /** With its header, an array of this size fills whole regions of the collector. */
    private static final int PIECE_BYTES = (32 << 20) - 64;

    private static final String LEAST_FREE = "MinHeapFreeRatio";

private HeapReserve() {}

    /** {@code between} runs after each piece, and may throw to stop. */
static void take(long wantedBytes, Runnable between) {
        HotSpotDiagnosticMXBean flags = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        String usual = flags.getVMOption(LEAST_FREE).getValue();
// The collector is neither to add room of its own on top of the pieces, nor to give theirs back.
        flags.setVMOption(LEAST_FREE, "0");
        flags.setVMOption("MaxHeapFreeRatio", "100");
        try { fill(wantedBytes, between);
// The pieces lie above the threshold for marking, which the first real bids would set off.
System.gc();
} finally {
// A day that outgrows the reserve must get room again. It would otherwise stay above that threshold, and be marked without end.
flags.setVMOption(LEAST_FREE, usual);
} }

private static void fill(long wantedBytes, Runnable between) { Runtime jvm = Runtime.getRuntime();

        // Held softly, so that a validator which needs the room meanwhile gets it, and does not run out of memory.
        List<SoftReference<byte[]>> pieces = new ArrayList<>();
        try {
            while (pieces.size() < wantedBytes / PIECE_BYTES
                    && jvm.totalMemory() - jvm.freeMemory() + PIECE_BYTES < wantedBytes) {
                pieces.add(new SoftReference<>(new byte[PIECE_BYTES]));
                between.run();
            }
        } finally {
            Reference.reachabilityFence(pieces);
        }
    }
}
