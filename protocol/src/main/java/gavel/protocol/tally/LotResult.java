package gavel.protocol.tally;

import gavel.protocol.Money;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.Optional;

/**
 * How one lot ended. The winner pays its own amount.
 *
 * @param reserve empty if it could not be opened, and then there is no sale
 * @param rows the size of the lot's revealed set, in all shards
 */
public record LotResult(String lot, Optional<Money> reserve, int rows, Optional<Offer> winner) {
    private static final Domain LEAF = new Domain("lot-result");

    Digest leaf() {
        return LEAF.hash(this);
    }
}
