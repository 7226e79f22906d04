package gavel.protocol.bid;

import gavel.wire.Digest;

/**
 * An entry's place on its line, where the greatest stands. That is the highest revision, then the lowest tag of a set, then a withdrawal, and then the
 * lowest slot. It depends on the entry's own bytes alone, so delaying an entry cannot change what stands.
 */
public record Precedence(long revision, long tag, boolean withdrawal, Digest slot) implements Comparable<Precedence> {
    /** Of an entry in no set. */
    public Precedence(long revision, boolean withdrawal, Digest slot) {
        this(revision, Entries.NO_TAG, withdrawal, slot);
    }

    public boolean overrides(Precedence other) {
        return compareTo(other) > 0;
    }

    /** What all entries of a set have in common. A {@link Scope#SWEEP sweep} ends the bids with a lower date. */
    public Precedence date() {
        return new Precedence(revision, tag, false, Digest.ZERO);
    }

    @Override
    public int compareTo(Precedence other) {
        if (revision != other.revision) {
            return Long.compare(revision, other.revision);
        }
        if (tag != other.tag) {
            return Long.compareUnsigned(other.tag, tag);
        }
        return withdrawal != other.withdrawal
                ? Boolean.compare(withdrawal, other.withdrawal)
                : other.slot.compareTo(slot);
    }
}
