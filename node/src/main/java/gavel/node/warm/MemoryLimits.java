package gavel.node.warm;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import gavel.node.watch.Warmth;
import java.lang.management.ManagementFactory;

/**
 * How much memory the warm-up may take.
 *
 * @param machineBytes the machine's memory, or the container's
 */
record MemoryLimits(long heapBytes, long machineBytes) {
    private static final long LARGEST_RESERVE_BYTES = 2_400L << 20;

    /** Compiled code, the compiler's own work, sockets and the practice's stores were seen to take 650 MiB. */
    private static final long BESIDE_THE_HEAP_BYTES = 800L << 20;

    static MemoryLimits ofThisJvm() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        HotSpotDiagnosticMXBean flags = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        // A heap limit that the JVM chose is a part of the memory that it found, or was told of by a flag.
        if (flags.getVMOption("MaxHeapSize").getOrigin() == VMOption.Origin.ERGONOMIC) {
            double percent =
                    Double.parseDouble(flags.getVMOption("MaxRAMPercentage").getValue());
            return new MemoryLimits(heapBytes, Math.round(heapBytes / percent * 100));
        }
        return new MemoryLimits(
                heapBytes,
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
    }

    boolean holdThePractice() {
        return heapBytes >= Warmth.LEAST_HEAP_BYTES && machineBytes >= Warmth.LEAST_MACHINE_BYTES;
    }

    /** How far the {@link HeapReserve} grows the heap. */
    long reserveBytes() {
        return Math.min(LARGEST_RESERVE_BYTES, Math.min(heapBytes / 10 * 9, machineBytes - BESIDE_THE_HEAP_BYTES));
    }
}
