package gavel.node.host;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;

/**
 * How many jobs may run at once if a sixth of the machine is to stay idle. Niceness alone does not protect receipts: a
 * virtual machine that fills its cores takes time from its own network card. For one thread.
 */
final class SpareCores {
    /** With a quarter, results came 0.7 s later. With a twelfth, bids were missed. See journal/spare-time.md. */
    private static final double IDLE = 0.16;

    /** The kernel counts in steps of 10 ms, and a job takes about 30. */
    private static final long PERIOD_NS = Duration.ofMillis(40).toNanos();

    private final Path stat;
    private final int cores;
    private double jobs;
    private long readNs = Long.MIN_VALUE;
    private long idleBefore;
    private long allBefore;

    /** {@code stat} is Linux's /proc/stat. Without it nothing is held back. */
    SpareCores(Path stat, int cores) {
        this.stat = stat;
        this.cores = cores;
        this.jobs = cores;
    }

    int jobs(long nowNs) {
        if (nowNs >= readNs + PERIOD_NS) {
            readNs = nowNs;
            try (BufferedReader lines = Files.newBufferedReader(stat)) {
                adjust(lines.readLine());
            } catch (IOException notLinux) {
                jobs = cores;
            }
        }
        return (int) Math.round(jobs);
    }

    /** It corrects half of the error, because jobs that are running go on for most of the next period. */
    private void adjust(String line) {
        // User, nice, system, idle, waiting for a disk, interrupts, soft interrupts, and stolen by the host.
        long[] times =
                Arrays.stream(line.split(" +"), 1, 9).mapToLong(Long::parseLong).toArray();
        long idle = times[3] + times[4];
        long all = Arrays.stream(times).sum();
        if (all > allBefore) {
            double error = (double) (idle - idleBefore) / (all - allBefore) - IDLE;
            jobs = Math.clamp(jobs + error * cores / 2, 0, cores);
        }
        idleBefore = idle;
        allBefore = all;
    }
}
