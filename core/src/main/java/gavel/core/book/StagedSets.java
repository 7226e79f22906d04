package gavel.core.book;

import static gavel.protocol.table.EntryTable.NONE;

import gavel.protocol.bid.PagedRows;
import java.util.stream.IntStream;

/**
 * The members of the {@link Book}'s sets, which wait here for their commits. A set is taken as whole once it has as many
 * members as a commit names. Only its own key can make that untrue, and the tally then judges the funds all the same.
 */
final class StagedSets {
    // A set's columns. Its waiting members are a chain back from the latest. Rows are stored plus one.
    private static final int LATEST = 0;
    private static final int ARRIVED = 1;
    private static final int COMMITTED = 2;
    private static final int CENTS = 3;
    private static final int UNCOUNTED_BIDS = 4;
    private static final int SWEEP = 5;

    private final PagedRows sets;

    /** By a member's row, two to a column: the one that came before it. */
    private final PagedRows previous;

    StagedSets(PagedRows.Overflow overflow) {
        this.sets = new PagedRows(SWEEP + 1, overflow);
        this.previous = new PagedRows(1, overflow);
    }

    /** The deposits of its members so far. This and the next three also take {@code NONE}. */
    long cents(int set) {
        return sets.getOrZero(set, CENTS);
    }

    int arrived(int set) {
        return (int) sets.getOrZero(set, ARRIVED);
    }

    /** The bids among its members that have yet to count against the allowance. */
    int uncountedBids(int set) {
        return (int) sets.getOrZero(set, UNCOUNTED_BIDS);
    }

    boolean isCommitted(int set) {
        return sets.getOrZero(set, COMMITTED) > 0;
    }

    int takeUncountedBids(int set) {
        int bids = uncountedBids(set);
        set(set, UNCOUNTED_BIDS, 0);
        return bids;
    }

    void add(int set, int member) {
        previous.setNumber(member / 2, member % 2, latest(set));
        set(set, LATEST, member + 1L);
        set(set, ARRIVED, arrived(set) + 1L);
    }

    void addBid(int set, long cents) {
        set(set, UNCOUNTED_BIDS, uncountedBids(set) + 1L);
        set(set, CENTS, Math.min(cents(set) + cents, DepositCounter.MAX_HELD_CENTS));
    }

    /** Takes a commit that is sure to be in the cut. */
    void commit(int set, int size) {
        set(set, COMMITTED, Math.max(sets.getOrZero(set, COMMITTED), size));
    }

    /** The row of such a commit that sweeps, or {@code NONE}. */
    int sweep(int set) {
        return (int) sets.getOrZero(set, SWEEP) - 1;
    }

    void setSweep(int set, int commit) {
        set(set, SWEEP, commit + 1L);
    }

    boolean isWhole(int set) {
        return isCommitted(set) && arrived(set) >= sets.get(set, COMMITTED);
    }

    /** The members that still wait, which it then forgets. */
    IntStream takeWaiting(int set) {
        IntStream waiting = waiting(set);
        set(set, LATEST, 0);
        return waiting;
    }

    /** The latest comes first. */
    IntStream waiting(int set) {
        return IntStream.iterate(latest(set), row -> row != NONE, row -> previous.number(row / 2, row % 2));
    }

    private int latest(int set) {
        return (int) sets.getOrZero(set, LATEST) - 1;
    }

    private void set(int set, int column, long value) {
        sets.growTo(set);
        sets.set(set, column, value);
    }
}
