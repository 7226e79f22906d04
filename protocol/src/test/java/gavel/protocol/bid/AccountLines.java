package gavel.protocol.bid;

import gavel.protocol.Money;
import gavel.wire.Digest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the tally would make of one account's entries in one auction, if these were all of them. An entry goes by its
 * position in the list that was given.
 */
public final class AccountLines implements LineRules.Table {
    /** Its amount is {@link Amounts#UNOPENABLE} for a withdrawal, and where it is not known. */
    public record Entry(int lot, Line line, Precedence precedence, long amountCents, long depositCents) {
        public static Entry of(Entries entries, int index, Digest slot, long amountCents) {
            return new Entry(
                    entries.lot(index),
                    entries.line(index, slot),
                    entries.precedence(index, slot),
                    amountCents,
                    entries.depositCents(index));
        }

        @Override
        public String toString() {
            return "an entry on line " + line + " of lot " + lot;
        }
    }

    private static final Comparator<Entry> BY_LINE =
            Comparator.comparingInt(Entry::lot).thenComparing(Entry::line);

    private final List<Entry> entries;
    private final int[] below;
    private final BitSet tops = new BitSet();

    /** Takes each slot once, and those with no known rank last. Leave out barred and retired entries. */
    public AccountLines(List<Entry> inRankOrder) {
        this.entries = List.copyOf(inRankOrder);
        this.below = new int[entries.size()];
        Arrays.fill(below, LineRules.NONE);
        List<Integer> upwards = IntStream.range(0, entries.size())
                .boxed()
                .sorted(Comparator.comparing(entries::get, BY_LINE.thenComparing(Entry::precedence)))
                .toList();
        int previous = LineRules.NONE;
        for (int entry : upwards) {
            if (previous != LineRules.NONE && BY_LINE.compare(entries.get(previous), entries.get(entry)) == 0) {
                below[entry] = previous;
                tops.clear(previous);
            }
            tops.set(entry);
            previous = entry;
        }
    }

    /** Each line's last word, a bid or a withdrawal, in rank order. */
    public IntStream tops() {
        return tops.stream();
    }

    public boolean isTop(int entry) {
        return tops.get(entry);
    }

    /** The bids among the {@link #tops}, whether or not they are funded. */
    public IntStream standing() {
        return tops().filter(entry -> !entries.get(entry).precedence().withdrawal());
    }

    /** The standing bids whose deposits do not fit. It is empty exactly if they all fit together. */
    public BitSet unfunded(Money funds) {
        BitSet unfunded = new BitSet();
        LineRules.fund(this, standing().toArray(), funds.cents(), unfunded::set);
        return unfunded;
    }

    /** The standing bids' deposits, or {@link Long#MAX_VALUE} if they come to more. */
    public long standingDepositsCents() {
        return standing()
                .mapToLong(this::depositCents)
                .reduce(0, (sum, cents) -> Math.min(sum, Long.MAX_VALUE - cents) + cents);
    }

    /** The entry whose rank this standing bid has in a tie. */
    public int tieEntry(int bid) {
        return LineRules.tieEntry(this, bid, entry -> entries.get(entry).amountCents());
    }

    @Override
    public int below(int entry) {
        return below[entry];
    }

    @Override
    public long depositCents(int entry) {
        return entries.get(entry).depositCents();
    }

    @Override
    public boolean ranksBefore(int entry, int other) {
        return entry < other;
    }
}
