package gavel.protocol;

import gavel.crypto.sign.VerifyingKey;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * The content of the cluster file: all that anyone needs to verify anything the cluster says. Its shards are those of one {@link
 * Placement}, which is the roster's unless it came from {@link #under}.
 */
public final class Cluster {
    private static final Domain ID = new Domain("cluster");
    private static final Domain PLACEMENT = new Domain("placement");

    private final Roster roster;
    private final ThresholdKey key;
    private final Digest id;
    private final Placement placement;
    private final Optional<Digest> placementId;

    /** For each shard that has addresses in the roster, the placement that gave them. */
    private final List<Integer> addressesSince;

    public Cluster(Roster roster, ThresholdKey key) {
        this(roster, key, Placement.first(roster), Collections.nCopies(roster.addressedShards(), 0));
    }

    private Cluster(Roster roster, ThresholdKey key, Placement placement, List<Integer> addressesSince) {
        if (placement.shards() > roster.addressedShards()) {
            throw new IllegalArgumentException("shard " + roster.addressedShards() + " has no addresses");
        }
        if (key.threshold() != roster.threshold()
                || key.shareKeys().size() != roster.members().size()) {
            throw new IllegalArgumentException("the key was made for another threshold or number of validators");
        }
        this.roster = roster;
        this.key = key;
        this.id = ID.hash(roster.id(), key);
        this.placement = placement;
        this.placementId = placement.number() == 0 ? Optional.empty() : Optional.of(idOf(placement));
        this.addressesSince = addressesSince;
    }

    /** The same cluster with those shards. It keeps the addresses of all others that it knows, and never goes back to older ones. */
    public Cluster under(Placement other) {
        if (other.equals(placement)) {
            return this;
        }
        Roster addressed = roster;
        List<Integer> since = new ArrayList<>(addressesSince);
        for (Placement.Added added : other.added()) {
            if (added.since() >= addressesSince(added.shard())) {
                addressed = addressed.withShard(added.shard(), added.endpoints());
                since.addAll(Collections.nCopies(addressed.addressedShards() - since.size(), 0));
                since.set(added.shard(), added.since());
            }
        }
        return new Cluster(addressed, key, other, List.copyOf(since));
    }

    /** The same under the roster's placement. */
    public Cluster atFirst() {
        return under(Placement.first(roster));
    }

    public Placement placement() {
        return placement;
    }

    /** How auctions and rolls name its placement. It is empty for the roster's. */
    public Optional<Digest> placementId() {
        return placementId;
    }

    /** What administrators consent to. Whoever trusts it can take the placement from anyone. */
    public Digest idOf(Placement other) {
        return PLACEMENT.hash(id, other);
    }

    /** The number of the latest placement that is known to have added this shard, or 0. */
    public int addressesSince(int shard) {
        return shard < addressesSince.size() ? addressesSince.get(shard) : 0;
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
        return placement.shards();
    }

    public boolean has(int validator) {
        return validator >= 1 && validator <= size();
    }

    public VerifyingKey identity(int validator) {
        return roster.member(validator).identity();
    }

    public int shardOf(String account) {
        return placement.shardOf(account, firstWithAccounts());
    }

    /** The first shard that names hash to. */
    public int firstWithAccounts() {
        return (placement.number() == 0 ? roster.accountsFrom() : Roster.accountsFrom(shards())).orElse(0);
    }
}
