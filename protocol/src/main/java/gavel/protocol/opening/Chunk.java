package gavel.protocol.opening;

import gavel.crypto.tdh2.CheckedCiphertexts;
import gavel.crypto.tdh2.Tdh2;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Some of one auction's ciphertexts, each checked against a label that was computed here from that auction's id. So
 * nothing sealed for another auction, slot or lot is ever among its {@link #ciphertexts()}. Neither is a bid with a bad
 * signature: that stays sealed.
 */
public final class Chunk {
    private final Digest auction;
    private final CheckedCiphertexts ciphertexts;
    private final Openable openable;

    private Chunk(Digest auction, CheckedCiphertexts ciphertexts, Openable openable) {
        this.auction = auction;
        this.ciphertexts = ciphertexts;
        this.openable = openable;
    }

    static Chunk check(ThresholdKey key, Digest auction, List<Optional<Envelope>> all) {
        int[] positions = IntStream.range(0, all.size())
                .filter(at -> all.get(at).isPresent())
                .toArray();
        List<Envelope> sealed = all.stream().flatMap(Optional::stream).toList();
        CheckedCiphertexts ciphertexts = Tdh2.check(
                key,
                sealed.stream().map(Envelope::label).toList(),
                sealed.stream().map(Envelope::ciphertext).toList());
        BitSet open = new BitSet();
        ciphertexts.valid().stream().forEach(i -> open.set(positions[i]));
        return new Chunk(auction, ciphertexts, Openable.of(all.size(), open));
    }

    /** These and more as one. */
    public Chunk followedBy(Chunk more) {
        if (!auction.equals(more.auction)) {
            throw new IllegalArgumentException("ciphertexts of auction " + more.auction + " are not of " + auction);
        }
        return new Chunk(auction, ciphertexts.followedBy(more.ciphertexts), openable.followedBy(more.openable));
    }

    /** What a check of only these positions, in this order, would have found. */
    public Chunk select(int[] positions) {
        int[] ranks = openable.ranks();
        BitSet open = new BitSet();
        IntStream.range(0, positions.length)
                .filter(i -> ranks[positions[i]] != Openable.SHUT)
                .forEach(open::set);
        return new Chunk(auction, ciphertexts.select(openable.ranksOf(positions)), Openable.of(positions.length, open));
    }

    /** The valid ciphertexts after the first so many. */
    public Chunk validFrom(int rank) {
        int[] ranks = IntStream.range(rank, openable.count()).toArray();
        return new Chunk(auction, ciphertexts.select(ranks), new Openable(ranks.length, List.of()));
    }

    public Digest auction() {
        return auction;
    }

    public CheckedCiphertexts ciphertexts() {
        return ciphertexts;
    }

    public Openable openable() {
        return openable;
    }
}
