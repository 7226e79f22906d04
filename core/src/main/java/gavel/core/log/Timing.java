package gavel.core.log;

import gavel.core.host.Host;
import gavel.core.host.Timer;
import java.time.Duration;

/** What the log needs beside its {@link Timer}s to time its waits. None of it bears on safety. */
final class Timing {

    /** A leader sends a block to every peer, so 4 MB/s of block is about 650 Mbit/s among 21. */
    private static final long NS_PER_BYTE = 250;

    private Timing() {}

    /** The extra wait for a command of this size. */
    static long transferNs(long bytes) {
        return bytes * NS_PER_BYTE;
    }

    /** Says yes at most once in each period. */
    static final class Period {
        private final Host host;
        private final long periodNs;
        private long dueNs;

        Period(Host host, long periodNs) {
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
