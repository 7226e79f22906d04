package gavel.protocol.tally;

import gavel.protocol.bid.Amounts;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Wire;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * All that the result needs from some shards: each lot's number of rows and its best valid bid. It is packed, because
 * most bids lose to another shard's and need never be decoded. Read one that came from a peer only once its certificate
 * has been verified. Never change the arrays.
 *
 * @param roots one for each of those shards, in order
 * @param lots for each lot in the listing's order: its rows, its best amount, and where in {@code offers} that bid ends
 * @param offers the best bids' encodings, end to end
 */
public record Tally(Digest auction, List<Root> roots, byte[] lots, byte[] offers) {
    private static final Domain CONTENT = new Domain("packed-tally");
    private static final Domain STATEMENT = new Domain("tally-digest");
    private static final int CENTS_AT = Integer.BYTES;
    private static final int END_AT = CENTS_AT + Long.BYTES;
    private static final int LOT_BYTES = END_AT + Integer.BYTES;

    /** The Merkle root of one shard's pages. */
    public record Root(int shard, Digest revealed) {}

    record Lot(int rows, Optional<Offer> best) {}

    public Tally {
        if (roots.isEmpty()) {
            throw new IllegalArgumentException("a tally is of at least one shard");
        }
    }

    static Tally of(Digest auction, int shard, Digest revealed, List<Lot> lots) {
        ByteBuffer packed = ByteBuffer.allocate(lots.size() * LOT_BYTES);
        ByteArrayOutputStream offers = new ByteArrayOutputStream();
        for (Lot lot : lots) {
            lot.best().map(Wire::encode).ifPresent(offers::writeBytes);
            packed.putInt(lot.rows())
                    .putLong(lot.best().map(offer -> offer.amount().cents()).orElse(Amounts.UNOPENABLE))
                    .putInt(offers.size());
        }
        return new Tally(auction, List.of(new Root(shard, revealed)), packed.array(), offers.toByteArray());
    }

    /** The tally of all their shards together. No shard may be in two of them. */
    public static Tally merge(List<Tally> tallies) {
        Tally first = tallies.getFirst();
        ByteBuffer packed = ByteBuffer.allocate(first.lots.length);
        ByteArrayOutputStream offers = new ByteArrayOutputStream(first.offers.length);
        for (int lot = 0; packed.hasRemaining(); lot++) {
            int rows = first.rows(lot);
            Tally best = first;
            for (Tally other : tallies.subList(1, tallies.size())) {
                rows += other.rows(lot);
                best = other.beats(best, lot) ? other : best;
            }
            offers.write(best.offers, best.start(lot), best.end(lot) - best.start(lot));
            packed.putInt(rows).putLong(best.bestCents(lot)).putInt(offers.size());
        }
        List<Root> roots = tallies.stream()
                .flatMap(tally -> tally.roots.stream())
                .sorted(Comparator.comparingInt(Root::shard))
                .toList();
        return new Tally(first.auction, roots, packed.array(), offers.toByteArray());
    }

    /** The lowest of its shards, which is the one that signs it. */
    public int shard() {
        return roots.getFirst().shard();
    }

    /** The Merkle root of that shard's pages. */
    public Digest revealed() {
        return roots.getFirst().revealed();
    }

    public Digest digest() {
        return CONTENT.hash(this);
    }

    public Digest statement() {
        return statement(digest());
    }

    /** The same from the {@link #digest} alone, for a process that seconds its peers. */
    public static Digest statement(Digest digest) {
        return STATEMENT.hash(digest);
    }

    int rows(int lot) {
        return ByteBuffer.wrap(lots).getInt(lot * LOT_BYTES);
    }

    Optional<Offer> best(int lot) {
        return start(lot) == end(lot)
                ? Optional.empty()
                : Optional.of(Wire.decode(Offer.class, ByteBuffer.wrap(offers, start(lot), end(lot) - start(lot))));
    }

    private boolean beats(Tally other, int lot) {
        if (bestCents(lot) != other.bestCents(lot) || bestCents(lot) == Amounts.UNOPENABLE) {
            return bestCents(lot) > other.bestCents(lot);
        }
        return Offer.BEST_FIRST.compare(best(lot).orElseThrow(), other.best(lot).orElseThrow()) < 0;
    }

    /** {@link Amounts#UNOPENABLE}, which is below every amount, if the lot has no valid bid here. */
    private long bestCents(int lot) {
        return ByteBuffer.wrap(lots).getLong(lot * LOT_BYTES + CENTS_AT);
    }

    private int start(int lot) {
        return lot == 0 ? 0 : end(lot - 1);
    }

    private int end(int lot) {
        return ByteBuffer.wrap(lots).getInt(lot * LOT_BYTES + END_AT);
    }
}
