package gavel.protocol.opening;

import gavel.crypto.group.Element;
import gavel.crypto.group.Group;
import gavel.crypto.group.Scalar;
import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.SealedScalar;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Labels;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A validator's blind z_j for one auction, as it enters the log: sealed to the cluster's key, with a proof that it will
 * open.
 *
 * @param key Z_j = z_j G
 */
public record ProvedBlind(Digest auction, int validator, Element key, SealedScalar sealed, Signature signature) {
    private static final Domain SIGNED = new Domain("proved-blind-signature");

    /** A proof takes 720 multiplications, and comes again in each block that is proposed with it. */
    private static final RecentVerdicts PROOFS = new RecentVerdicts();

    public static ProvedBlind make(
            Cluster cluster, Digest auction, int validator, Scalar blind, SigningKey identity, RandomGenerator random) {
        SealedScalar sealed = SealedScalar.seal(cluster.key(), Labels.blind(auction, validator), blind, random);
        return sign(auction, validator, Group.standard().generator().multiply(blind), sealed, identity);
    }

    public static ProvedBlind sign(
            Digest auction, int validator, Element key, SealedScalar sealed, SigningKey identity) {
        return new ProvedBlind(
                auction, validator, key, sealed, identity.sign(SIGNED.hash(auction, validator, key, sealed)));
    }

    public boolean verify(Cluster cluster) {
        Digest signed = SIGNED.hash(auction, validator, key, sealed);
        return cluster.has(validator)
                && cluster.identity(validator).verify(signed, signature)
                && PROOFS.verdict(
                        List.of(cluster.key(), signed),
                        () -> sealed.proves(cluster.key(), Labels.blind(auction, validator), key));
    }

    /** What the ledger keeps of it. Each copy has the signature of the whole, and does not verify alone. */
    public List<Blind> copies() {
        return sealed.copies().stream()
                .map(copy -> new Blind(auction, validator, key, copy, signature))
                .toList();
    }
}
