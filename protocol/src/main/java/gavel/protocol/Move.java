package gavel.protocol;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Wire;
import java.util.Arrays;

/** A validator's own word that its process in a shard has changed machines for the {@code count}th time. */
public record Move(int validator, int shard, int count, Address address, Signature signature) {
    private static final Domain SIGNED = new Domain("move");
    private static final Domain IN_ADDED_SHARD = new Domain("move-in-added-shard");

    public static Move sign(Cluster cluster, int validator, int shard, int count, Address address, SigningKey key) {
        return new Move(validator, shard, count, address, key.sign(signed(cluster, validator, shard, count, address)));
    }

    /** Two spares that race may take the same count. Everybody then prefers the same one. */
    boolean outranks(Move other) {
        return count != other.count
                ? count > other.count
                : Arrays.compare(Wire.encode(address), Wire.encode(other.address)) > 0;
    }

    Digest signed(Cluster cluster) {
        return signed(cluster, validator, shard, count, address);
    }

    private static Digest signed(Cluster cluster, int validator, int shard, int count, Address address) {
        int since = cluster.addressesSince(shard);
        Digest move = SIGNED.hash(cluster.id(), validator, shard, count, address);
        return since == 0 ? move : IN_ADDED_SHARD.hash(move, since);
    }
}
