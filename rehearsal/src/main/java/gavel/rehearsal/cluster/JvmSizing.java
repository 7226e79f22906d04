package gavel.rehearsal.cluster;

import java.util.List;

/** JVM flags that let many validators share this machine. */
public final class JvmSizing {
    /** For a ceremony or a handful of bids. With these, 21 validators fit in 3.5 GB. */
    public static final List<String> SMALLEST = List.of(
            "-Xmx64m",
            "-XX:MaxNewSize=21m",
            "-XX:-UseTransparentHugePages",
            "-XX:-UseCompactObjectHeaders",
            "-XX:ActiveProcessorCount=2",
            "-XX:-UseG1GC",
            "-XX:+UseSerialGC",
            "-XX:TrimNativeHeapInterval=2000");

    private static final long BASE_HEAP_MB = 160;
    private static final long HEAP_BYTES_PER_BID = 1_500;

    private JvmSizing() {}

    /** A process that is alone on its machine is left as users run it. */
    public static List<String> flags(int processes, long bidsPerProcess) {
        if (processes == 1) {
            return List.of();
        }
        int cores = Runtime.getRuntime().availableProcessors();
        return List.of(
                "-Xmx" + (BASE_HEAP_MB + ((bidsPerProcess * HEAP_BYTES_PER_BID) >> 20)) + "m",
                // Twice a fair share, because the processes are not all busy at the same moment.
                "-XX:ActiveProcessorCount=" + Math.min(cores, Math.max(2, Math.ceilDiv(2 * cores, processes))));
    }
}
