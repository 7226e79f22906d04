package gavel.protocol.tally;

import gavel.protocol.bid.Commit;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.SlotTable;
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
    private static final int NONE = -1;

    // A slot's columns, each a pair of ints. A set or a slot is stored as its number plus one.
    private static final int SET_AND_PREVIOUS = 0;
    private static final int INDEX_AND_HASH = 1;

    // A set's columns. Its members are a chain back from the last filed, and so are its commits.
    private static final int LAST_MEMBER_AND_COMMIT = 0;
    private static final int MEMBERS_AND_FIRST = 1;

    /** The first column as it was when the set was last checked, or 0. */
    private static final int CHECKED = 2;

    /** Its earliest commit at that check. */
    private static final int TRIED_COMMIT = 3;

    private final Register register;
    private final SlotTable sets;
    private final PagedRows bySlot;

    /** What each commit says of its members' slots. */
    private final PagedRows hashes;

    private int commitCount;
    private final BitSet members = new BitSet();
    private final BitSet inCompleteSets = new BitSet();
    private final BitSet changedSets = new BitSet();

    /** By set: the slot that it ranks from, plus one. Threads fill it as they need it, all with the same values. */
    private int[] latest = {};

    Sets(Register register, long salt, PagedRows.Overflow overflow) {
        this.register = register;
        this.sets = new SlotTable(TRIED_COMMIT + 1, salt, overflow);
        this.bySlot = new PagedRows(INDEX_AND_HASH + 1, overflow);
        this.hashes = new PagedRows(Digest.SIZE / Long.BYTES, overflow);
    }

    /** Takes each slot once, when a copy's signature has verified. */
    void addIfMember(int slot, Entries entries, int at) {
        if (entries.isMember(at)) {
            int set = number(register.key(slot), entries, at);
            long last = sets.get(set, LAST_MEMBER_AND_COMMIT);
            put(slot, pair(set + 1, high(last)), pair(entries.memberIndex(at), 0));
            sets.set(set, LAST_MEMBER_AND_COMMIT, pair(slot + 1, (int) last));
            sets.set(set, MEMBERS_AND_FIRST, sets.get(set, MEMBERS_AND_FIRST) + pair(1, 0));
            members.set(slot);
        }
    }

    void addCommit(int slot, int key, Entries entries, int at) {
        int set = number(key, entries, at);
        long last = sets.get(set, LAST_MEMBER_AND_COMMIT);
        Commit commit = entries.commit(at);
        put(slot, pair(set + 1, (int) last), pair(commit.count(), commitCount));
        sets.set(set, LAST_MEMBER_AND_COMMIT, pair(high(last), slot + 1));
        long[] words = {
            commit.slots().w0(),
            commit.slots().w1(),
            commit.slots().w2(),
            commit.slots().w3()
        };
        hashes.growTo(commitCount);
        for (int word = 0; word < words.length; word++) {
            hashes.set(commitCount, word, words[word]);
        }
        commitCount++;
    }

    /** Checks each set once, as soon as it may be complete, so that the close finds nearly all of them done. */
    void checkEarly() {
        changedSets.stream().filter(set -> sets.get(set, CHECKED) == 0).forEach(set -> {
            int commit = (int) sets.get(set, LAST_MEMBER_AND_COMMIT) - 1;
            if (commit != NONE
                    && high(sets.get(set, MEMBERS_AND_FIRST)) >= commit(commit).count()) {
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
        for (int set = 0; set < sets.size(); set++) {
            if (!hasAccount.test((int) sets.slot(set).w0())) {
                setComplete(set, new int[0]);
            } else if (sets.get(set, CHECKED) != sets.get(set, LAST_MEMBER_AND_COMMIT)
                    || commits(set).count() > 1) {
                // The cut's stamps can change which of several commits is the earliest.
                check(set);
            }
        }
        latest = new int[sets.size()];
        BitSet incomplete = (BitSet) members.clone();
        incomplete.andNot(inCompleteSets);
        return incomplete;
    }

    long tag(int slot) {
        return members.get(slot) ? sets.slot(setOf(slot)).w2() : Entries.NO_TAG;
    }

    /** Of any slot. A member's own row is left unread, since it is far from the cache. */
    Precedence date(int slot) {
        if (!members.get(slot)) {
            return new Precedence(register.revision(slot), false, Digest.ZERO);
        }
        Digest name = sets.slot(setOf(slot));
        return new Precedence(name.w1(), name.w2(), false, Digest.ZERO);
    }

    /** A member's place in its set, and otherwise 0. */
    int index(int slot) {
        return members.get(slot) ? high(bySlot.get(slot, INDEX_AND_HASH)) : 0;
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
        return (int) sets.get(setOf(member), TRIED_COMMIT);
    }

    /** The first member of the set that this well-signed commit completes, if it completes one. */
    OptionalInt firstMember(int commit) {
        int first = (int) sets.get(setOf(commit), MEMBERS_AND_FIRST) - 1;
        return first != NONE && commitOf(first) == commit ? OptionalInt.of(first) : OptionalInt.empty();
    }

    private void check(int set) {
        sets.set(set, CHECKED, sets.get(set, LAST_MEMBER_AND_COMMIT));
        earliestCommit(set).ifPresent(commit -> {
            sets.set(set, TRIED_COMMIT, commit);
            int[] complete = commit(commit)
                    .members(members(set).toArray(), this::index, register::slot)
                    .orElse(new int[0]);
            setComplete(set, complete);
        });
    }

    private void setComplete(int set, int[] complete) {
        members(set).forEach(inCompleteSets::clear);
        Arrays.stream(complete).forEach(inCompleteSets::set);
        int count = high(sets.get(set, MEMBERS_AND_FIRST));
        sets.set(set, MEMBERS_AND_FIRST, pair(count, complete.length == 0 ? 0 : complete[0] + 1));
    }

    private OptionalInt earliestCommit(int set) {
        return commits(set).reduce((one, other) -> later(one, other) == one ? other : one);
    }

    private int later(int one, int other) {
        return register.copies().ranksBefore(one, other) ? other : one;
    }

    private Commit commit(int slot) {
        long countAndHash = bySlot.get(slot, INDEX_AND_HASH);
        int at = (int) countAndHash;
        return new Commit(
                high(countAndHash),
                new Digest(hashes.get(at, 0), hashes.get(at, 1), hashes.get(at, 2), hashes.get(at, 3)));
    }

    private IntStream members(int set) {
        return chain(high(sets.get(set, LAST_MEMBER_AND_COMMIT)) - 1);
    }

    private IntStream commits(int set) {
        return chain((int) sets.get(set, LAST_MEMBER_AND_COMMIT) - 1);
    }

    private IntStream chain(int last) {
        return IntStream.iterate(last, slot -> slot != NONE, slot -> (int) bySlot.get(slot, SET_AND_PREVIOUS) - 1);
    }

    private int setOf(int slot) {
        return high(bySlot.get(slot, SET_AND_PREVIOUS)) - 1;
    }

    private int number(int key, Entries entries, int at) {
        int set = sets.add(new Digest(key, entries.revision(at), entries.tag(at), 0));
        changedSets.set(set);
        return set;
    }

    private void put(int slot, long setAndPrevious, long indexAndHash) {
        bySlot.growTo(slot);
        bySlot.set(slot, SET_AND_PREVIOUS, setAndPrevious);
        bySlot.set(slot, INDEX_AND_HASH, indexAndHash);
    }

    private static long pair(int high, int low) {
        return (long) high << Integer.SIZE | low;
    }

    private static int high(long pair) {
        return (int) (pair >>> Integer.SIZE);
    }
}
