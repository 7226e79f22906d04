package gavel.node.api;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.ledger.Account;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Ledger;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;

/**
 * Which keys may read an account's private affairs: its present one, and an earlier one where an auction still takes that.
 * A revoked key, or a suspended account's, may be in a thief's hands and reads nothing.
 */
final class KeyRights {
    private KeyRights() {}

    /** Why the key may not read the account's balance, or speak for it on a connection. */
    static Optional<Problem> objection(Ledger ledger, String name, VerifyingKey key) {
        return ledger.account(key)
                .filter(account -> account.name().equals(name))
                .map(account -> objection(
                        ledger,
                        account,
                        key,
                        ledger.unsettled().stream().map(Auction::id).toList()))
                .orElseGet(() -> forbidden("no account " + name + " has this key"));
    }

    /** Why the key may not read its account's entries in an auction. */
    static Optional<Problem> objection(Ledger ledger, Digest auction, VerifyingKey key) {
        if (ledger.auction(auction).isEmpty() && ledger.ended(auction).isEmpty()) {
            return Optional.of(new Problem(Problem.Kind.NOT_FOUND, "there is no auction " + auction));
        }
        return ledger.account(key)
                .map(account -> objection(ledger, account, key, List.of(auction)))
                .orElseGet(() -> forbidden("no account has this key"));
    }

    private static Optional<Problem> objection(
            Ledger ledger, Account account, VerifyingKey key, List<Digest> auctions) {
        if (ledger.isRevoked(key)) {
            return forbidden("the exchange has revoked this key of account " + account.name());
        }
        if (account.suspended()) {
            return forbidden("the exchange has suspended account " + account.name());
        }
        boolean taken = account.key().equals(key)
                || auctions.stream()
                        .anyMatch(auction -> ledger.keys(account, auction).key().equals(key));
        return taken ? Optional.empty() : forbidden("account " + account.name() + " has changed to another key");
    }

    private static Optional<Problem> forbidden(String detail) {
        return Optional.of(new Problem(Problem.Kind.FORBIDDEN, detail));
    }
}
