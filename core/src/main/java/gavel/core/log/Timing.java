package gavel.core.log;

import gavel.core.host.Host;
import java.time.Duration;

/** How long the log waits. None of it bears on safety. */
final class Timing {
    static final Duration TICK = Duration.ofMillis(100);

    /** Between repeats of a small message that may have been lost. */
    static final long RESEND_NS = Duration.ofMillis(300).toNanos();

    /** A leader sends a block to every peer, so 4 MB/s of block is about 650 Mbit/s among 21. */
    private static final long NS_PER_BYTE = 250;

    private Timing() {}

    /** The extra wait for a command of this size. */
    static long transferNs(long bytes) {
        return bytes * NS_PER_BYTE;
    }

    /** Says yes at most once in each period. */
    static final class Pace {
        private final Host host;
        private final long periodNs;
        private long dueNs;

        Pace(Host host, long periodNs) {
            this.host = host;
            this.periodNs = periodNs;
            this.dueNs = host.monotonicNs();
        }

        boolean due() {
            boolean due = host.monotonicNs() - dueNs >= 0;
            if (due) {
                restart();
            }
            return due;
        }

        /** Says no for at least this long. */
        void postpone(Duration time) {
            long nowNs = host.monotonicNs();
            dueNs = nowNs + Math.max(dueNs - nowNs, time.toNanos());
        }

        void restart() {
            dueNs = host.monotonicNs() + periodNs;
        }
    }
}
