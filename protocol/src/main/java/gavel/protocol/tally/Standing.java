package gavel.protocol.tally;

/** What the bytes in the cut and the funds at the close decide about a slot, before any amount is known. The ordinals are stored. */
public enum Standing {
    /** A bid that holds its deposit. */
    FUNDED,
    /** No copy is signed by an account that may bid in this auction and shard. */
    BAD_SIGNATURE,
    /** A bid whose deposit no longer fitted its account's funds. */
    UNFUNDED,
    /** A bid that a later value of its line overrides. */
    WITHDRAWN,
    /** A withdrawal that is its line's last word. */
    APPLIED,
    /** A withdrawal that is overridden, or an entry of a form that this auction does not take. */
    VOID,
    /** An entry under a key that was revoked while the auction was open. */
    REVOKED,
    /** An entry of an account that was suspended while the auction was open. */
    SUSPENDED,
    /** A member of a set that the cut does not hold whole, with its commit. */
    INCOMPLETE,
    /** An entry on a lot that the exchange took out of the auction. */
    LOT_WITHDRAWN;

    private static final Standing[] ALL = values();

    static Standing numbered(int ordinal) {
        return ALL[ordinal];
    }

    /**
     * Whether the entry is its account's word on something for sale. Any other may be a forger's, a thief's or half of a
     * book, and gets no amount and no shares.
     */
    public boolean counts() {
        return switch (this) {
            case FUNDED, UNFUNDED, WITHDRAWN, APPLIED, VOID -> true;
            case BAD_SIGNATURE, REVOKED, SUSPENDED, INCOMPLETE, LOT_WITHDRAWN -> false;
        };
    }
}
