package gavel.core.admission;

import gavel.core.admission.KeyTotals.Sum;
import gavel.core.receipt.SlotIndex;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.SlotTable;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * One process's running view of an auction's lines. A line holds the deposit of its <i>top</i>, the entry with the greatest
 * {@link Precedence}. An entry that the cut may leave out is a <i>doubt</i>, and its line holds enough for either outcome.
 *
 * <p>It goes by keys and knows nothing of accounts. An account has one key that counts in an auction, so a revocation only
 * changes which key is asked about, and it does not matter whether an entry or the order arrives here first.
 */
public final class Book implements DepositCounter {
    enum Kind {
        /** Any entry that is no withdrawal. */
        BID,

        /** It takes back a bid that stands. */
        WITHDRAWAL,

        /** A withdrawal of a line that shows no bid here. It still stops one that is on its way. */
        GUARD
    }

    /**
     * What an entry would do to its line.
     *
     * @param isCopy whether its slot is in the book already. Its kind is then the one that it had when it came
     * @param addedCents how much more its key would hold
     */
    record Effect(Kind kind, boolean isCopy, long addedCents) {}

    /** A line's doubts that override its top: the greatest of them, and their largest deposit. */
    private record Doubt(Precedence greatest, long cents) {
        Doubt and(Doubt other) {
            return new Doubt(
                    greatest.overrides(other.greatest) ? greatest : other.greatest, Math.max(cents, other.cents));
        }
    }

    /** The top's revision, over the low bits of its slot's number plus one. That sum is 0 while the line has only doubts. */
    private static final int TOP = 0;

    /** The top's deposit or {@link #WITHDRAWN}, over the high bits of that sum. */
    private static final int DEPOSIT = 1;

    private static final long WITHDRAWN = -1;

    /** What a revision leaves of its column. */
    private static final int LOW_BITS = Long.numberOfLeadingZeros(Revision.MOST);

    private static final int HIGH_BITS = 6;

    private final SlotIndex slots;
    private final KeyTotals keys;
    private final SlotTable lines;
    private final Map<Integer, Doubt> doubts = new HashMap<>();

    /** By slot number, as is the next. */
    private final BitSet seen = new BitSet();

    private final BitSet tookBackABid = new BitSet();

    /** @param salt secret from bidders */
    public Book(SlotIndex slots, long salt, PagedRows.Overflow overflow) {
        this.slots = slots;
        this.keys = new KeyTotals(salt, overflow);
        this.lines = new SlotTable(DEPOSIT + 1, salt, overflow);
    }

    @Override
    public long heldCents(VerifyingKey key) {
        return keys.get(keys.find(key), Sum.HELD_CENTS);
    }

    @Override
    public OptionalInt changeCount(VerifyingKey key) {
        int number = keys.find(key);
        return keys.get(number, Sum.DOUBTS) > 0
                ? OptionalInt.empty()
                : OptionalInt.of((int) keys.get(number, Sum.CHANGES));
    }

    int bidCount(VerifyingKey key) {
        return (int) keys.get(keys.find(key), Sum.BIDS);
    }

    boolean has(Digest slot) {
        int number = slots.find(slot);
        return number != SlotTable.ABSENT && seen.get(number);
    }

    /** It changes nothing, so the entry need not have been checked. */
    Effect effect(Digest slot, Entries entries, int index) {
        int line = lines.find(name(keys.find(entries.key(index)), slot, entries, index));
        Precedence precedence = entries.precedence(index, slot);
        boolean overridden = top(line).filter(top -> top.overrides(precedence)).isPresent();
        Kind otherwise = precedence.withdrawal() ? Kind.GUARD : Kind.BID;
        if (has(slot)) {
            return new Effect(tookBackABid.get(slots.find(slot)) ? Kind.WITHDRAWAL : otherwise, true, 0);
        }
        if (overridden) {
            return new Effect(otherwise, false, 0);
        }
        return new Effect(
                precedence.withdrawal() && mayShowABid(line) ? Kind.WITHDRAWAL : otherwise,
                false,
                Math.max(0, entries.depositCents(index) - heldCents(line)));
    }

    @Override
    public void count(Digest slot, Entries entries, int index) {
        enter(slot, entries, index, true);
    }

    @Override
    public void hold(Digest slot, Entries entries, int index) {
        enter(slot, entries, index, false);
    }

    private void enter(Digest slot, Entries entries, int index, boolean isCertain) {
        int number = slots.add(slot);
        int key = keys.add(entries.key(index));
        int knownLines = lines.size();
        int line = lines.add(name(key, slot, entries, index));
        Precedence precedence = entries.precedence(index, slot);
        boolean rises = top(line).map(precedence::overrides).orElse(true);
        long beforeCents = heldCents(line);
        long cents =
                Math.min(entries.depositCents(index), MAX_HELD_CENTS - keys.get(key, Sum.HELD_CENTS) + beforeCents);
        if (!seen.get(number)) {
            seen.set(number);
            keys.add(key, Sum.BIDS, precedence.withdrawal() ? 0 : 1);
            keys.add(key, Sum.CHANGES, line < knownLines ? 1 : 0);
            if (rises && precedence.withdrawal() && line < knownLines && mayShowABid(line)) {
                tookBackABid.set(number);
            }
        }
        if (rises) {
            int doubtedLines = doubts.size();
            if (isCertain) {
                setTop(line, number, precedence.revision(), precedence.withdrawal() ? WITHDRAWN : cents);
                doubts.computeIfPresent(line, (_, doubt) -> doubt.greatest().overrides(precedence) ? doubt : null);
            } else {
                doubts.merge(line, new Doubt(precedence, cents), Doubt::and);
            }
            keys.add(key, Sum.DOUBTS, doubts.size() - doubtedLines);
            keys.add(key, Sum.HELD_CENTS, heldCents(line) - beforeCents);
        }
    }

    private void setTop(int line, int number, long revision, long deposit) {
        lines.set(line, TOP, revision << LOW_BITS | low(number + 1L, LOW_BITS));
        lines.set(line, DEPOSIT, deposit << HIGH_BITS | (number + 1L) >> LOW_BITS);
    }

    private Optional<Precedence> top(int line) {
        if (line == SlotTable.ABSENT) {
            return Optional.empty();
        }
        long top = lines.get(line, TOP);
        int number = (low(lines.get(line, DEPOSIT), HIGH_BITS) << LOW_BITS | low(top, LOW_BITS)) - 1;
        return number < 0
                ? Optional.empty()
                : Optional.of(new Precedence(top >>> LOW_BITS, deposit(line) == WITHDRAWN, slots.slot(number)));
    }

    private long deposit(int line) {
        return lines.get(line, DEPOSIT) >> HIGH_BITS;
    }

    private static int low(long word, int bits) {
        return (int) word & ((1 << bits) - 1);
    }

    private boolean mayShowABid(int line) {
        return line != SlotTable.ABSENT && (deposit(line) != WITHDRAWN || doubts.containsKey(line));
    }

    private long heldCents(int line) {
        if (line == SlotTable.ABSENT) {
            return 0;
        }
        Doubt doubt = doubts.get(line);
        return Math.max(deposit(line), doubt == null ? 0 : doubt.cents());
    }

    private static Digest name(int key, Digest slot, Entries entries, int index) {
        Line line = entries.line(index, slot);
        return new Digest(line.high(), line.low(), key, entries.lot(index));
    }
}
