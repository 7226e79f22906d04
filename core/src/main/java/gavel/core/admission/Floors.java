package gavel.core.admission;

import gavel.core.admission.KeyTotals.Sum;
import gavel.core.admission.LineTops.Top;
import gavel.protocol.bid.Line;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The latest sweep of each key, and of each of its lots. Each is kept as a withdrawal, on a line that no entry can name.
 *
 * <p>A sweep visits lines, so many sweeps over many lines could stall a validator. A key that has used up its share of visits
 * goes on holding the deposits of lines that only a sweep has ended. The tally frees them all the same.
 */
final class Floors {
    /** In place of a lot. */
    static final int EVERY_LOT = Character.MAX_VALUE + 1;

    private static final Line FLOOR = new Line(0, 0);
    private static final int VISITS_FOR_A_BID = 256;
    private static final int BIDS_IN_ADVANCE = 4_096;

    private final LineTops lines;
    private final KeyTotals keys;
    private final BitSet sweepers = new BitSet();

    Floors(LineTops lines, KeyTotals keys) {
        this.lines = lines;
        this.keys = keys;
    }

    /** Keeps the floor and gives each line that it covers, unless there is a higher one. */
    void lift(int key, int lot, Top floor, IntConsumer covered) {
        int row = lines.add(key, lot, FLOOR);
        if (lines.top(row).filter(top -> top.revision() >= floor.revision()).isPresent()
                || keys.get(key, Sum.SWEEPING) > keys.get(key, Sum.BIDS) + BIDS_IN_ADVANCE) {
            return;
        }
        sweepers.set(key);
        lines.setTop(row, floor);
        int[] visited = (lot == EVERY_LOT ? lines.ofKey(key) : lines.near(key, lot)).toArray();
        keys.add(key, Sum.SWEEPING, visited.length / VISITS_FOR_A_BID);
        IntStream.of(visited)
                .filter(line -> lot == EVERY_LOT || (lines.key(line) == key && lines.lot(line) == lot))
                .forEach(covered);
    }

    /** Those that cover a new line. */
    Stream<Top> over(int key, int lot) {
        return IntStream.of(lot, EVERY_LOT).boxed().flatMap(any -> lines.top(lines.find(key, any, FLOOR)).stream());
    }

    boolean hasAny(int key) {
        return sweepers.get(key);
    }
}
