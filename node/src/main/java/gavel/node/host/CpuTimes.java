package gavel.node.host;

import com.sun.management.OperatingSystemMXBean;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures how many cores this process has used, and how many of those that it may run on were idle. For one thread. */
final class CpuTimes {
    private static final OperatingSystemMXBean SYSTEM =
            (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

    private static final long NS_PER_JIFFY = 10_000_000;

    /** Both are in cores. Time that the host steals is in neither. */
    record Use(double own, double idle) {}

    private record Reading(long atNs, long ownNs, long idleNs) {}

    private final Path proc;
    private final LongSupplier ownNs;
    private final Set<String> allowed = new HashSet<>();
    private Reading last = new Reading(Long.MIN_VALUE, 0, 0);

    /** {@code proc} is Linux's /proc. */
    CpuTimes(Path proc, LongSupplier ownNs) {
        this.proc = proc;
        this.ownNs = ownNs;
    }

    static long ownNs() {
        return SYSTEM.getProcessCpuTime();
    }

    /**
     * How many more cores a process that is meant to have so many could have used. Its neighbours see the same idle ones, and
     * would fill the machine if each counted on them all.
     */
    double idleFor(Use use, int cores) {
        return Math.min(use.idle() * cores / Math.max(cores, allowedCores()), cores - use.own());
    }

    /** How many cores the process may run on. It is 0 before the first measurement, and where the kernel does not say. */
    int allowedCores() {
        return allowed.size();
    }

    boolean isOlderThan(long periodNs, long nowNs) {
        return nowNs >= last.atNs + periodNs;
    }

    /** Since the last call. At the first, and where the kernel does not say, there is no end of idle cores. */
    Use measure(long nowNs) {
        Reading before = last;
        last = new Reading(nowNs, ownNs.getAsLong(), idleNs());
        double spanNs = nowNs - before.atNs;
        return before.idleNs == 0 || last.idleNs < before.idleNs
                ? new Use(0, Double.POSITIVE_INFINITY)
                : new Use((last.ownNs - before.ownNs) / spanNs, (last.idleNs - before.idleNs) / spanNs);
    }

    /** A processor's line has its times for user, nice, system, idle and waiting for a disk, and then more. */
    private long idleNs() {
        try (BufferedReader lines = Files.newBufferedReader(proc.resolve("stat"))) {
            if (allowed.isEmpty()) {
                readAllowed();
            }
            long jiffies = 0;
            for (String line; (line = lines.readLine()) != null && line.startsWith("cpu"); ) {
                if (allowed.contains(line.substring(0, line.indexOf(' ')))) {
                    String[] times = line.split(" ", -1);
                    jiffies += Long.parseLong(times[4]) + Long.parseLong(times[5]);
                }
            }
            return jiffies * NS_PER_JIFFY;
        } catch (IOException notLinux) {
            return 0;
        }
    }

    /** Only once, since the core's thread measures 25 times a second in the rush. */
    private void readAllowed() throws IOException {
        Files.readAllLines(proc.resolve("self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .flatMap(line -> Stream.of(line.split("[\\s,]+")).skip(1))
                .map(range -> range.split("-", -1))
                .flatMapToInt(ends ->
                        IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
                .forEach(number -> allowed.add("cpu" + number));
    }
}
