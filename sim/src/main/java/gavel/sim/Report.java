package gavel.sim;

import gavel.core.host.Mark;
import gavel.sim.cast.Size;
import gavel.sim.check.Violation;
import java.util.Optional;
import java.util.SortedMap;

/**
 * How one simulated day went.
 *
 * @param marks how often honest processes took each path
 * @param fingerprint a hash of all traffic, the same whenever the seed is run on the same code
 */
public record Report(
        long seed,
        Size size,
        Counts counts,
        SortedMap<Mark, Long> marks,
        long fingerprint,
        Optional<Violation> violation) {
    /**
     * What one or more days held, which shows that the invariants had something to judge.
     *
     * @param entries bids and withdrawals that clients sent
     * @param revealed entries under logged cuts
     * @param longestRecoveryMs from the healing or the last close, whichever came later, to the last result
     */
    public record Counts(
            long days,
            long daysWithLiars,
            long daysWithCabals,
            long events,
            long faults,
            long settled,
            long cancelled,
            long entries,
            long receipts,
            long revealed,
            long longestRecoveryMs) {
        public static final Counts NONE = new Counts(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
        static final Counts UNFINISHED = new Counts(1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

        public Counts plus(Counts other) {
            return new Counts(
                    days + other.days,
                    daysWithLiars + other.daysWithLiars,
                    daysWithCabals + other.daysWithCabals,
                    events + other.events,
                    faults + other.faults,
                    settled + other.settled,
                    cancelled + other.cancelled,
                    entries + other.entries,
                    receipts + other.receipts,
                    revealed + other.revealed,
                    Math.max(longestRecoveryMs, other.longestRecoveryMs));
        }
    }

    /** One line that names the seed and, if it failed, the invariant. */
    public String verdict() {
        return "seed " + seed + " (" + size + "): "
                + violation
                        .map(broken -> broken.invariant() + ": " + broken.getMessage())
                        .orElse("passed");
    }
}
