package gavel.protocol.bid;

import gavel.wire.Digest;

/**
 * An entry's place on its line, where the greatest stands. That is the highest revision, then the lowest tag of a set, then a withdrawal, and then the
 * lowest slot. It depends on the entry's own bytes alone, so delaying an entry cannot change what stands.
 */
public record Precedence(long revision, long tag, boolean withdrawal, Digest slot) implements Comparable<Precedence> {
    public static final int DIGITS = 5;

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

    /** Whether the first revision and tag make a greater {@link #date} than the second. */
    public static boolean isLater(long revision, long tag, long otherRevision, long otherTag) {
        return revision != otherRevision ? revision > otherRevision : Long.compareUnsigned(tag, otherTag) < 0;
    }

    /** One of its first {@link #DIGITS} digits. Where those of two entries differ, the first difference gives their order. */
    public int digit(int place) {
        return switch (place) {
            case 0 -> (int) (revision >> Integer.SIZE);
            case 1 -> (int) revision ^ Integer.MIN_VALUE;
            case 2 -> (int) (tag >> Integer.SIZE) ^ Integer.MAX_VALUE;
            case 3 -> (int) tag ^ Integer.MAX_VALUE;
            default -> (withdrawal ? Integer.MAX_VALUE : -1) - (int) (slot.w0() >>> (Integer.SIZE + 1));
        };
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
