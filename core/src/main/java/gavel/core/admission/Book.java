package gavel.core.admission;

import gavel.core.admission.KeyTotals.Sum;
import gavel.core.receipt.SlotIndex;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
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
        /** An amount on a line that holds nothing, or one that is already overridden. */
        BID,

        /** It takes the place of a bid that holds a deposit. */
        CHANGE,

        /** A withdrawal that frees nothing here. It still stops a bid that is on its way. */
        GUARD
    }

    /**
     * What an entry would do to its line.
     *
     * @param isCopy whether its slot is in the book already. Its kind is then the one that it had when it came
     * @param depositCents its deposit, or 0 if it is overridden
     * @param freedCents the deposit that it takes the place of
     * @param addedCents how much more its key would hold
     */
    record Effect(Kind kind, boolean isCopy, long depositCents, long freedCents, long addedCents) {}

    /** A key's bids that came with a deposit, and those deposits, whatever has become of them since. */
    record Funded(int bids, long cents) {}

    /** A line's doubts that override its top: the greatest of them, and their largest deposit. */
    private record Doubt(Precedence greatest, long cents) {
        Doubt and(Doubt other) {
            return new Doubt(
                    greatest.overrides(other.greatest) ? greatest : other.greatest, Math.max(cents, other.cents));
        }
    }

    /** The top's revision, over its slot's number plus one. It is 0 while the line has only doubts. */
    private static final int TOP = 0;

    /** The top's deposit, or {@link #WITHDRAWN}. */
    private static final int DEPOSIT = 1;

    private static final long WITHDRAWN = -1;

    /** What a revision leaves of its column. It numbers over four times {@code ShardLimits.ENTRIES_PER_SHARD}. */
    private static final int NUMBER_BITS = Long.numberOfLeadingZeros(Revision.MOST);

    private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;

    private final SlotIndex slots;
    private final KeyTotals keys;
    private final SlotTable lines;
    private final Map<Integer, Doubt> doubts = new HashMap<>();

    /** By slot number, as is the next. */
    private final BitSet seen = new BitSet();

    private final BitSet cameAsChange = new BitSet();

    /** @param salt secret from bidders */
    public Book(SlotIndex slots, long salt) {
        this.slots = slots;
        this.keys = new KeyTotals(salt);
        this.lines = new SlotTable(DEPOSIT + 1, salt);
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

    int entryCount(VerifyingKey key) {
        return (int) keys.get(keys.find(key), Sum.ENTRIES);
    }

    Funded funded(VerifyingKey key) {
        int number = keys.find(key);
        return new Funded((int) keys.get(number, Sum.FUNDED_BIDS), keys.get(number, Sum.FUNDED_CENTS));
    }

    /** It changes nothing, so the entry need not have been checked. */
    Effect effect(Digest slot, Entries entries, int index) {
        int line = lines.find(name(keys.find(entries.key(index)), slot, entries, index));
        Precedence precedence = entries.precedence(index, slot);
        boolean overridden = top(line).filter(top -> top.overrides(precedence)).isPresent();
        long depositCents = overridden ? 0 : entries.depositCents(index);
        Kind otherwise = precedence.withdrawal() ? Kind.GUARD : Kind.BID;
        int number = slots.find(slot);
        if (number != SlotTable.ABSENT && seen.get(number)) {
            return new Effect(cameAsChange.get(number) ? Kind.CHANGE : otherwise, true, depositCents, 0, 0);
        }
        long freedCents = overridden ? 0 : heldCents(line);
        return new Effect(
                freedCents > 0 ? Kind.CHANGE : otherwise,
                false,
                depositCents,
                freedCents,
                Math.max(0, depositCents - freedCents));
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
            keys.add(key, Sum.ENTRIES, 1);
            keys.add(key, Sum.CHANGES, line < knownLines ? 1 : 0);
            if (rises && beforeCents > 0) {
                cameAsChange.set(number);
            } else if (rises && cents > 0) {
                keys.add(key, Sum.FUNDED_BIDS, 1);
                keys.add(key, Sum.FUNDED_CENTS, Math.min(cents, Long.MAX_VALUE - keys.get(key, Sum.FUNDED_CENTS)));
            }
        }
        if (rises) {
            int doubtedLines = doubts.size();
            if (isCertain) {
                lines.set(line, TOP, precedence.revision() << NUMBER_BITS | (number + 1));
                lines.set(line, DEPOSIT, precedence.withdrawal() ? WITHDRAWN : cents);
                doubts.computeIfPresent(line, (_, doubt) -> doubt.greatest().overrides(precedence) ? doubt : null);
            } else {
                doubts.merge(line, new Doubt(precedence, cents), Doubt::and);
            }
            keys.add(key, Sum.DOUBTS, doubts.size() - doubtedLines);
            keys.add(key, Sum.HELD_CENTS, heldCents(line) - beforeCents);
        }
    }

    private Optional<Precedence> top(int line) {
        long top = line == SlotTable.ABSENT ? 0 : lines.get(line, TOP);
        if (top == 0) {
            return Optional.empty();
        }
        Digest slot = slots.slot(((int) top & NUMBER_MASK) - 1);
        return Optional.of(new Precedence(top >>> NUMBER_BITS, lines.get(line, DEPOSIT) == WITHDRAWN, slot));
    }

    private long heldCents(int line) {
        if (line == SlotTable.ABSENT) {
            return 0;
        }
        Doubt doubt = doubts.get(line);
        return Math.max(lines.get(line, DEPOSIT), doubt == null ? 0 : doubt.cents());
    }

    private static Digest name(int key, Digest slot, Entries entries, int index) {
        Line line = entries.line(index, slot);
        return new Digest(line.high(), line.low(), key, entries.lot(index));
    }
}
