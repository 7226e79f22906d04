package gavel.client.trader;

/** One row of a direct instruction. It says what a line is to hold, whatever that holds now. */
public sealed interface Put {
    /** Places the bid, or changes the one on its line. */
    record Bid(Wish wish) implements Put {}

    /** Its name has a lot, with or without a line. */
    record Withdrawal(BidName name) implements Put {
        public Withdrawal {
            if (name.lot().isEmpty() || !name.isOnlyPlace()) {
                throw new IllegalArgumentException(
                        name.mistake("a direct withdrawal reads no bids, so it gives only a lot and perhaps a line"));
            }
        }
    }

    static Put bid(Wish wish) {
        return new Bid(wish);
    }

    /** With an empty line it withdraws all of the lot's bids. */
    static Put withdrawal(String lot, String line) {
        return new Withdrawal(BidName.onLine(lot, line));
    }
}
