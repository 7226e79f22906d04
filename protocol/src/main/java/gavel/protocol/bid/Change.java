package gavel.protocol.bid;

import gavel.wire.Digest;

/**
 * What a replacement or withdrawal says of a plain bid. It names the bid's slot, and so is on that bid's line. It can be
 * sealed only once {@link #at} has dated it. {@link Sealer.Value} can do all that this does, on any line.
 *
 * @param original the slot of the bid as it was first sealed
 */
public record Change(Digest original, long revision) {
    public Change {
        if (original.equals(Digest.ZERO)) {
            throw new IllegalArgumentException("a change must name a slot");
        }
    }

    /** The first change to the bid in this slot, with no date yet. */
    public static Change first(Digest original) {
        return new Change(original, 0);
    }

    /** This change as given at that time. See {@link Revision} for which time that must be. */
    public Change at(long validatorsTimeNs) {
        return new Change(
                original, Math.max(revision, Revision.at(validatorsTimeNs).value()));
    }

    /** The change that overrides this one. */
    public Change next() {
        return new Change(original, dated().value() + 1);
    }

    Line line() {
        return Line.startOf(original);
    }

    Revision dated() {
        if (revision < Revision.LEAST) {
            throw new IllegalArgumentException(
                    "validators take no change without a date: call at(...) with their time");
        }
        return new Revision(revision);
    }
}
