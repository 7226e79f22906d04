package gavel.protocol.ledger;

import gavel.crypto.sign.VerifyingKey;
import java.util.List;
import java.util.Map;

/**
 * The accounts as one auction sees them, by dense number. Until the close entry it follows the ledger and belongs to
 * the ledger's thread. The one that an auction has from then on never changes, and is safe on any thread.
 */
public final class Bidders {
    private final List<Accounts.Row> rows;
    private final Map<VerifyingKey, Integer> byKey;
    private final int auction;

    Bidders(List<Accounts.Row> rows, Map<VerifyingKey, Integer> byKey, int auction) {
        this.rows = rows;
        this.byKey = byKey;
        this.auction = auction;
    }

    /** The account's number, or -1 if this key may not bid in this auction. */
    public int number(VerifyingKey key) {
        Integer number = byKey.get(key);
        return number != null && number < rows.size() && account(number).admits(key, auction) ? number : -1;
    }

    public int count() {
        return rows.size();
    }

    public String name(int number) {
        return account(number).name();
    }

    public int shard(int number) {
        return rows.get(number).shard();
    }

    /** What the account's deposits in this auction may add up to. */
    public long fundsCents(int number) {
        return account(number).fundsCents(auction);
    }

    private Account account(int number) {
        return rows.get(number).account();
    }
}
