package gavel.protocol;

import gavel.crypto.sign.VerifyingKey;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.wire.Digest;
import gavel.wire.Domain;

/** The content of the cluster file: all that anyone needs to verify anything the cluster says. */
public final class Cluster {
    private static final Domain ID = new Domain("cluster");
    private static final Domain SHARD = new Domain("shard");

    private final Roster roster;
    private final ThresholdKey key;
    private final Digest id;

    public Cluster(Roster roster, ThresholdKey key) {
        if (key.threshold() != roster.threshold()
                || key.shareKeys().size() != roster.members().size()) {
            throw new IllegalArgumentException("the key was made for another threshold or number of validators");
        }
        this.roster = roster;
        this.key = key;
        this.id = ID.hash(roster.id(), key);
    }

    public Roster roster() {
        return roster;
    }

    public ThresholdKey key() {
        return key;
    }

    public Digest id() {
        return id;
    }

    /** n. Validators are numbered from 1 to this. */
    public int size() {
        return roster.members().size();
    }

    /** q. */
    public int quorum() {
        return roster.threshold();
    }

    /** 2q - n: what any two quorums share, and so the fewest validators that include an honest one. */
    public int overlap() {
        return 2 * quorum() - size();
    }

    public int shards() {
        return roster.shards();
    }

    public boolean has(int validator) {
        return validator >= 1 && validator <= size();
    }

    public VerifyingKey identity(int validator) {
        return roster.member(validator).identity();
    }

    public int shardOf(String account) {
        int first = roster.accountsFrom().orElse(0);
        return first + (int) Long.remainderUnsigned(SHARD.hash(account).w0(), shards() - first);
    }
}
