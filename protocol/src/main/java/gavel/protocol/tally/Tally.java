package gavel.protocol.tally;

import gavel.protocol.bid.Amounts;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Wire;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * All that the result needs from one shard: each lot's number of rows and its best valid bid. It is packed, because the
 * first shard takes one from every shard and most of their bids lose: only those that may win are ever decoded. Read
 * one that came from a peer only once its certificate has been verified. Never change the arrays.
 *
 * @param revealed the Merkle root of the shard's pages
 * @param lots for each lot in the listing's order: its rows, its best amount, and where in {@code offers} that bid ends
 * @param offers the best bids' encodings, end to end
 */
public record Tally(Digest auction, int shard, Digest revealed, byte[] lots, byte[] offers) {
    private static final Domain STATEMENT = new Domain("packed-tally");
    private static final int CENTS_AT = Integer.BYTES;
    private static final int END_AT = CENTS_AT + Long.BYTES;
    private static final int LOT_BYTES = END_AT + Integer.BYTES;

    record Lot(int rows, Optional<Offer> best) {}

    static Tally of(Digest auction, int shard, Digest revealed, List<Lot> lots) {
        ByteBuffer packed = ByteBuffer.allocate(lots.size() * LOT_BYTES);
        ByteArrayOutputStream offers = new ByteArrayOutputStream();
        for (Lot lot : lots) {
            lot.best().map(Wire::encode).ifPresent(offers::writeBytes);
            packed.putInt(lot.rows())
                    .putLong(lot.best().map(offer -> offer.amount().cents()).orElse(Amounts.UNOPENABLE))
                    .putInt(offers.size());
        }
        return new Tally(auction, shard, revealed, packed.array(), offers.toByteArray());
    }

    public Digest statement() {
        return STATEMENT.hash(this);
    }

    int rows(int lot) {
        return ByteBuffer.wrap(lots).getInt(lot * LOT_BYTES);
    }

    /** {@link Amounts#UNOPENABLE}, which is below every amount, if the lot has no valid bid here. */
    long bestCents(int lot) {
        return ByteBuffer.wrap(lots).getLong(lot * LOT_BYTES + CENTS_AT);
    }

    Optional<Offer> best(int lot) {
        int start = lot == 0 ? 0 : end(lot - 1);
        return start == end(lot)
                ? Optional.empty()
                : Optional.of(Wire.decode(Offer.class, ByteBuffer.wrap(offers, start, end(lot) - start)));
    }

    private int end(int lot) {
        return ByteBuffer.wrap(lots).getInt(lot * LOT_BYTES + END_AT);
    }
}
