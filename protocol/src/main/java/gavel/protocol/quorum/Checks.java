package gavel.protocol.quorum;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SignatureBatch;
import gavel.protocol.Cluster;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Verifies validators' signatures together. Each method returns a verdict to ask for later; the first one asked for
 * verifies all that were added, and nothing can be added after that.
 */
public final class Checks {
    public static final BooleanSupplier FAILED = () -> false;

    private final Cluster cluster;
    private final SignatureBatch batch = SignatureBatch.ofFrequentKeys();
    private @Nullable BitSet valid;

    public Checks(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Verifies one certificate alone. */
    public static boolean certifies(Cluster cluster, int shard, Digest statement, Certificate certificate) {
        return new Checks(cluster).certificate(shard, statement, certificate).getAsBoolean();
    }

    public static BooleanSupplier all(List<BooleanSupplier> verdicts) {
        return () -> verdicts.stream().allMatch(BooleanSupplier::getAsBoolean);
    }

    public BooleanSupplier certificate(int shard, Digest statement, Certificate certificate) {
        List<Vote> votes = certificate.votes();
        return Voice.isQuorum(cluster, votes)
                ? all(votes.stream().map(vote -> vote(shard, statement, vote)).toList())
                : FAILED;
    }

    public BooleanSupplier vote(int shard, Digest statement, Vote vote) {
        if (!vote.belongsTo(cluster)) {
            return FAILED;
        }
        Digest signed = Vote.signed(cluster, shard, statement, vote.validator(), vote.timeNs(), vote.boots());
        return signature(vote.validator(), signed, vote.signature());
    }

    public BooleanSupplier signature(int validator, Digest signed, Signature signature) {
        if (valid != null) {
            throw new IllegalStateException("these checks have already run");
        }
        if (!cluster.has(validator)) {
            return FAILED;
        }
        int position = batch.add(cluster.identity(validator), signed, signature);
        return () -> passed(position);
    }

    private boolean passed(int position) {
        if (valid == null) {
            valid = batch.verify();
        }
        return valid.get(position);
    }
}
