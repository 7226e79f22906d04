package gavel.core.lane;

import gavel.protocol.bid.Change;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.LaneId;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One process's running view of an auction: where each well-signed slot is, and what each account has put down. It
 * counts a slot once. It only advises an entry validator; the close entry is judged from the cut alone.
 *
 * <p>Of a bid and its changes only one can stand, so together they hold the largest deposit of those that may.
 */
final class Book {
    record Location(LaneId lane, int batch, int index) {}

    /** An account's bids that came with a deposit, and those deposits, whatever has become of them since. */
    record Funded(int bids, double cents) {}

    /** A change that the cut may leave out. It frees nothing, and holds what it would add. */
    private record Doubt(int account, Digest original, long revision, int slot) implements Comparable<Doubt> {
        private static final Comparator<Doubt> ORDER = Comparator.comparingInt(Doubt::account)
                .thenComparing(Doubt::original)
                .thenComparingLong(Doubt::revision)
                .thenComparingInt(Doubt::slot);

        @Override
        public int compareTo(Doubt other) {
            return ORDER.compare(this, other);
        }
    }

    /** A position in {@link #batches}, plus one, over the entry's index; negated while that batch is not firm, or else 0. */
    private static final int LOCATION = 0;

    private static final int ACCOUNT = 1;

    /** What the slot holds now. */
    private static final int DEPOSIT = 2;

    /** The one column of {@link #changed}: the highest revision, over its slot with the largest deposit. */
    private static final int LATEST = 0;

    /** What a revision leaves of that column. It numbers over four times {@link Limits#ENTRIES_PER_SHARD}. */
    private static final int NUMBER_BITS = Long.numberOfLeadingZeros(Change.MAX_REVISION);

    private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;

    /** Above any balance, and far enough below overflow that views can be added up. */
    private static final long MAX_HELD_CENTS = 1L << 55;

    private final long salt;
    private final SlotTable slots;

    /** By {@link #claim}. The bid itself may come later, or never. */
    private final SlotTable changed;

    private final NavigableSet<Doubt> doubts = new TreeSet<>();
    private final List<BatchHeader> batches = new ArrayList<>();
    private long[] heldCents = new long[0];
    private int[] entryCounts = new int[0];
    private int[] changeCounts = new int[0];
    private int[] fundedBids = new int[0];
    private double[] fundedCents = new double[0];

    /** @param salt secret from bidders */
    Book(long salt) {
        this.salt = salt;
        this.slots = new SlotTable(DEPOSIT + 1, salt);
        this.changed = new SlotTable(LATEST + 1, salt);
    }

    long heldCents(int account) {
        return account < heldCents.length ? heldCents[account] : 0;
    }

    int entryCount(int account) {
        return account < entryCounts.length ? entryCounts[account] : 0;
    }

    Funded funded(int account) {
        return account < fundedBids.length ? new Funded(fundedBids[account], fundedCents[account]) : new Funded(0, 0);
    }

    /** How many of the account's changes have been counted. It is empty while one is only held. */
    OptionalInt changeCount(int account) {
        return doubts.subSet(firstDoubt(account), firstDoubt(account + 1)).isEmpty()
                ? OptionalInt.of(account < changeCounts.length ? changeCounts[account] : 0)
                : OptionalInt.empty();
    }

    boolean counts(Digest slot) {
        return slots.find(slot) != SlotTable.ABSENT;
    }

    /** Whether some change to this bid has been counted or is held, with at least this revision. */
    boolean isChanged(int account, Digest original, long least) {
        return highestRevision(account, original) >= least
                || !doubts(account, original, least, Long.MAX_VALUE).isEmpty();
    }

    /** Where the changes are that may stand for this bid, if none has a date. It leaves out those with no certificate. */
    Stream<Location> undatedLastChanges(int account, Digest original) {
        if (!isChanged(account, original, 0) || isChanged(account, original, Change.MAX_COUNTED + 1)) {
            return Stream.empty();
        }
        IntStream counted =
                highestRevision(account, original) < 0 ? IntStream.empty() : holder(account, original).stream();
        return IntStream.concat(
                        counted,
                        doubts(account, original, 0, Long.MAX_VALUE).stream().mapToInt(Doubt::slot))
                .boxed()
                .flatMap(number -> locate(number, 1).or(() -> locate(number, -1)).stream());
    }

    /** The deposit that this change would take the place of. */
    long freedCents(int account, Change change) {
        return change.revision() > highestRevision(account, change.original())
                ? heldCents(account, change.original())
                : 0;
    }

    /** How much more the account would hold with this new entry. */
    long addedCents(int account, Entries entries, int index) {
        long depositCents = entries.depositCents(index);
        Change change = entries.change(index).orElse(null);
        if (change == null) {
            return depositCents;
        }
        return change.revision() < highestRevision(account, change.original())
                ? 0
                : Math.max(0, depositCents - heldCents(account, change.original()));
    }

    /** In a firm batch. */
    Optional<Location> locate(Digest slot) {
        return locate(slots.find(slot), 1);
    }

    /** In a certified batch that is not firm. */
    Optional<Location> locateAhead(Digest slot) {
        return locate(slots.find(slot), -1);
    }

    private Optional<Location> locate(int number, int sign) {
        long location = number == SlotTable.ABSENT ? 0 : sign * slots.get(number, LOCATION);
        if (location <= 0) {
            return Optional.empty();
        }
        BatchHeader header = batches.get((int) (location >>> Integer.SIZE) - 1);
        return Optional.of(new Location(header.lane(), header.number(), (int) location));
    }

    /** Counts a well-signed entry that is in a firm batch. */
    void file(Digest slot, int account, BatchHeader header, Entries entries, int index) {
        place(count(slot, account, entries, index), header, index, 1);
    }

    /** Notes that a slot which has been counted is in a firm batch. */
    void place(Digest slot, BatchHeader header, int index) {
        place(slots.find(slot), header, index, 1);
    }

    /** The same for a certified batch that is not firm. */
    void placeAhead(Digest slot, BatchHeader header, int index) {
        place(slots.find(slot), header, index, -1);
    }

    /** Counts a well-signed entry unless its slot has been, and returns the slot's number. */
    int count(Digest slot, int account, Entries entries, int index) {
        int known = slots.size();
        int number = slots.add(slot);
        Change change = entries.change(index).orElse(null);
        if (number >= known) {
            open(number, account);
        } else if (change == null || !doubts.remove(new Doubt(account, change.original(), change.revision(), number))) {
            return number;
        }
        long depositCents = highestRevision(account, slot) < 0 ? entries.depositCents(index) : 0;
        if (change == null) {
            fundedBids[account] += entries.depositCents(index) > 0 ? 1 : 0;
            fundedCents[account] += (double) entries.depositCents(index);
            setDeposit(number, depositCents);
        } else {
            apply(account, change, number, depositCents);
        }
        return number;
    }

    /** The same for an entry that the cut may leave out, so the deposit that it withdraws or replaces stays held. */
    void hold(Digest slot, int account, Entries entries, int index) {
        Change change = entries.change(index).orElse(null);
        if (change == null) {
            count(slot, account, entries, index);
        } else if (!counts(slot)) {
            int number = slots.add(slot);
            open(number, account);
            if (change.revision() >= highestRevision(account, change.original())) {
                setDeposit(number, addedCents(account, entries, index));
                doubts.add(new Doubt(account, change.original(), change.revision(), number));
            }
        }
    }

    private void open(int number, int account) {
        if (account >= heldCents.length) {
            heldCents = Arrays.copyOf(heldCents, 2 * account + 1);
            entryCounts = Arrays.copyOf(entryCounts, heldCents.length);
            changeCounts = Arrays.copyOf(changeCounts, heldCents.length);
            fundedBids = Arrays.copyOf(fundedBids, heldCents.length);
            fundedCents = Arrays.copyOf(fundedCents, heldCents.length);
        }
        entryCounts[account]++;
        slots.set(number, ACCOUNT, account);
    }

    private void apply(int account, Change change, int number, long depositCents) {
        Digest original = change.original();
        long highest = highestRevision(account, original);
        changeCounts[account]++;
        setDeposit(number, 0);
        if (change.revision() > highest
                || (change.revision() == highest && depositCents > heldCents(account, original))) {
            holder(account, original).ifPresent(old -> setDeposit(old, 0));
            Set<Doubt> overridden = doubts(account, original, 0, change.revision());
            overridden.forEach(doubt -> setDeposit(doubt.slot(), 0));
            overridden.clear();
            changed.set(changed.add(claim(account, original)), LATEST, change.revision() << NUMBER_BITS | number);
            setDeposit(number, depositCents);
        }
    }

    /** What the bid holds, by itself or by a change that has been counted. */
    private long heldCents(int account, Digest original) {
        OptionalInt holder = holder(account, original);
        return holder.isPresent() ? slots.get(holder.getAsInt(), DEPOSIT) : 0;
    }

    private OptionalInt holder(int account, Digest original) {
        int claim = changed.find(claim(account, original));
        int number = claim == SlotTable.ABSENT ? slots.find(original) : (int) changed.get(claim, LATEST) & NUMBER_MASK;
        return number != SlotTable.ABSENT && slots.get(number, ACCOUNT) == account
                ? OptionalInt.of(number)
                : OptionalInt.empty();
    }

    /** Of the changes that have been counted, or -1. */
    private long highestRevision(int account, Digest original) {
        int claim = changed.size() == 0 ? SlotTable.ABSENT : changed.find(claim(account, original));
        return claim == SlotTable.ABSENT ? -1 : changed.get(claim, LATEST) >>> NUMBER_BITS;
    }

    /** A change acts only on its own account's bid. Without the salt, nobody can name a slot to pass for another account. */
    private Digest claim(int account, Digest original) {
        return new Digest(original.w0(), original.w1(), original.w2(), original.w3() + account * (salt | 1));
    }

    private Set<Doubt> doubts(int account, Digest original, long from, long below) {
        return doubts.subSet(new Doubt(account, original, from, 0), new Doubt(account, original, below, 0));
    }

    private static Doubt firstDoubt(int account) {
        return new Doubt(account, Digest.ZERO, 0, 0);
    }

    private void setDeposit(int number, long cents) {
        int account = (int) slots.get(number, ACCOUNT);
        heldCents[account] -= slots.get(number, DEPOSIT);
        slots.set(number, DEPOSIT, Math.min(cents, MAX_HELD_CENTS - heldCents[account]));
        heldCents[account] += slots.get(number, DEPOSIT);
    }

    private void place(int number, BatchHeader header, int index, int sign) {
        if (slots.get(number, LOCATION) <= 0) {
            if (batches.isEmpty() || !isSameBatch(batches.getLast(), header)) {
                batches.add(header);
            }
            slots.set(number, LOCATION, sign * ((long) batches.size() << Integer.SIZE | index));
        }
    }

    private static boolean isSameBatch(BatchHeader one, BatchHeader other) {
        return one.number() == other.number() && one.lane().equals(other.lane());
    }
}
