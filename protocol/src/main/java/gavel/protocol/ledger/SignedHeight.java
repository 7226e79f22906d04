package gavel.protocol.ledger;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.wire.Domain;

/** One validator's word that the log has had this many blocks. */
public record SignedHeight(int validator, long height, Signature signature) {
    private static final Domain SIGNED = new Domain("log-height");

    public static SignedHeight sign(Cluster cluster, int validator, SigningKey identity, long height) {
        return new SignedHeight(validator, height, identity.sign(SIGNED.hash(cluster.id(), height)));
    }

    public boolean verify(Cluster cluster) {
        return cluster.has(validator)
                && cluster.identity(validator).verify(SIGNED.hash(cluster.id(), height), signature);
    }
}
