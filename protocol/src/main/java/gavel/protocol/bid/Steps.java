package gavel.protocol.bid;

import static gavel.protocol.bid.IntRows.NONE;

/** What has happened to the lines of a {@link LotHistory}. Each line's steps are a chain down from the latest. */
final class Steps {
    enum Kind {
        /** The line's own entries. */
        BID,
        WITHDRAWAL,

        /** An entry for another line has ended the bid here by its mark. */
        ENDING,

        /** It stands for all the sweeps between the step below it and its entry's date. */
        SWEEP
    }

    private static final Kind[] KINDS = Kind.values();

    private static final int KIND = 0;
    private static final int ENTRY = 1;
    private static final int BELOW = 2;
    private static final int BELOW_ITS_BID = 3;
    private static final int LAST_BREAK = 4;

    private final IntRows rows;
    private int count;

    Steps(int entries, PagedRows.Overflow overflow) {
        this.rows = new IntRows(entries, LAST_BREAK + 1, overflow);
    }

    /** @param reprices whether it is a new price for the bid below it */
    @SuppressWarnings("EnumOrdinal")
    int add(Kind kind, int entry, int below, boolean reprices, Scope ofCause) {
        rows.set(count, KIND, kind.ordinal());
        rows.set(count, ENTRY, entry);
        rows.set(count, BELOW, below);
        rows.set(count, BELOW_ITS_BID, reprices ? belowItsBid(below) : below);
        rows.set(count, LAST_BREAK, reprices || ofCause instanceof Scope.Conditional ? lastBreak(below) : count);
        return count++;
    }

    boolean is(int step, Kind kind) {
        return step != NONE && KINDS[rows.get(step, KIND)] == kind;
    }

    int entry(int step) {
        return rows.get(step, ENTRY);
    }

    /** See {@link IntRows#column}. */
    int[] entries(int[] steps) {
        return rows.column(steps, ENTRY);
    }

    int below(int step) {
        return rows.get(step, BELOW);
    }

    /** The nearest step below that is no price of the same bid. */
    int belowItsBid(int step) {
        return rows.get(step, BELOW_ITS_BID);
    }

    /** The nearest step, from this one down, that is unconditional and more than a new price. */
    int lastBreak(int step) {
        return step == NONE ? NONE : rows.get(step, LAST_BREAK);
    }
}
