package gavel.node.host;

import java.time.Duration;

/**
 * How many jobs may run at once if a sixth of this process's cores are to stay idle. Niceness alone does not protect receipts: a
 * virtual machine that fills its cores takes time from its own network card, and a container that fills its quota is stopped. For one thread.
 */
final class SpareCores {
    /** With a quarter, results came 0.7 s later. With a twelfth, bids were missed. See journal/spare-time.md. */
    private static final double IDLE = 0.16;

    /** The kernel counts in steps of 10 ms, and a job takes about 30. */
    private static final long PERIOD_NS = Duration.ofMillis(40).toNanos();

    private final CpuTimes times;
    private final int cores;
    private double jobs;

    SpareCores(CpuTimes times, int cores) {
        this.times = times;
        this.cores = cores;
        this.jobs = cores;
    }

    /** It corrects half of the error, because jobs that are running go on for most of the next period. */
    int jobs(long nowNs) {
        if (times.isOlderThan(PERIOD_NS, nowNs)) {
            double error = times.idleFor(times.measure(nowNs), cores) - IDLE * cores;
            jobs = Math.clamp(jobs + error / 2, 0, cores);
        }
        return (int) Math.round(jobs);
    }
}
