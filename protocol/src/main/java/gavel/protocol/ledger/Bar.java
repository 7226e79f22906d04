package gavel.protocol.ledger;

import gavel.crypto.sign.VerifyingKey;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;

/**
 * What the ledger keeps of a revocation, or of a suspension that reached an open auction.
 *
 * @param account its number
 * @param replacement empty for a suspension. Otherwise every key that the account had before this one is revoked
 * @param auctions those in which it voided entries
 */
public record Bar(int account, Optional<VerifyingKey> replacement, List<Digest> auctions) {
    public Bar {
        auctions = List.copyOf(auctions);
    }
}
