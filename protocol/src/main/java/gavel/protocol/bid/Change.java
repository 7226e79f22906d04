package gavel.protocol.bid;

import gavel.wire.Digest;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * What a replacement or withdrawal says of the bid that it changes. All of a bid's changes name the same original, so
 * none depends on another's arrival, and the funded one with the highest revision stands.
 *
 * <p>A revision is a count up to {@link #MAX_COUNTED}, and above that a date: the milliseconds since 2025 began. Counts order
 * one sender's changes, and dates those of senders that do not know of each other. It is 0 in entries of version 1.
 *
 * @param original the slot of the bid as it was first sealed
 * @param revision higher in each change than in those sealed before it
 */
public record Change(Digest original, long revision) {
    public static final int MAX_COUNTED = 0xFFFF;
    public static final long MAX_REVISION = (1L << 40) - 1;

    private static final long EPOCH_MS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

    /** However wrong a clock is, this leaves more revisions than an account has entries. */
    private static final long LAST_DATE = MAX_REVISION - (1 << 20);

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

    /** The least revision for a change that is given at this time. */
    public static long revisionAt(long timeNs) {
        return Math.clamp(TimeUnit.NANOSECONDS.toMillis(timeNs) - EPOCH_MS, MAX_COUNTED + 1, LAST_DATE);
    }

    public static boolean isDate(long revision) {
        return revision > MAX_COUNTED;
    }

    /** This change as given at that time, so that it also overrides earlier ones that its sender has never seen. */
    public Change at(long timeNs) {
        return new Change(original, Math.max(revision, revisionAt(timeNs)));
    }

    /** The change that overrides this one and every earlier one, whichever of them arrive. */
    public Change next() {
        if (revision == MAX_COUNTED) {
            throw new IllegalArgumentException("a bid's counted revisions end at " + MAX_COUNTED);
        }
        return new Change(original, revision + 1);
    }
}
