package gavel.core.opening;

import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Elements;
import gavel.protocol.Cluster;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.opening.Bodies;
import gavel.protocol.opening.Chunk;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.Openable;
import gavel.protocol.opening.Opened;
import gavel.protocol.opening.Sealed;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One chunk's ciphertexts where they lie, in firm batches or in the listing. Their proofs are checked when a job first
 * needs that, which in a third of the validators is never. Safe for any thread.
 */
final class Source {
    /** A chunk's first entries, checked before it was whole, and this validator's blinded shares of them. */
    record Prefix(Chunk checked, Elements shares) {
        int size() {
            return checked.bodies().openable().size();
        }

        Prefix followedBy(Prefix more) {
            return new Prefix(checked.followedBy(more.checked), shares.followedBy(more.shares));
        }
    }

    private final int size;
    private final long stampNs;
    private final IntFunction<Sealed> sealed;
    private final Optional<Prefix> prefix;

    /** Of what follows the prefix. */
    private final Supplier<Chunk> check;

    private volatile @Nullable Chunk rest;
    private volatile @Nullable Chunk checked;

    private Source(int size, long stampNs, IntFunction<Sealed> sealed, Optional<Prefix> prefix, Supplier<Chunk> check) {
        this.size = size;
        this.stampNs = stampNs;
        this.sealed = sealed;
        this.prefix = prefix;
        this.check = check;
    }

    static Source ofReserves(Cluster cluster, Digest auction, ChunkId id, List<Ciphertext> reserves) {
        return new Source(
                Math.min(id.end(), reserves.size()) - id.start(),
                Long.MAX_VALUE,
                position -> new Sealed.Reserve(reserves.get(id.start() + position)),
                Optional.empty(),
                () -> Chunk.ofReserves(cluster, auction, id, reserves));
    }

    /** {@code firm} are the lane's batches so far, and have all of the chunk. */
    static Source ofBids(
            Cluster cluster, Digest auction, ChunkId id, List<CheckedBatch> firm, Optional<Prefix> prefix) {
        int end = Math.min(id.end(), Opened.length(firm));
        List<CheckedBatch> batches = holding(firm, id.start(), end);
        return new Source(
                end - id.start(),
                end == id.end() ? batches.getLast().batch().stampNs() : Long.MAX_VALUE,
                position -> bid(auction, batches, id.start() + position),
                prefix,
                () -> Chunk.ofBids(
                        cluster, auction, id.start() + prefix.map(Prefix::size).orElse(0), end, batches));
    }

    int size() {
        return size;
    }

    /** Whether it was whole before this time. The reserves and the end of a lane have no such time. */
    boolean isOlderThan(long wallNs) {
        return stampNs < wallNs;
    }

    /** For jobs alone: the first call is costly. */
    synchronized Chunk checked() {
        Chunk whole = checked;
        if (whole == null) {
            whole = prefix.map(first -> first.checked.followedBy(rest())).orElseGet(this::rest);
            checked = whole;
        }
        return whole;
    }

    /** Lets go of what the check found, an eighth of an entry's memory. A chunk that has its combination needs it no more. */
    void forgetCheck() {
        checked = null;
        rest = null;
    }

    /** For jobs alone. */
    Elements shares(Gate.Permit permit, Form form) {
        Chunk whole = checked();
        return prefix.filter(_ -> form == Form.BLINDED)
                .map(first -> first.shares.followedBy(permit.shares(rest())))
                .orElseGet(() -> permit.shares(whole));
    }

    private synchronized Chunk rest() {
        Chunk found = rest;
        if (found == null) {
            found = check.get();
            rest = found;
        }
        return found;
    }

    /** For jobs alone. {@code openable} must be what a check of this chunk finds, whoever made it. */
    Bodies bodies(Openable openable) {
        Chunk chunk = checked;
        return chunk == null ? new Bodies(openable, sealed) : chunk.bodies();
    }

    private static Sealed bid(Digest auction, List<CheckedBatch> batches, int place) {
        StampedBatch batch = batches.get(holding(batches, place)).batch();
        return new Sealed.Bid(auction, batch.entries(), place - batch.header().first());
    }

    /** A copy of those of a lane's batches that have its positions from {@code from} until before {@code to}. */
    static List<CheckedBatch> holding(List<CheckedBatch> firm, int from, int to) {
        return List.copyOf(firm.subList(holding(firm, from), holding(firm, to - 1) + 1));
    }

    /** Which of these consecutive batches has the entry at this place in the lane. */
    private static int holding(List<CheckedBatch> batches, int place) {
        int low = 0;
        for (int high = batches.size() - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (batches.get(middle).batch().header().end() > place) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
