package gavel.core.book;

import gavel.core.book.LineTops.Top;
import gavel.core.book.PendingWalks.Walk;
import gavel.protocol.bid.Line;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The latest sweep of each key, and of each of its lots. Each is kept as a withdrawal, on a line that no entry can name.
 *
 * <p>All the sweeps that come while a key has {@link PendingWalks} share one further walk, so they cannot pile up work.
 */
final class Floors {
    /** In place of a lot. */
    static final int EVERY_LOT = Character.MAX_VALUE + 1;

    private static final Line FLOOR = new Line(0, 0);

    private final LineTops lines;
    private final PendingWalks walks;
    private final IntConsumer cover;
    private final BitSet sweepers = new BitSet();

    /** The keys whose shared walk has yet to begin. */
    private final Set<Integer> due = new HashSet<>();

    /** @param cover raises a line to the floor that is {@link #over} it by then */
    Floors(LineTops lines, PendingWalks walks, IntConsumer cover) {
        this.lines = lines;
        this.walks = walks;
        this.cover = cover;
    }

    /** Keeps the floor and has the lines under it covered, or returns false if there is a higher one. */
    boolean lift(int key, int lot, Top floor) {
        int row = lines.add(key, lot, FLOOR);
        if (lines.top(row).filter(top -> top.revision() >= floor.revision()).isPresent()) {
            return false;
        }
        sweepers.set(key);
        lines.setTop(row, floor);
        coverAll(key, lot);
        return true;
    }

    /** Has the key's lines on the lot covered, now or later. */
    void coverAll(int key, int lot) {
        if (!walks.has(key)) {
            walks.begin(key, new Walk(() -> inReach(key, lot), cover));
        } else if (due.add(key)) {
            walks.add(key, new Walk(() -> beginShared(key), cover));
        }
    }

    /** The higher of the floors of the line's lot and key. */
    Optional<Top> over(int line) {
        int key = lines.key(line);
        if (!sweepers.get(key)) {
            return Optional.empty();
        }
        Optional<Top> ofKey = lines.top(lines.find(key, EVERY_LOT, FLOOR));
        return lines.top(lines.find(key, lines.lot(line), FLOOR))
                .filter(ofLot ->
                        ofKey.isEmpty() || ofLot.revision() > ofKey.get().revision())
                .or(() -> ofKey);
    }

    /** Among others. A liar can put a new key in every sweep, so a key with few lines must leave no walk behind. */
    private IntStream inReach(int key, int lot) {
        return lot == EVERY_LOT || lines.ofKey(key).limit(PendingWalks.TURN).count() < PendingWalks.TURN
                ? lines.ofKey(key)
                : lines.near(key, lot);
    }

    private IntStream beginShared(int key) {
        due.remove(key);
        return lines.ofKey(key);
    }
}
