package gavel.core.lane;

import gavel.core.Host;
import java.time.Duration;
import java.util.Arrays;

/** How much of this process's attention each peer has left in the current second. */
final class Allowances {
    private static final long WINDOW_NS = Duration.ofSeconds(1).toNanos();

    private final Host host;
    private final int[] spent;
    private long windowStartNs;

    Allowances(Host host, int validators) {
        this.host = host;
        this.spent = new int[validators + 1];
        this.windowStartNs = host.monotonicNs();
    }

    /** Charges for a message with this many entries, or says that it should be dropped. */
    boolean spend(int validator, int entries) {
        if (host.monotonicNs() - windowStartNs >= WINDOW_NS) {
            windowStartNs = host.monotonicNs();
            Arrays.fill(spent, 0);
        }
        if (spent[validator] >= Limits.ENTRIES_PER_SECOND) {
            return false;
        }
        spent[validator] += entries + Limits.MESSAGE_COST;
        return true;
    }

    /** For a peer that sent something which no honest one would. */
    void exhaust(int validator) {
        spent[validator] = Limits.ENTRIES_PER_SECOND;
    }
}
