package gavel.protocol.quorum;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.wire.Digest;
import gavel.wire.Domain;

/** One process's signature on a statement. A statement is a digest from a domain of its own. */
public record Vote(int validator, long timeNs, Boots boots, Signature signature) implements Voice {
    private static final Domain SIGNED = new Domain("vote");

    public static Vote cast(
            Cluster cluster, int shard, Digest statement, int validator, long timeNs, Boots boots, SigningKey key) {
        return new Vote(
                validator, timeNs, boots, key.sign(signed(cluster, shard, statement, validator, timeNs, boots)));
    }

    /** What the signature of a vote with these parts is over. */
    public static Digest signed(Cluster cluster, int shard, Digest statement, int validator, long timeNs, Boots boots) {
        return SIGNED.hash(cluster.id(), shard, statement, validator, timeNs, boots);
    }
}
