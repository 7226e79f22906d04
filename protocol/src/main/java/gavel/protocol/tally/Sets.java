package gavel.protocol.tally;

import gavel.protocol.bid.Commit;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.table.EntryTable;
import gavel.wire.Digest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Which of the {@link Register}'s well-signed slots are in sets, and which of those sets are complete. A set is all that has one
 * key, revision and tag. Only its earliest commit is tried: its key could send thousands, and each try reads every member.
 *
 * <p>Nothing is final before {@link #close}, since a later batch can bring an earlier commit or a rival for an index. After that
 * it is safe from any thread.
 */
final class Sets {
    private static final int NONE = EntryTable.NONE;

    // A slot's numbers: the member or the commit of its set that was filed before it, and a commit's row in the hashes.
    private static final int PREVIOUS = 0;
    private static final int HASH = 1;

    // A set's numbers. Its members are a chain back from the last filed, and so are its commits.
    private static final int LAST_MEMBER = 0;
    private static final int LAST_COMMIT = 1;
    private static final int MEMBERS_LESS_ONE = 2;
    private static final int FIRST_MEMBER = 3;

    /** Its earliest commit when it was last checked. */
    private static final int TRIED_COMMIT = 4;

    /** {@link #NONE} unless it has had a slot since then. */
    private static final int HAS_GROWN = 5;

    private static final int SET_COLUMNS = 3;

    private final EntryTable table;
    private final Copies copies;
    private final PagedRows sets;
    private final PagedRows bySlot;

    /** What each commit says of its members' slots. */
    private final PagedRows hashes;

    private int commitCount;

    private final BitSet members = new BitSet();
    private final BitSet inCompleteSets = new BitSet();

    private final BitSet changedSets = new BitSet();

    /** By set: the slot that it ranks from, plus one. Threads fill it as they need it, all with the same values. */
    private int[] latest = {};

    Sets(EntryTable table, Copies copies, PagedRows.Overflow overflow) {
        this.table = table;
        this.copies = copies;
        this.sets = new PagedRows(SET_COLUMNS, overflow);
        this.bySlot = new PagedRows(1, overflow);
        this.hashes = new PagedRows(Digest.SIZE / Long.BYTES, overflow);
    }

    /** Takes each slot once, when a copy's signature has verified. */
    void addMember(int slot) {
        int set = chain(slot, LAST_MEMBER);
        sets.setNumber(set, MEMBERS_LESS_ONE, memberCount(set));
        members.set(slot);
    }

    void addCommit(int slot, Commit commit) {
        var _ = chain(slot, LAST_COMMIT);
        bySlot.setNumber(slot, HASH, commitCount);
        hashes.growTo(commitCount);
        hashes.set(commitCount, 0, commit.slots().w0());
        hashes.set(commitCount, 1, commit.slots().w1());
        hashes.set(commitCount, 2, commit.slots().w2());
        hashes.set(commitCount++, 3, commit.slots().w3());
    }

    /** Checks each set once, as soon as it may be complete, so that the close finds nearly all of them done. */
    void checkEarly() {
        changedSets.stream()
                .filter(set -> sets.number(set, TRIED_COMMIT) == NONE)
                .forEach(set -> {
                    int commit = sets.number(set, LAST_COMMIT);
                    // Which of several commits is the earliest is known only at the close.
                    if (commit != NONE
                            && bySlot.number(commit, PREVIOUS) == NONE
                            && memberCount(set) >= table.placeInSet(commit)) {
                        check(set);
                    }
                });
        changedSets.clear();
    }

    /**
     * Call it after the last slot. Returns the members that are in no complete set.
     *
     * @param hasAccount by a key's number. What any other key signs is not well signed, so it completes no set
     */
    BitSet close(IntPredicate hasAccount) {
        for (int set = 0; set < table.setCount(); set++) {
            if (!hasAccount.test(table.keyOfSet(set))) {
                setComplete(set, new int[0]);
            } else if (sets.number(set, HAS_GROWN) != NONE) {
                check(set);
            }
        }
        latest = new int[table.setCount()];
        BitSet incomplete = (BitSet) members.clone();
        incomplete.andNot(inCompleteSets);
        return incomplete;
    }

    boolean isInCompleteSet(int slot) {
        return inCompleteSets.get(slot);
    }

    /** The slot whose rank this one has: the latest of its set's members and commit, or else itself. */
    int ranksFrom(int slot) {
        if (!isInCompleteSet(slot)) {
            return slot;
        }
        int set = setOf(slot);
        int known = latest[set];
        if (known == 0) {
            int commit = commitOf(slot);
            known = 1 + members(set).filter(inCompleteSets::get).reduce(commit, this::later);
            latest[set] = known;
        }
        return known - 1;
    }

    /** Of a member of a complete set. */
    int commitOf(int member) {
        return sets.number(setOf(member), TRIED_COMMIT);
    }

    /** The first member of the set that this well-signed commit completes, if it completes one. */
    OptionalInt firstMember(int commit) {
        int first = sets.number(setOf(commit), FIRST_MEMBER);
        return first != NONE && commitOf(first) == commit ? OptionalInt.of(first) : OptionalInt.empty();
    }

    private void check(int set) {
        sets.setNumber(set, HAS_GROWN, NONE);
        earliestCommit(set).ifPresent(commit -> {
            sets.setNumber(set, TRIED_COMMIT, commit);
            int[] complete = commit(commit)
                    .members(members(set).toArray(), table::placeInSet, table::slot)
                    .orElse(new int[0]);
            setComplete(set, complete);
        });
    }

    private void setComplete(int set, int[] complete) {
        members(set).forEach(inCompleteSets::clear);
        Arrays.stream(complete).forEach(inCompleteSets::set);
        sets.setNumber(set, FIRST_MEMBER, complete.length == 0 ? NONE : complete[0]);
    }

    private OptionalInt earliestCommit(int set) {
        return commits(set).reduce((one, other) -> later(one, other) == one ? other : one);
    }

    private int later(int one, int other) {
        return copies.ranksBefore(one, other) ? other : one;
    }

    private Commit commit(int slot) {
        int at = bySlot.number(slot, HASH);
        return new Commit(
                table.placeInSet(slot),
                new Digest(hashes.get(at, 0), hashes.get(at, 1), hashes.get(at, 2), hashes.get(at, 3)));
    }

    private int memberCount(int set) {
        return sets.number(set, MEMBERS_LESS_ONE) + 1;
    }

    private IntStream members(int set) {
        return backFrom(sets.number(set, LAST_MEMBER));
    }

    private IntStream commits(int set) {
        return backFrom(sets.number(set, LAST_COMMIT));
    }

    private IntStream backFrom(int last) {
        return IntStream.iterate(last, slot -> slot != NONE, slot -> bySlot.number(slot, PREVIOUS));
    }

    private int setOf(int slot) {
        return table.set(slot);
    }

    /** Returns the slot's set. */
    private int chain(int slot, int last) {
        int set = setOf(slot);
        bySlot.setNumber(slot, PREVIOUS, sets.number(set, last));
        sets.setNumber(set, last, slot);
        sets.setNumber(set, HAS_GROWN, slot);
        changedSets.set(set);
        return set;
    }
}
