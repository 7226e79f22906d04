package gavel.protocol.quorum;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.Collections;
import java.util.List;

/** One process's signature on a statement. A statement is a digest from a domain of its own. */
public record Vote(int validator, long timeNs, Boots boots, Signature signature) implements Voice {
    private static final Domain SIGNED = new Domain("vote");

    public static Vote cast(
            Cluster cluster, int shard, Digest statement, int validator, long timeNs, Boots boots, SigningKey key) {
        return cast(cluster, shard, List.of(statement), validator, timeNs, boots, key)
                .getFirst();
    }

    /** Signs the statements together, which costs little more than signing one. */
    public static List<Vote> cast(
            Cluster cluster,
            int shard,
            List<Digest> statements,
            int validator,
            long timeNs,
            Boots boots,
            SigningKey key) {
        List<Digest> signed = statements.stream()
                .map(statement -> signed(cluster, shard, statement, validator, timeNs, boots))
                .toList();
        return SigningKey.signAll(Collections.nCopies(signed.size(), key), signed).stream()
                .map(signature -> new Vote(validator, timeNs, boots, signature))
                .toList();
    }

    /** What the signature of a vote with these parts is over. */
    public static Digest signed(Cluster cluster, int shard, Digest statement, int validator, long timeNs, Boots boots) {
        return SIGNED.hash(cluster.id(), shard, statement, validator, timeNs, boots);
    }
}
