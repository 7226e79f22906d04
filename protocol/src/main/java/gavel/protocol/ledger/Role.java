package gavel.protocol.ledger;

import java.util.Locale;

/** What a key that the exchange's root has granted may do. Every such key may read the log and all that is settled. */
public enum Role {
    /** Lists auctions, and gives every order about one. */
    MARKET,
    /** Enrols traders, and changes their keys, standing and allowances. */
    ACCOUNTS,
    /** Credits and pays out. */
    MONEY,
    /** Gives no order. */
    READ;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
