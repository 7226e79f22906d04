package gavel.protocol.roll;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.KeyRights;
import gavel.protocol.ledger.Account;
import gavel.protocol.ledger.AuctionKeys;
import gavel.protocol.ledger.Ledger;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * What a roll tells the holder of one key.
 *
 * @param account with nothing held, since validators differ about that
 * @param holdings for each unsettled auction with lines, and perhaps one that has just been settled, in which the key may read the account's entries
 */
public record Own(AccountInfo account, List<Holding> holdings) {
    public record Holding(AuctionKeys keys, Cursor cursor) {}

    /** All but the chains, in these auctions. It is empty unless the key may read an account of this shard. */
    public static Optional<Own> of(int shard, Ledger ledger, List<Digest> auctions, VerifyingKey key) {
        return ledger.account(key)
                .filter(account -> KeyRights.objection(ledger, account, key).isEmpty())
                .filter(account -> ledger.placements().present().shardOf(account.name()) == shard)
                .flatMap(account -> ledger.accountNumber(account.name()))
                .map(number -> new Own(
                        AccountInfo.of(ledger, number, Money.ZERO), holdings(shard, ledger, auctions, number, key)));
    }

    private static List<Holding> holdings(
            int shard, Ledger ledger, List<Digest> auctions, int number, VerifyingKey key) {
        Account account = ledger.account(number);
        List<Holding> holdings = new ArrayList<>();
        for (Digest auction : auctions) {
            AuctionKeys keys = ledger.keys(account, auction);
            // The account may have come here since an auction that is still in memory.
            boolean wasHere = ledger.placements().of(auction).shardOf(account.name()) == shard;
            if (wasHere && (account.key().equals(key) || keys.key().equals(key))) {
                holdings.add(new Holding(keys, Cursor.start(auction)));
            }
        }
        return holdings;
    }

    public Own with(Function<Holding, List<EntryChain>> chains) {
        List<Holding> filled = new ArrayList<>(holdings.size());
        for (Holding holding : holdings) {
            filled.add(new Holding(holding.keys, new Cursor(holding.cursor.auction(), chains.apply(holding))));
        }
        return new Own(account, filled);
    }
}
