package gavel.core.message;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.function.BooleanSupplier;

/** A validator's own word that its process in this shard has started for the {@code number}th time. */
public record Boot(int validator, int number, Signature signature) {
    private static final Domain SIGNED = new Domain("boot");

    public static Boot sign(Cluster cluster, int shard, int validator, int number, SigningKey identity) {
        return new Boot(validator, number, identity.sign(signed(cluster, shard, validator, number)));
    }

    public BooleanSupplier check(Cluster cluster, int shard, Checks checks) {
        return checks.signature(validator, signed(cluster, shard, validator, number), signature);
    }

    private static Digest signed(Cluster cluster, int shard, int validator, int number) {
        return SIGNED.hash(cluster.id(), shard, validator, number);
    }
}
