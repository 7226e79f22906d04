package gavel.protocol.api;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.ledger.Account;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Ledger;
import gavel.wire.Digest;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Which keys may read an account's private affairs: its present one, and an earlier one where an auction still takes that.
 * A revoked key, or a suspended account's, may be in a thief's hands and reads nothing.
 */
public final class KeyRights {
    private KeyRights() {}

    /** Why one of the account's keys may not read its balance. */
    public static Optional<String> objection(Ledger ledger, Account account, VerifyingKey key) {
        return objection(ledger, account, key, () -> ledger.unsettled().stream().map(Auction::id));
    }

    /** Why it may not read its entries in an auction that the ledger has listed. */
    public static Optional<String> objection(Ledger ledger, Account account, VerifyingKey key, Digest auction) {
        return objection(ledger, account, key, () -> Stream.of(auction));
    }

    private static Optional<String> objection(
            Ledger ledger, Account account, VerifyingKey key, Supplier<Stream<Digest>> auctions) {
        if (ledger.isRevoked(key)) {
            return Optional.of("the exchange has revoked this key of account " + account.name());
        }
        if (account.suspended()) {
            return Optional.of("the exchange has suspended account " + account.name());
        }
        boolean taken = account.key().equals(key)
                || auctions.get()
                        .anyMatch(auction -> ledger.keys(account, auction).key().equals(key));
        return taken ? Optional.empty() : Optional.of("account " + account.name() + " has changed to another key");
    }
}
