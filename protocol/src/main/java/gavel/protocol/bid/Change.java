package gavel.protocol.bid;

import gavel.wire.Digest;

/**
 * What a replacement or withdrawal says of the bid that it changes. All of a bid's changes name the same original, so
 * none depends on another's arrival, and the funded one with the highest revision stands.
 *
 * @param original the slot of the bid as it was first sealed
 * @param revision higher in each change than in those sealed before it. It is 0 in entries of version 1.
 */
public record Change(Digest original, int revision) {
    public static final int MAX_REVISION = 0xFFFF;

    /** It leaves a quarter of the revisions for changes that come faster than {@link #revisionAt} rises. */
    private static final int REVISION_AT_CLOSE = 0xC000;

    private static final int STEPS_PER_E_FOLD = 6_000;
    private static final double EVEN_PACE_NS = 600e9;

    public Change {
        if (original.equals(Digest.ZERO)) {
            throw new IllegalArgumentException("a change must name a slot");
        }
        if (revision < 0 || revision > MAX_REVISION) {
            throw new IllegalArgumentException("a bid's revisions run from 0 to " + MAX_REVISION);
        }
    }

    /** The first change to the bid in this slot. */
    public static Change first(Digest original) {
        return new Change(original, 1);
    }

    /**
     * The least revision for a change that is given this long before the close. It lets a sender outrank earlier changes
     * that it has never seen. It rises every 0.1 s at the close, every 0.7 s an hour before and every 15 s a day before.
     */
    public static int revisionAt(long untilCloseNs) {
        double below = STEPS_PER_E_FOLD * Math.log1p(Math.max(0, untilCloseNs) / EVEN_PACE_NS);
        return Math.max(1, REVISION_AT_CLOSE - (int) below);
    }

    /** This change, with a higher revision if its own is below {@code least}. */
    public Change atLeast(int least) {
        return new Change(original, Math.max(revision, least));
    }

    /** The change that overrides this one and every earlier one, whichever of them arrive. */
    public Change next() {
        return new Change(original, revision + 1);
    }
}
