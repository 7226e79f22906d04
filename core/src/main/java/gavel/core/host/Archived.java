package gavel.core.host;

import gavel.wire.Digest;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The ended auctions that have left the store for an archive, and that must not be copied back. An administrator may move one at
 * any time. Its mark is set in the write that deletes it, and is cleared only when all of it is back.
 */
public final class Archived {
    /** The value is false for a cancelled auction that only counts as archived until peers can give it. */
    public static final Table<Boolean> TABLE = new Table<>("archived", Boolean.class);

    /** Those of them whose rows are still here, since nothing else names the winners of a divisible lot. */
    public static final Table<Boolean> WITH_ROWS = new Table<>("archived-with-rows", Boolean.class);

    /** What a read needs of an auction. */
    public enum Part {
        /** The sealed bids and their shares. */
        BIDS,
        ROWS
    }

    private Archived() {}

    public static boolean has(Store store, Digest auction) {
        return TABLE.get(store, auction).isPresent();
    }

    public static boolean has(Store store, Digest auction, Part part) {
        return has(store, auction)
                && (part == Part.BIDS || WITH_ROWS.get(store, auction).isEmpty());
    }

    /** For a read that concludes something from what it does not find. It is empty if part of the auction may have been away. */
    public static <T> Optional<T> unless(Store store, Digest auction, Part part, Supplier<T> read) {
        return has(store, auction, part)
                ? Optional.empty()
                : Optional.of(read.get()).filter(_ -> !has(store, auction, part));
    }
}
