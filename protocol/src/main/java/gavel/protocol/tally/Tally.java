package gavel.protocol.tally;

import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.List;
import java.util.Optional;

/**
 * All that the result needs from one shard.
 *
 * @param revealed the Merkle root of the shard's pages
 * @param lots in the listing's order
 */
public record Tally(Digest auction, int shard, Digest revealed, List<Lot> lots) {
    private static final Domain STATEMENT = new Domain("tally");

    /** How many rows one lot has in this shard, and its best valid bid there. */
    public record Lot(int rows, Optional<Offer> best) {}

    public Digest statement() {
        return STATEMENT.hash(this);
    }
}
