package gavel.protocol.ledger;

/** What one auction makes of one key. */
public enum KeyStatus {
    /** It may bid. */
    ADMITTED,

    /** It is no account's key in this auction. */
    UNKNOWN,

    /** It was the account's key in this auction until the exchange revoked it. None of its entries counts. */
    REVOKED,

    /** It is the account's key in this auction, but the account is suspended. None of its entries counts. */
    SUSPENDED
}
