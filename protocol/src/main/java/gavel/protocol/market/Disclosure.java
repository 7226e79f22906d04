package gavel.protocol.market;

/** Who may read the rows after the close. The ordinals are stored. */
public enum Disclosure {
    PUBLIC,
    /** Only their owner, the exchange and its auditors. Anyone else gets each lot's bulletin. */
    CONFIDENTIAL
}
