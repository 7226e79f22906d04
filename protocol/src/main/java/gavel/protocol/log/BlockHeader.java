package gavel.protocol.log;

import gavel.protocol.ledger.Outcome;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.Optional;

/**
 * What the log's voters sign. Heights count from 1.
 *
 * @param decision present if the block holds an order, which is then alone in it. With it the certified header alone
 *     proves a listing, a cancellation or a refusal
 */
public record BlockHeader(long height, Digest parent, Digest commands, Optional<Decision> decision) {
    private static final Domain ID = new Domain("block");

    /**
     * What became of the order in a block.
     *
     * @param order the order's {@link Order#subject}
     */
    public record Decision(Digest order, Outcome outcome) {}

    public Digest digest() {
        return ID.hash(this);
    }
}
