package gavel.protocol.market;

/** What makes sure that a winner can pay. The ordinals are stored. */
public enum Collateral {
    /** Each bid carries a public deposit that covers it. */
    DEPOSIT,
    /** Bids carry no deposit. After the opening, each account's are held against its funds by the {@link CreditLimit}. */
    LIMIT
}
