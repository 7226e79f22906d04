package gavel.client.policy;

import gavel.client.Fate;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One entry on its way, with what validators have said against it. */
public final class Parcel {
    /** When a quorum has no room, the rest get so long to answer. Liars may be among that quorum. */
    private static final long FOR_THE_REST_NS = Duration.ofSeconds(1).toNanos();

    private final Entries entries;
    private final int index;
    private final boolean change;
    private final CompletableFuture<Fate> fate = new CompletableFuture<>();
    private Map<Reason, ValidatorSet> refusers = Map.of();
    private long refusedNs;
    private boolean excluded;

    public Parcel(Entries entries, int index) {
        this(entries, index, false);
    }

    /** @param change whether it changes a bid, which the header of a line's value does not show unless it withdraws it */
    public Parcel(Entries entries, int index, boolean change) {
        if (entries.isOld()) {
            throw new IllegalArgumentException(
                    "no auction takes an entry that a release before 4.0.0 sealed: seal it again");
        }
        this.change = change || entries.isWithdrawal(index);
        this.entries = entries;
        this.index = index;
    }

    static byte[] bytes(List<Parcel> parcels) {
        byte[] bytes = new byte[parcels.size() * Entries.SIZE];
        for (int i = 0; i < parcels.size(); i++) {
            Parcel parcel = parcels.get(i);
            System.arraycopy(
                    parcel.entries.bytes(), parcel.index * Entries.SIZE, bytes, i * Entries.SIZE, Entries.SIZE);
        }
        return bytes;
    }

    /** Whoever completes it ends the tries. */
    public CompletableFuture<Fate> fate() {
        return fate;
    }

    /** Requests that mix several accounts' entries share one queue, and so keep their order. */
    static Window.Queue queue(List<Parcel> parcels, Digest auction) {
        VerifyingKey key = parcels.getFirst().key();
        return parcels.stream().allMatch(parcel -> parcel.key().equals(key))
                ? new Window.Queue(auction, Optional.of(key), parcels.getFirst().change)
                : new Window.Queue(auction, Optional.empty(), false);
    }

    private VerifyingKey key() {
        return entries.key(index);
    }

    Digest leaf() {
        return entries.leaf(index);
    }

    Digest slot(Digest auction, int shard) {
        return entries.slot(auction, shard, index);
    }

    /** Enough validators have signed that the cut lacks it. */
    void exclude() {
        excluded = true;
    }

    void refusedBy(int validator, Reason reason, long nowNs) {
        if (refusers.isEmpty()) {
            refusers = new EnumMap<>(Reason.class);
        }
        ValidatorSet earlier = refusers.getOrDefault(reason, ValidatorSet.NONE);
        if (!earlier.has(validator)) {
            refusers.put(reason, earlier.with(validator));
            refusedNs = nowNs;
        }
    }

    /**
     * A reason that more validators gave than may lie. Those that gave another are no witnesses to it. Each validator has
     * only a part of an account's room, so it takes a quorum to say that there is none.
     */
    Optional<Reason> believedReason(Cluster cluster, long nowNs) {
        if (excluded) {
            return Optional.of(Reason.CLOSED);
        }
        int forRoom = nowNs - refusedNs >= FOR_THE_REST_NS ? cluster.quorum() : cluster.size();
        for (Map.Entry<Reason, ValidatorSet> witnesses : refusers.entrySet()) {
            if (witnesses.getValue().size() >= (witnesses.getKey() == Reason.NO_ROOM ? forRoom : cluster.overlap())) {
                return Optional.of(witnesses.getKey());
            }
        }
        return Optional.empty();
    }
}
