package gavel.protocol.ledger;

import gavel.crypto.sign.VerifyingKey;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The accounts as one auction sees them, by dense number. Until the close entry it follows the ledger and belongs to
 * the ledger's thread. The one that an auction has from then on never changes, and is safe on any thread.
 */
public final class Bidders {
    private static final AuctionKeys OF_A_LATECOMER = new AuctionKeys(NoKey.after(Digest.ZERO), List.of(), true);

    private final List<Accounts.Row> rows;
    private final Map<VerifyingKey, Integer> byKey;
    private final Bars bars;
    private final Supplier<EntryAllowances> allowances;
    private final int auction;
    private final Digest id;

    Bidders(
            List<Accounts.Row> rows,
            Map<VerifyingKey, Integer> byKey,
            Bars bars,
            Supplier<EntryAllowances> allowances,
            int auction,
            Digest id) {
        this.rows = rows;
        this.byKey = byKey;
        this.bars = bars;
        this.allowances = allowances;
        this.auction = auction;
        this.id = id;
    }

    /**
     * The account's number, or -1 if this key could never bid in this auction. A key keeps its number when it is revoked or
     * its account is suspended during the auction, since its entries still have rows. So ask {@link #status} as well.
     */
    public int number(VerifyingKey key) {
        Integer number = byKey.get(key);
        if (number == null || number >= rows.size()) {
            return -1;
        }
        Account.Terms listed = account(number).termsIn(auction);
        boolean known = listed.key().equals(key) || keys(number).status(key) != KeyStatus.UNKNOWN;
        return known && !listed.suspended() ? number : -1;
    }

    /** It can change until the auction's first cut. A revoked key stays so, and a suspended account too. */
    public KeyStatus status(VerifyingKey key) {
        Integer number = byKey.get(key);
        return number == null || number >= rows.size()
                ? KeyStatus.UNKNOWN
                : keys(number).status(key);
    }

    /** Whether a revocation or a suspension has reached the auction, so that the key's entries must stay sealed. */
    public boolean isBarred(VerifyingKey key) {

        return number(key) >= 0 && status(key) != KeyStatus.ADMITTED;
    }

    /** It grows whenever a key's status may have changed. Only for the ledger's thread. */
    public int barCount() {
        return bars.count();
    }

    /** Of any account in the ledger. One that was enrolled after the close entry has no key here. */
    public AuctionKeys keys(int number) {
        return number < count()
                ? AuctionKeys.of(account(number).termsIn(auction), bars.of(number), id)
                : OF_A_LATECOMER;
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

    /** What the account's deposits in this auction may add up to. It is 0 for one enrolled after the close entry. */
    public long fundsCents(int number) {
        return number < count() ? account(number).fundsCents(auction) : 0;
    }

    public EntryAllowances allowances() {
        return allowances.get();
    }

    private Account account(int number) {
        return rows.get(number).account();
    }
}
