package gavel.protocol.api;

import java.util.BitSet;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * What an account does not ask for among its own entries. That is never a commit.
 *
 * @param since it does ask for those with this revision or a higher one
 * @param lots and for all on these lots, by the remainders of their positions. That keeps the question short
 * @param set if present, it asks besides only for plain bids and for entries with this revision. Otherwise for all that are in no set
 */
public record Omission(long since, BitSet lots, OptionalLong set) {
    public static final int LOT_CLASSES = 1024;
    public static final Omission NONE = below(0, IntStream.empty());

    /** Leaves out only members of sets. */
    public static Omission below(long since, IntStream exceptLots) {
        return new Omission(since, classes(exceptLots), OptionalLong.empty());
    }

    /** Leaves out single entries too. */
    public static Omission ofAllBut(long since, IntStream lots, long set) {
        return new Omission(since, classes(lots), OptionalLong.of(set));
    }

    public static BitSet parseLots(String hex) {
        return BitSet.valueOf(HexFormat.of().parseHex(hex));
    }

    public boolean leavesOut(long revision, int lot, boolean isMember) {
        return revision < since
                && !lots.get(lot % LOT_CLASSES)
                && (set.isPresent() ? revision != 0 && revision != set.getAsLong() : isMember);
    }

    String query() {
        return since == 0
                ? ""
                : "?since=" + since
                        + (lots.isEmpty() ? "" : "&lots=" + HexFormat.of().formatHex(lots.toByteArray()))
                        + (set.isEmpty() ? "" : "&set=" + set.getAsLong());
    }

    private static BitSet classes(IntStream lots) {
        return lots.map(lot -> lot % LOT_CLASSES).collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
