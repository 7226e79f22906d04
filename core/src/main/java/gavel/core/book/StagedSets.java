package gavel.core.book;

import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.SlotTable;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The members of the {@link Book}'s sets, which wait here for their commits. A set is taken as whole once it has as many
 * members as a commit names. Only its own key can make that untrue, and the tally then judges the funds all the same.
 */
final class StagedSets {
    /**
     * @param slot its number, as are {@code line}, {@code set} and {@code mark}
     * @param deposit as the book has it for a line's top
     */
    record Member(int set, int line, int slot, long deposit, int mark) {}

    // A set's columns. Its waiting members are a chain back from the latest, by their numbers plus one.
    private static final int LATEST = 0;
    private static final int ARRIVED = 1;
    private static final int COMMITTED = 2;
    private static final int CENTS = 3;
    private static final int UNCOUNTED_BIDS = 4;

    // A member's columns.
    private static final int SET_AND_PREVIOUS = 0;
    private static final int LINE_AND_SLOT = 1;
    private static final int DEPOSIT = 2;
    private static final int MARK_AND_HELD_MARK = 3;

    private final SlotTable sets;
    private final PagedRows members;
    private final BitSet holdsABid = new BitSet();
    private int count;

    StagedSets(long salt, PagedRows.Overflow overflow) {
        this.sets = new SlotTable(UNCOUNTED_BIDS + 1, salt, overflow);
        this.members = new PagedRows(MARK_AND_HELD_MARK + 1, overflow);
    }

    /** The set's number, which it gets now if it has none. */
    int set(int key, long revision, long tag) {
        return sets.add(new Digest(revision, tag, key, 0));
    }

    /** The set's number, or {@link SlotTable#ABSENT}. */
    int find(int key, long revision, long tag) {
        return sets.find(new Digest(revision, tag, key, 0));
    }

    /** The deposits of its members so far. */
    long cents(int set) {
        return get(set, CENTS);
    }

    int arrived(int set) {
        return (int) get(set, ARRIVED);
    }

    /** The bids among its members that have yet to count against the allowance. */
    int uncountedBids(int set) {
        return (int) get(set, UNCOUNTED_BIDS);
    }

    int takeUncountedBids(int set) {
        int bids = uncountedBids(set);
        sets.set(set, UNCOUNTED_BIDS, 0);
        return bids;
    }

    boolean isCommitted(int set) {
        return get(set, COMMITTED) > 0;
    }

    private long get(int set, int column) {
        return set == SlotTable.ABSENT ? 0 : sets.get(set, column);
    }

    void addBid(int set, long cents) {
        sets.set(set, UNCOUNTED_BIDS, uncountedBids(set) + 1L);
        sets.set(set, CENTS, Math.min(cents(set) + cents, DepositCounter.MAX_HELD_CENTS));
    }

    long revision(int set) {
        return sets.slot(set).w0();
    }

    long tag(int set) {
        return sets.slot(set).w1();
    }

    /** Returns its number. */
    int add(Member member) {
        members.growTo(count);
        members.set(count, SET_AND_PREVIOUS, (long) member.set() << Integer.SIZE | sets.get(member.set(), LATEST));
        members.set(count, LINE_AND_SLOT, (long) member.line() << Integer.SIZE | member.slot());
        members.set(count, DEPOSIT, member.deposit());
        setMarks(count, member.mark(), member.mark());
        sets.set(member.set(), LATEST, count + 1L);
        sets.set(member.set(), ARRIVED, sets.get(member.set(), ARRIVED) + 1);
        return count++;
    }

    Member member(int number) {
        long lineAndSlot = members.get(number, LINE_AND_SLOT);
        int set = (int) (members.get(number, SET_AND_PREVIOUS) >>> Integer.SIZE);
        return new Member(
                set,
                (int) (lineAndSlot >>> Integer.SIZE),
                (int) lineAndSlot,
                members.get(number, DEPOSIT),
                mark(number));
    }

    /** Whether a bid is among a line's waiting entries is noted with the greatest of them. */
    boolean holdsABid(int member) {
        return holdsABid.get(member);
    }

    /** So is the mark that they all have, if there is one. */
    int heldMark(int member) {
        return (int) members.get(member, MARK_AND_HELD_MARK);
    }

    void hold(int member, boolean aBid, int heldMark) {
        holdsABid.set(member, aBid);
        setMarks(member, mark(member), heldMark);
    }

    private int mark(int member) {
        return (int) (members.get(member, MARK_AND_HELD_MARK) >> Integer.SIZE);
    }

    private void setMarks(int member, int mark, int heldMark) {
        members.set(member, MARK_AND_HELD_MARK, (long) mark << Integer.SIZE | Integer.toUnsignedLong(heldMark));
    }

    void commit(int set, int size) {
        sets.set(set, COMMITTED, Math.max(sets.get(set, COMMITTED), size));
    }

    boolean isWhole(int set) {
        return sets.get(set, COMMITTED) > 0 && sets.get(set, ARRIVED) >= sets.get(set, COMMITTED);
    }

    /** The members that still wait, which it then forgets. */
    IntStream takeWaiting(int set) {
        IntStream waiting = waiting(set);
        sets.set(set, LATEST, 0);
        return waiting;
    }

    /** The latest comes first. */
    IntStream waiting(int set) {
        int latest = set == SlotTable.ABSENT ? -1 : (int) sets.get(set, LATEST) - 1;
        return IntStream.iterate(latest, at -> at >= 0, at -> (int) members.get(at, SET_AND_PREVIOUS) - 1);
    }
}
