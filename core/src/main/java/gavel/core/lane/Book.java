package gavel.core.lane;

import gavel.protocol.bid.Change;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.LaneId;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * One process's running view of an auction: where each well-signed slot is, and what each account has put down. It
 * counts a slot once. It only advises an entry validator; the close entry is judged from the cut alone.
 */
final class Book {
    record Location(LaneId lane, int batch, int index) {}

    /** A bidder chooses the slot, and so the hash code. Among equal ones a map can still search by this order. */
    private record Claim(int account, Digest slot) implements Comparable<Claim> {
        @Override
        public int compareTo(Claim other) {
            return account != other.account ? Integer.compare(account, other.account) : slot.compareTo(other.slot);
        }
    }

    /** One bid's changes. */
    private static final class Revisions {
        int highest = -1;

        /** The number of the slot with the highest revision. */
        int latest;

        /** Whether that one has been counted, and not only held. */
        boolean certain;

        /** The deposits of lower revisions, which stay held until it is certain. */
        long overriddenCents;
    }

    /** A position in {@link #batches}, plus one, over the entry's index; or 0 while the slot is in no firm batch. */
    private static final int LOCATION = 0;

    private static final int ACCOUNT = 1;
    private static final int DEPOSIT = 2;

    /** Above any balance, and far enough below overflow that views can be added up. */
    private static final long MAX_HELD_CENTS = 1L << 55;

    private final SlotTable slots;
    private final List<BatchHeader> batches = new ArrayList<>();
    private final Set<Claim> aheadOfTheirBids = new HashSet<>();
    private final Map<Claim, Revisions> changed = new HashMap<>();
    private long[] heldCents = new long[0];
    private int[] entryCounts = new int[0];

    Book(long salt) {
        slots = new SlotTable(DEPOSIT + 1, salt);
    }

    long heldCents(int account) {
        return account < heldCents.length ? heldCents[account] : 0;
    }

    int entryCount(int account) {
        return account < entryCounts.length ? entryCounts[account] : 0;
    }

    boolean counts(Digest slot) {
        return slots.find(slot) != SlotTable.ABSENT;
    }

    /** What this change would free for the account. */
    long freedCents(int account, Change change) {
        int number = slots.find(change.original());
        long cents =
                number != SlotTable.ABSENT && slots.get(number, ACCOUNT) == account ? slots.get(number, DEPOSIT) : 0;
        Revisions earlier = changed.get(new Claim(account, change.original()));
        return earlier == null || earlier.highest >= change.revision()
                ? cents
                : cents + earlier.overriddenCents + slots.get(earlier.latest, DEPOSIT);
    }

    Optional<Location> locate(Digest slot) {
        int number = slots.find(slot);
        long location = number == SlotTable.ABSENT ? 0 : slots.get(number, LOCATION);
        if (location == 0) {
            return Optional.empty();
        }
        BatchHeader header = batches.get((int) (location >>> Integer.SIZE) - 1);
        return Optional.of(new Location(header.lane(), header.number(), (int) location));
    }

    /** Counts a well-signed entry that is in a firm batch. */
    void file(Digest slot, int account, BatchHeader header, Entries entries, int index) {
        place(count(slot, account, entries, index), header, index);
    }

    /** Notes that a slot which has been counted is in a firm batch. */
    void place(Digest slot, BatchHeader header, int index) {
        place(slots.find(slot), header, index);
    }

    /** Counts a well-signed entry unless its slot has been, and returns the slot's number. */
    int count(Digest slot, int account, Entries entries, int index) {
        int number = hold(slot, account, entries, index);
        entries.change(index).ifPresent(change -> apply(account, change));
        return number;
    }

    /** The same, but the deposit that the entry withdraws or replaces stays held. */
    int hold(Digest slot, int account, Entries entries, int index) {
        int known = slots.size();
        int number = slots.add(slot);
        if (number < known) {
            return number;
        }
        if (account >= heldCents.length) {
            heldCents = Arrays.copyOf(heldCents, 2 * account + 1);
            entryCounts = Arrays.copyOf(entryCounts, heldCents.length);
        }
        entryCounts[account]++;
        slots.set(number, ACCOUNT, account);
        if (aheadOfTheirBids.isEmpty() || !aheadOfTheirBids.remove(new Claim(account, slot))) {
            long deposit = Math.min(entries.depositCents(index), MAX_HELD_CENTS - heldCents[account]);
            slots.set(number, DEPOSIT, deposit);
            heldCents[account] += deposit;
        }
        entries.change(index).ifPresent(change -> revise(account, change, number));
        return number;
    }

    private void revise(int account, Change change, int number) {
        Revisions revisions = revisions(account, change);
        if (change.revision() > revisions.highest) {
            revisions.overriddenCents += revisions.highest < 0 ? 0 : takeDeposit(revisions.latest);
            revisions.highest = change.revision();
            revisions.latest = number;
            revisions.certain = false;
        } else if (change.revision() < revisions.highest) {
            revisions.overriddenCents += takeDeposit(number);
        }
    }

    private void apply(int account, Change change) {
        free(account, change.original());
        Revisions revisions = revisions(account, change);
        revisions.certain |= change.revision() == revisions.highest;
        if (revisions.certain) {
            heldCents[account] -= revisions.overriddenCents;
            revisions.overriddenCents = 0;
        }
    }

    private Revisions revisions(int account, Change change) {
        return changed.computeIfAbsent(new Claim(account, change.original()), _ -> new Revisions());
    }

    private long takeDeposit(int number) {
        long cents = slots.get(number, DEPOSIT);
        slots.set(number, DEPOSIT, 0);
        return cents;
    }

    private void place(int number, BatchHeader header, int index) {
        if (slots.get(number, LOCATION) == 0) {
            if (batches.isEmpty() || !isSameBatch(batches.getLast(), header)) {
                batches.add(header);
            }
            slots.set(number, LOCATION, (long) batches.size() << Integer.SIZE | index);
        }
    }

    private static boolean isSameBatch(BatchHeader one, BatchHeader other) {
        return one.number() == other.number() && one.lane().equals(other.lane());
    }

    private void free(int account, Digest slot) {
        int number = slots.find(slot);
        if (number == SlotTable.ABSENT) {
            aheadOfTheirBids.add(new Claim(account, slot));
        } else if (slots.get(number, ACCOUNT) == account) {
            heldCents[account] -= takeDeposit(number);
        }
    }
}
