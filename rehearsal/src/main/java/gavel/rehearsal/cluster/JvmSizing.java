package gavel.rehearsal.cluster;
import gavel.node.watch.Warmth;
import java.util.ArrayList;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** JVM flags that let many validators share this machine. */
public final class JvmSizing {
    /** A validator compiles early for the sake of its warm-up, which a small heap skips. */
private static final String COMPILE_LATE = "-XX:CompileThresholdScaling=1";

/** For a ceremony or a handful of bids. With these, 21 validators fit in 3.5 GB. */
    public static final List<String> SMALLEST = List.of(
            "-Xmx64m", COMPILE_LATE,
            "-XX:MaxNewSize=21m",
            "-XX:-UseTransparentHugePages",
            "-XX:-UseCompactObjectHeaders",
            "-XX:ActiveProcessorCount=2",
            "-XX:-UseG1GC",
            "-XX:+UseSerialGC",
            "-XX:TrimNativeHeapInterval=2000");

    private static final long BASE_HEAP_MB = 160;
    private static final long HEAP_BYTES_PER_BID = 1_500;

    /** In a small day most bids have a batch to themselves, which takes as much room again. */
    private static final long LONE_BIDS = 50_000;

    private static final Pattern HEAP_LIMIT = Pattern.compile("-Xmx(\\d{1,12})([kKmMgG]?)");

    private JvmSizing() {}

    /** A process that is alone on its machine is left as users run it. */
    public static List<String> flags(int processes, long bidsPerProcess) {
return flags(processes, bidsPerProcess, List.of());
}

/** The same for processes that will also get {@code furtherFlags}. */
public static List<String> flags(int processes, long bidsPerProcess, List<String> furtherFlags) {
        if (processes == 1) {
            return List.of();
        }
        int cores = Runtime.getRuntime().availableProcessors();
        long heapMb = heapMb(bidsPerProcess, List.of());
List<String> flags = new ArrayList<>(List.of("-Xmx" + heapMb + "m",
                // Twice a fair share, because the processes are not all busy at the same moment.
                "-XX:ActiveProcessorCount=" + Math.min(cores, Math.max(2, Math.ceilDiv(2 * cores, processes)))));
if (heapMb(bidsPerProcess, furtherFlags) << 20 < Warmth.LEAST_HEAP_BYTES) { flags.add(COMPILE_LATE); }
return flags;
    }

    /** The heap limit of a process that also gets these flags. The JVM takes the last one that it is given. */
    static long heapMb(long bidsPerProcess, List<String> furtherFlags) {
        return furtherFlags.reversed().stream()
                .map(HEAP_LIMIT::matcher)
                .filter(Matcher::matches)
                .findFirst()
                .map(limit -> megabytes(Long.parseLong(limit.group(1)), limit.group(2)))
                .orElse(BASE_HEAP_MB + bidsMb(bidsPerProcess + Math.min(bidsPerProcess, LONE_BIDS)));
    }

    static long bidsMb(long bids) {
        return (bids * HEAP_BYTES_PER_BID) >> 20;
    }

    private static long megabytes(long count, String unit) {
        return switch (unit) {
            case "g", "G" -> count << 10;
            case "m", "M" -> count;
            case "k", "K" -> count >> 10;
            default -> count >> 20;
        };
    }
}
