package gavel.node.api;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.api.KeyRights;
import gavel.protocol.ledger.Ledger;
import gavel.wire.Digest;
import java.util.Optional;

/** The refusals of a key that lacks the {@link KeyRights right} to read. */
final class KeyObjections {
    private KeyObjections() {}

    /** Why the key may not read the account's balance, or speak for it on a connection. */
    static Optional<Problem> objection(Ledger ledger, String name, VerifyingKey key) {
        return ledger.account(key)
                .filter(account -> account.name().equals(name))
                .map(account -> KeyRights.objection(ledger, account, key).flatMap(KeyObjections::forbidden))
                .orElseGet(() -> forbidden("no account " + name + " has this key"));
    }

    /** Why the key may not read its account's entries in an auction. */
    static Optional<Problem> objection(Ledger ledger, Digest auction, VerifyingKey key) {
        if (ledger.auction(auction).isEmpty() && ledger.ended(auction).isEmpty()) {
            return Optional.of(new Problem(Problem.Kind.NOT_FOUND, "there is no auction " + auction));
        }
        return ledger.account(key)
                .map(account ->
                        KeyRights.objection(ledger, account, key, auction).flatMap(KeyObjections::forbidden))
                .orElseGet(() -> forbidden("no account has this key"));
    }

    private static Optional<Problem> forbidden(String detail) {
        return Optional.of(new Problem(Problem.Kind.FORBIDDEN, detail));
    }
}
