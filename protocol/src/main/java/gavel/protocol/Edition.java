package gavel.protocol;

import java.util.Optional;

/**
 * A set of rules for the ledger and the tally, named for the release that brought it. A ledger starts with its roster's
 * edition, and moves to a later one at a block of its log. An auction keeps the one under which it was listed.
 */
public enum Edition {
    /** Also that of everything before 4.0.0. */
    V4,
    /** A mark names a bid, and ends it on any line. */
    V5,
    /** Every entry has a line and a date, and none has a condition. A mark is only a label. */
    V6,
    /** A set's member can sweep its lot, and the rules for the exchange's orders differ. */
    V7;

    public static final Edition NEWEST = V7;

    /** Reads a field that {@link #field} made. */
    public static Edition of(Optional<Edition> field) {
        return field.orElse(V4);
    }

    /** What a record holds. The first edition is left out, so that what 4.0.0 made keeps its encoding. */
    public Optional<Edition> field() {
        return Optional.of(this).filter(edition -> edition != V4);
    }

    public int number() {
        return ordinal() + 4;
    }

    /** Whether it is that one or a later one. */
    public boolean has(Edition other) {
        return compareTo(other) >= 0;
    }
}
