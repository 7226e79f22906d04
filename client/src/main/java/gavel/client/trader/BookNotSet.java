package gavel.client.trader;

import gavel.client.ClusterException;

/** A book was sealed and could not be committed. It never counts, and nothing sends it later. */
public final class BookNotSet extends ClusterException {
    private static final long serialVersionUID = 1;

    BookNotSet(boolean refusal, String why) {
        super(refusal, "the book was not set, and the bids are as they were: " + why);
    }
}
