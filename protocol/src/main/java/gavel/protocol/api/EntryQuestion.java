package gavel.protocol.api;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An account's question to one validator: which of my entries do you hold that I do not know? Who bids on what is
 * private until the result, so the signature binds it to that validator, which cannot pass it on to another. Nobody else
 * sees it, so it needs no date, and a machine with a wrong clock can ask it. The signature is the same in
 * each question about an auction, so the validator has to check it only once.
 */
public record EntryQuestion(VerifyingKey key, Body body, Signature signature) {
    private static final Domain SIGNED = new Domain("entry-question");

    /**
     * What is asked.
     *
     * @param afterEnd whether the validator may answer only once it has logged the auction's end, and so takes no more
     * @param checked whether the validator must check the entries' signatures, and leave out forgeries. The asker checks
     *     them anyway, so it needs this only once it has been shown one
     * @param salt for the reply's sums
     * @param groups the {@link SlotPrefixes} groups to look in, as {@link java.util.BitSet#toByteArray} has them. With none, it asks for the sums.
     * @param known the prefixes in those groups that the account knows, end to end
     */
    public record Body(int validator, boolean afterEnd, boolean checked, long salt, byte[] groups, byte[] known) {
        public Body {
            if (groups.length > SlotPrefixes.GROUPS / Byte.SIZE || known.length % Long.BYTES != 0) {
                throw new IllegalArgumentException("it must have at most " + SlotPrefixes.GROUPS
                        + " groups, and whole prefixes of " + Long.BYTES + " bytes");
            }
        }
    }

    public static EntryQuestion sign(Cluster cluster, Digest auction, SigningKey key, Body body) {
        return new EntryQuestion(key.verifyingKey(), body, key.sign(signed(cluster, auction, body.validator())));
    }

    /** The key's signature for each validator, in their order. Together they cost little more than a few. */
    public static List<Signature> signatures(Cluster cluster, Digest auction, SigningKey key) {
        return SigningKey.signAll(
                Collections.nCopies(cluster.size(), key),
                IntStream.rangeClosed(1, cluster.size())
                        .mapToObj(validator -> signed(cluster, auction, validator))
                        .toList());
    }

    public boolean verify(Cluster cluster, Digest auction) {
        return key.verify(signed(cluster, auction, body.validator()), signature);
    }

    private static Digest signed(Cluster cluster, Digest auction, int validator) {
        return SIGNED.hash(cluster.id(), auction, validator);
    }
}
