package gavel.protocol.opening;

import gavel.crypto.tdh2.CheckedCiphertexts;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.Tdh2;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Labels;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A run of one auction's ciphertexts, each checked against a label that was computed here from that auction's id. So
 * nothing sealed for another auction, slot or lot is ever among its {@link #ciphertexts()}. Neither is a bid with a bad
 * signature: that stays sealed.
 */
public final class Chunk {
    private final Digest auction;
    private final CheckedCiphertexts ciphertexts;
    private final Bodies bodies;

    /** Gathers a run, one position after another. */
    static final class Builder {
        private final Digest auction;
        private final List<Digest> labels = new ArrayList<>();
        private final List<Sealed> sealed = new ArrayList<>();
        private final List<Integer> positions = new ArrayList<>();
        private int size;

        Builder(Digest auction) {
            this.auction = auction;
        }

        void entry(Entries entries, int index, int shard, boolean wellSigned) {
            if (wellSigned && entries.isSealed(index)) {
                add(Labels.bid(entries.slot(auction, shard, index)), new Sealed.Bid(auction, entries, index));
            }
            size++;
        }

        void reserve(int lot, Ciphertext reserve) {
            if (reserve.body().length == Amounts.SIZE) {
                add(Labels.reserve(auction, lot), new Sealed.Reserve(reserve));
            }
            size++;
        }

        Chunk check(Cluster cluster) {
            return new Chunk(
                    this,
                    Tdh2.check(
                            cluster.key(),
                            labels,
                            sealed.stream().map(Sealed::ciphertext).toList()));
        }

        private void add(Digest label, Sealed ciphertext) {
            labels.add(label);
            sealed.add(ciphertext);
            positions.add(size);
        }
    }

    private Chunk(Builder from, CheckedCiphertexts ciphertexts) {
        this.auction = from.auction;
        this.ciphertexts = ciphertexts;
        BitSet open = new BitSet();
        int[] indexAt = new int[from.size];
        ciphertexts.valid().stream().forEach(i -> {
            open.set(from.positions.get(i));
            indexAt[from.positions.get(i)] = i;
        });
        this.bodies = new Bodies(Openable.of(from.size, open), position -> from.sealed.get(indexAt[position]));
    }

    private Chunk(Digest auction, CheckedCiphertexts ciphertexts, Bodies bodies) {
        this.auction = auction;
        this.ciphertexts = ciphertexts;
        this.bodies = bodies;
    }

    /** Checks the entries that fall in {@code id}, given consecutive batches of its lane that have all of them. */
    public static Chunk ofBids(Cluster cluster, Digest auction, ChunkId id, List<CheckedBatch> batches) {
        return ofBids(cluster, auction, id.start(), id.end(), batches);
    }

    /** The same for the lane's positions from {@code from} until before {@code to}. */
    public static Chunk ofBids(Cluster cluster, Digest auction, int from, int to, List<CheckedBatch> batches) {
        Builder chunk = new Builder(auction);
        for (CheckedBatch checked : batches) {
            BatchHeader header = checked.batch().header();
            int end = Math.min(to, header.end()) - header.first();
            for (int i = Math.max(from - header.first(), 0); i < end; i++) {
                chunk.entry(
                        checked.batch().entries(),
                        i,
                        header.shard(),
                        checked.wellSigned().get(i));
            }
        }
        return chunk.check(cluster);
    }

    /** Checks the reserves that fall in {@code id}, given every lot's. */
    public static Chunk ofReserves(Cluster cluster, Digest auction, ChunkId id, List<Ciphertext> reserves) {
        Builder chunk = new Builder(auction);
        for (int lot = id.start(); lot < Math.min(id.end(), reserves.size()); lot++) {
            chunk.reserve(lot, reserves.get(lot));
        }
        return chunk.check(cluster);
    }

    /** This run and the next as one. */
    public Chunk followedBy(Chunk more) {
        if (!auction.equals(more.auction)) {
            throw new IllegalArgumentException("ciphertexts of auction " + more.auction + " are not of " + auction);
        }
        return new Chunk(auction, ciphertexts.followedBy(more.ciphertexts), bodies.followedBy(more.bodies));
    }

    public Digest auction() {
        return auction;
    }

    public CheckedCiphertexts ciphertexts() {
        return ciphertexts;
    }

    public Bodies bodies() {
        return bodies;
    }

    /** See {@link Bodies#amounts}. */
    public long[] amounts(Elements keys) {
        return bodies.amounts(keys);
    }
}
