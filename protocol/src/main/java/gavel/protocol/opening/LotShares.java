package gavel.protocol.opening;

import gavel.crypto.group.Points;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.Elements;
import gavel.crypto.tdh2.ProvedShares;
import gavel.crypto.tdh2.Quorum;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Content;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One validator's ordinary shares of some of a lot's ciphertexts, with their proof. It does not show that these are
 * all of the lot's bids: compare them with the revealed set.
 */
public record LotShares(Sealed sealed, ProvedShares shares) {
    /** Entries of one lot and shard, and the lot's reserve if it is wanted. */
    public record Sealed(Digest auction, int shard, int lot, Entries entries, Optional<Ciphertext> reserve) {
        public Sealed {
            for (int i = 0; i < entries.count(); i++) {
                if (entries.lot(i) != lot) {
                    throw new IllegalArgumentException("entry " + (i + 1) + " is not for lot " + lot);
                }
            }
        }

        /** The entries in order, and then the reserve. */
        public Chunk check(Cluster cluster) {
            return Chunk.check(cluster.key(), auction, all());
        }

        private List<Optional<Envelope>> all() {
            BitSet wellSigned = entries.wellSigned(auction, shard);
            return Stream.concat(
                            IntStream.range(0, entries.count())
                                    .mapToObj(i -> Envelope.bid(auction, shard, entries, i, wellSigned)),
                            reserve.stream().map(ciphertext -> Envelope.reserve(auction, lot, ciphertext)))
                    .toList();
        }
    }

    public int validator() {
        return shares.validator();
    }

    public boolean verify(Cluster cluster) {
        return shares.verify(sealed.check(cluster).ciphertexts());
    }

    /**
     * Verifies a quorum's shares of the same ciphertexts and opens them: each entry's cents, then the reserve's.
     *
     * @throws IllegalArgumentException if they are no quorum, or naming a validator whose shares are wrong
     */
    public static long[] open(Cluster cluster, List<LotShares> all) {
        return contents(cluster, all).stream().mapToLong(Content::cents).toArray();
    }

    /** As {@link #open}, with the megawatts. */
    public static List<Content> contents(Cluster cluster, List<LotShares> all) {
        Quorum quorum =
                new Quorum(cluster.key(), all.stream().map(LotShares::validator).toList());
        Sealed sealed = all.getFirst().sealed;
        List<Optional<Envelope>> envelopes = sealed.all();
        Chunk chunk = Chunk.check(cluster.key(), sealed.auction, envelopes);
        List<Points> shares = all.stream().map(one -> one.verifiedPoints(chunk)).toList();
        Elements keys = Elements.of(quorum.combine(shares));
        int[] ranks = chunk.openable().ranks();
        return IntStream.range(0, ranks.length)
                .mapToObj(i -> ranks[i] == Openable.SHUT
                        ? Content.NONE
                        : envelopes.get(i).orElseThrow().open(keys.get(ranks[i])))
                .toList();
    }

    private Points verifiedPoints(Chunk chunk) {
        return shares.shares()
                .decode(chunk.ciphertexts().validCount())
                .filter(_ -> shares.verify(chunk.ciphertexts()))
                .orElseThrow(
                        () -> new IllegalArgumentException("validator " + validator() + "'s shares do not verify"));
    }
}
