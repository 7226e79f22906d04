package gavel.protocol.market;

/** Who may read the rows after the close. The ordinals are stored. */
public enum Disclosure {
    PUBLIC,
    /** Only their owner, the exchange and its auditors. The ledger refuses such a listing, since no route obeys it yet. */
    CONFIDENTIAL
}
