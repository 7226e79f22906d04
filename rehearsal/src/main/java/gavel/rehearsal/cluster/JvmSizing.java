package gavel.rehearsal.cluster;

import gavel.protocol.file.Passphrases;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** JVM flags that let many validators share this machine. */
public final class JvmSizing {
    private static final long BASE_HEAP_MB = 160;
    private static final long HEAP_BYTES_PER_BID = 1_500;

    /** In a small day most bids have a batch to themselves, which takes as much room again. */
    private static final long LONE_BIDS = 50_000;

    private static final Pattern HEAP_LIMIT = Pattern.compile("-Xmx(\\d{1,12})([kKmMgG]?)");

    private JvmSizing() {}

    /** For a ceremony or a handful of bids. With these, 21 validators fit in 3.5 GB. Opening a key with a passphrase takes 64 MB more. */
    public static List<String> smallest() {
        return List.of(
                Passphrases.given().isPresent() ? "-Xmx160m" : "-Xmx64m",
                "-XX:MaxNewSize=21m",
                "-XX:-UseTransparentHugePages",
                "-XX:-UseCompactObjectHeaders",
                "-XX:ActiveProcessorCount=2",
                "-XX:-UseG1GC",
                "-XX:+UseSerialGC",
                "-XX:TrimNativeHeapInterval=2000");
    }

    /** A process that is alone on its machine is left as users run it. */
    public static List<String> flags(int processes, long bidsPerProcess) {
        if (processes == 1) {
            return List.of();
        }
        int cores = Runtime.getRuntime().availableProcessors();
        return List.of(
                "-Xmx" + heapMb(bidsPerProcess, List.of()) + "m",
                // Twice a fair share, because the processes are not all busy at the same moment.
                "-XX:ActiveProcessorCount=" + Math.min(cores, Math.max(2, Math.ceilDiv(2 * cores, processes))));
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
