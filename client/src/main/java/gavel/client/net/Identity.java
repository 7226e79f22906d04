package gavel.client.net;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.api.AccountProof;
import gavel.protocol.api.Urls;
import gavel.wire.Wire;

/** The account that a client's connections prove to be theirs. */
public record Identity(Cluster cluster, String account, SigningKey key) {
    boolean hasKeyOf(Identity other) {
        return key.verifyingKey().equals(other.key.verifyingKey());
    }

    /** No bid waits for this, and a connection on which it fails works all the same. */
    void proveOn(Link link) {
        var _ = link.call(Call.get(Urls.CONNECTION), false)
                .thenApply(reply -> reply.as(AccountProof.Challenge.class))
                .thenApply(challenge -> AccountProof.sign(cluster, link.validator(), challenge, account, key))
                .thenCompose(proof -> link.call(Call.post(Urls.CONNECTION, Wire.encode(proof)), false));
    }
}
