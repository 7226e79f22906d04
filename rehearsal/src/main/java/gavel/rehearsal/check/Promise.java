package gavel.rehearsal.check;

/** What a record is checked for. */
public enum Promise {
    /** The record has one line for every row, account and lot that it should have. */
    COMPLETE,
    /** An acknowledged bid is revealed exactly once, as it was sent, and nothing else is but bids that were sent. A
     * quorum shows it to its account from its receipt on. */
    SAVED,
    /** A refused bid does not count, and an acknowledged one is not a forgery. */
    REFUSED,
    /** Nothing sent or stamped after the close is acknowledged or revealed. */
    CLOSED,
    /** The revealed order agrees with the receipts, and with what the clients saw happen first. */
    ORDER,
    /** Each status follows from the workload and the revealed order. */
    STATUS,
    /** Every reader sees the same winner: the highest valid bid at or above the reserve, the earliest of equals. */
    WINNER,
    /** The winner pays its bid and every other cent comes back, or is held while the lots are sealed. */
    MONEY,
    /** Nothing opens before the close, without a quorum, or ahead of the rest. */
    SEALED,
    /** With a quorum, bids get receipts, none is passed over for later ones, and results come within 30 s. */
    PROGRESS
}
