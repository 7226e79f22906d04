package gavel.protocol.api;

import java.util.BitSet;
import java.util.HexFormat;
import java.util.stream.IntStream;

/**
 * The members of sets that an account does not ask for among its own entries.
 *
 * @param since it does ask for those with this revision or a higher one
 * @param lots and for all on these lots, by the remainders of their positions. That keeps the question short
 */
public record Omission(long since, BitSet lots) {
    public static final int LOT_CLASSES = 1024;
    public static final Omission NONE = below(0, IntStream.empty());

    public static Omission below(long since, IntStream exceptLots) {
        return new Omission(
                since, exceptLots.map(lot -> lot % LOT_CLASSES).collect(BitSet::new, BitSet::set, BitSet::or));
    }

    public static BitSet parseLots(String hex) {
        return BitSet.valueOf(HexFormat.of().parseHex(hex));
    }

    public boolean leavesOut(long revision, int lot) {
        return revision < since && !lots.get(lot % LOT_CLASSES);
    }

    String query() {
        return since == 0
                ? ""
                : "?since=" + since
                        + (lots.isEmpty() ? "" : "&lots=" + HexFormat.of().formatHex(lots.toByteArray()));
    }
}
