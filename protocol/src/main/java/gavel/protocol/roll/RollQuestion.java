package gavel.protocol.roll;

import gavel.protocol.Cluster;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.List;
import java.util.Optional;
import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;

/**
 * A request to one validator for an {@link Extract}, or for one after another.
 *
 * @param nonce random, and new for each question
 * @param known how far the asker has its entries
 */
public record RollQuestion(Digest nonce, Optional<Signed> signed, List<Cursor> known) {
    private static final Domain SIGNED = new Domain("roll-question");
    private static final Domain SALT = new Domain("roll-salt");

    /** It names the validator, which therefore cannot pass the question on. */
    public record Signed(VerifyingKey key, Signature signature) {}

    public static RollQuestion anonymous(Digest nonce) {
        return new RollQuestion(nonce, Optional.empty(), List.of());
    }

    public static RollQuestion sign(Cluster cluster, int validator, Digest nonce, SigningKey key, List<Cursor> known) {
        Signature signature = key.sign(SIGNED.hash(cluster.id(), validator, nonce));
        return new RollQuestion(nonce, Optional.of(new Signed(key.verifyingKey(), signature)), known);
    }

    /** One that names no key needs no signature. */
    public boolean verify(Cluster cluster, int validator) {
        return signed.stream().allMatch(it -> it.key.verify(SIGNED.hash(cluster.id(), validator, nonce), it.signature));
    }

    /** @param serial differs for each extract, so that a leaf that stays the same does not show as such */
    public Asker asker(long serial) {
        return new Asker(SALT.hash(nonce, serial), signed.map(Signed::key));
    }
}
