package gavel.protocol.market;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How the exchange has changed the megawatts of an auction's lots since it listed them.
 *
 * @param amendments how many orders have amended it, which tells the later of two of these
 * @param amended what these lots offer in place of the listing's figure
 * @param curtailed what the awards of these lots have been cut to since the settlement
 * @param curtailedAt the height of each block that cut some
 */
public record Capacity(int amendments, List<Level> amended, List<Level> curtailed, List<Long> curtailedAt) {
    public static final Capacity AS_LISTED = new Capacity(0, List.of(), List.of(), List.of());

    /** The whole MW of the lot at a position in the listing. Lists of them are in rising order of that. */
    public record Level(int lot, int mw) {
        public Level {
            if (lot < 0 || mw < 0 || mw > Product.MAX_MW) {
                throw new IllegalArgumentException("the lot at position " + lot + " cannot have " + mw + " MW");
            }
        }

        /** Those of {@code newer}, and of {@code older} for the other lots. */
        public static List<Level> merge(Collection<Level> older, Collection<Level> newer) {
            SortedMap<Integer, Level> byLot = new TreeMap<>();
            Stream.concat(older.stream(), newer.stream()).forEach(level -> byLot.put(level.lot(), level));
            return List.copyOf(byLot.values());
        }

        /** Throws IllegalArgumentException unless each lot comes after the one before. */
        public static List<Level> rising(List<Level> levels) {
            for (int at = 1; at < levels.size(); at++) {
                if (levels.get(at - 1).lot() >= levels.get(at).lot()) {
                    throw new IllegalArgumentException("lots must come once each, in the listing's order");
                }
            }
            return List.copyOf(levels);
        }

        private static Optional<Integer> find(List<Level> levels, int lot) {
            int at = Collections.binarySearch(levels, new Level(lot, 0), Comparator.comparingInt(Level::lot));
            return at < 0 ? Optional.empty() : Optional.of(levels.get(at).mw());
        }
    }

    public Capacity {
        amended = Level.rising(amended);
        curtailed = Level.rising(curtailed);
        curtailedAt = List.copyOf(curtailedAt);
    }

    public Optional<Integer> amendedMw(int lot) {
        return Level.find(amended, lot);
    }

    public Optional<Integer> curtailedMw(int lot) {
        return Level.find(curtailed, lot);
    }

    /** It only rises. */
    public int version() {
        return amendments + curtailedAt.size();
    }

    public Capacity curtail(List<Level> lots, long height) {
        return new Capacity(
                amendments,
                amended,
                Level.merge(curtailed, lots),
                Stream.concat(curtailedAt.stream(), Stream.of(height)).toList());
    }

    /** What a record holds, so that an auction with no change keeps the encoding that it always had. */
    public Optional<Capacity> field() {
        return Optional.of(this).filter(capacity -> !capacity.equals(AS_LISTED));
    }
}
