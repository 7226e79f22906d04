package gavel.client.trader;

import java.util.List;
import java.util.Set;

/** One command of a trader. {@link Bids#plan} shows what it would do, and {@link Bids#send} does it. */
public sealed interface Request {
    /** New bids. One that stands already is not placed twice. */
    record Place(List<Wish> wishes) implements Request {}

    /** Makes the account's bids equal to these, all or nothing. An empty book withdraws every bid. */
    record Book(List<Wish> wishes) implements Request {}

    /**
     * The same for the lots of these borders, and it leaves all other bids alone.
     */
    record BorderBook(Set<String> borders, List<Wish> wishes) implements Request {
        public BorderBook {
            borders = Set.copyOf(borders);
            if (borders.isEmpty()) {
                throw new IllegalArgumentException("name at least one border for the book");
            }
        }
    }

    /** Whether it counts whole or not at all. */
    default boolean isABook() {
        return this instanceof Book || this instanceof BorderBook;
    }

    /** Sets and withdraws lines, whatever they hold. {@link Bids#put} sends it with no read. */
    record Puts(List<Put> rows) implements Request {}

    record Replace(List<Repricing> repricings) implements Request {}

    record Withdraw(List<BidName> names) implements Request {}

    /**
     * Places the bids that wait since a postponement, on the lines that have nothing in the new listing.
     *
     * @param without bids to leave out. They go on waiting
     */
    record Again(List<BidName> without) implements Request {}
}
