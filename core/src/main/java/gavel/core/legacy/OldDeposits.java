package gavel.core.legacy;

import gavel.core.book.DepositCounter;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.legacy.OldLayout;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;

/**
 * The deposits in an auction without lines, which the accounts cannot use elsewhere until it settles. There a change names
 * a slot, which in 1.2.0 may be another change's. Of the changes to one slot, the highest revision holds its deposit.
 */
public final class OldDeposits implements DepositCounter {
    /** What the slot holds now. */
    private static final int DEPOSIT = 0;

    /** The highest revision that names the slot, plus one, or 0 if none does. */
    private static final int CHANGED = 1;

    /** The row of the change with that revision and the largest deposit. */
    private static final int HOLDER = 2;

    private static final class Totals {
        final int number;
        long heldCents;
        int changes;

        Totals(int number) {
            this.number = number;
        }
    }

    private final long salt;

    /** A row for each slot that a key has signed or named. */
    private final SlotTable rows;

    private final BitSet counted = new BitSet();
    private final Map<VerifyingKey, Totals> byKey = new HashMap<>();

    /** @param salt secret from bidders */
    public OldDeposits(long salt) {
        this.salt = salt;
        this.rows = new SlotTable(HOLDER + 1, salt);
    }

    @Override
    public void count(Digest slot, Entries entries, int index) {
        Totals totals = byKey.computeIfAbsent(entries.key(index), _ -> new Totals(byKey.size()));
        int own = row(totals, slot);
        if (counted.get(own)) {
            return;
        }
        counted.set(own);
        long cents = rows.get(own, CHANGED) > 0 ? 0 : entries.depositCents(index);
        if (!entries.isPlain(index)) {
            totals.changes++;
            int named = row(totals, OldLayout.replaces(entries, index).orElseThrow());
            long highest = rows.get(named, CHANGED);
            long revision = entries.revision(index) + 1;
            int holder = highest == 0 ? named : (int) rows.get(named, HOLDER);
            if (revision < highest || (revision == highest && cents <= rows.get(holder, DEPOSIT))) {
                return;
            }
            setDeposit(totals, holder, 0);
            rows.set(named, CHANGED, revision);
            rows.set(named, HOLDER, own);
        }
        setDeposit(totals, own, cents);
    }

    /** No batch gets a record here any more, but peers hand its certificate round long before the close. */
    @Override
    public void hold(Digest slot, Entries entries, int index) {
        count(slot, entries, index);
    }

    @Override
    public long heldCents(VerifyingKey key) {
        Totals totals = byKey.get(key);
        return totals == null ? 0 : totals.heldCents;
    }

    @Override
    public OptionalInt changeCount(VerifyingKey key) {
        Totals totals = byKey.get(key);
        return OptionalInt.of(totals == null ? 0 : totals.changes);
    }

    /** A change acts only on its own key's bid. Without the salt, nobody can name a slot to pass for another key. */
    private int row(Totals key, Digest slot) {
        return rows.add(new Digest(slot.w0(), slot.w1(), slot.w2(), slot.w3() + key.number * (salt | 1)));
    }

    private void setDeposit(Totals totals, int row, long cents) {
        totals.heldCents -= rows.get(row, DEPOSIT);
        rows.set(row, DEPOSIT, Math.min(cents, MAX_HELD_CENTS - totals.heldCents));
        totals.heldCents += rows.get(row, DEPOSIT);
    }
}
