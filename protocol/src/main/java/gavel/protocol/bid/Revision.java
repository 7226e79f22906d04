package gavel.protocol.bid;

import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * When a value of a line was given, in milliseconds since 2025 began. The time must be the validators' and known to have
 * passed: by a machine's own clock, an earlier instruction could override a later one.
 */
public record Revision(long value) {
    /** A plain bid has revision 0, and the others below this were the counts of releases before 4.0.0. */
    public static final long LEAST = 1 << 16;

    /** Releases before 6.0.0 put an entry below this if they could not date it. Only their auctions take such a one. */
    public static final long FIRST_DATE = 2 * LEAST;

    public static final long MOST = (1L << 40) - 1;

    /** For an entry that is to override nothing. */
    public static final Revision EARLIEST = new Revision(FIRST_DATE);

    private static final long EPOCH_MS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

    /** However wrong a time is, this leaves more revisions than an account has entries. */
    private static final long LAST_DATE = MOST - (1 << 20);

    public Revision {
        if (value < LEAST || value > MOST) {
            throw new IllegalArgumentException("revisions run from " + LEAST + " to " + MOST + ", not " + value);
        }
    }

    public static Revision at(long validatorsTimeNs) {
        return new Revision(
                Math.clamp(TimeUnit.NANOSECONDS.toMillis(validatorsTimeNs) - EPOCH_MS, FIRST_DATE, LAST_DATE));
    }

    /** For a copy of an entry with this revision, which may be no date, as a plain bid's 0 is. */
    public static Revision copyOf(long revision) {
        return new Revision(Math.max(FIRST_DATE, revision));
    }

    /** This revision, raised if it would not override an entry with the one that was seen. */
    public Revision above(long seen) {
        return seen < value ? this : new Revision(seen + 1);
    }
}
