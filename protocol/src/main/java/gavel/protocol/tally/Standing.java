package gavel.protocol.tally;

/** What the bytes in the cut and the funds at the close decide about a slot, before any amount is known. */
public enum Standing {
    /** A bid that holds its deposit. */
    FUNDED,
    /** No copy is signed by an account that may bid in this auction and shard. */
    BAD_SIGNATURE,
    /** A bid whose deposit no longer fitted its account's funds. */
    UNFUNDED,
    /** A bid that its account withdrew or replaced. */
    WITHDRAWN,
    /** A withdrawal that took its bid out, or an affirmation that let it stand. */
    APPLIED,
    /** A change that came second with its revision, or a withdrawal or affirmation that was overridden or had no bid to act on. */
    VOID,
    /** An entry under a key that was revoked while the auction was open. */
    REVOKED,
    /** An entry of an account that was suspended while the auction was open. */
    SUSPENDED
}
