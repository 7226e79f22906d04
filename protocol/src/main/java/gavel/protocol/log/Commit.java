package gavel.protocol.log;

import gavel.protocol.Cluster;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import java.util.Optional;

/** The proof that a block is in the log for good. The methods that take a cluster verify it. */
public record Commit(long view, BlockHeader header, Certificate certificate) {
    public long height() {
        return header.height();
    }

    public boolean verify(Cluster cluster) {
        return Checks.certifies(cluster, 0, Phase.COMMIT.statement(view, header), certificate);
    }

    /** The order's outcome, if this block decided it. */
    public Optional<Outcome> outcome(Cluster cluster, Order order) {
        return header.decision()
                .filter(decision -> decision.order().equals(order.subject()) && verify(cluster))
                .map(BlockHeader.Decision::outcome);
    }

    /** Whether this block listed the auction. A {@link Listing} is that auction's if it hashes to its id. */
    public boolean provesListed(Cluster cluster, Digest auction) {
        return claimed().equals(Optional.of(new Outcome.Listed(auction))) && verify(cluster);
    }

    /** The public reason, if this block cancelled the auction. */
    public Optional<String> cancellation(Cluster cluster, Digest auction) {
        return claimed().orElse(null) instanceof Outcome.Cancelled(Digest id, String reason)
                        && id.equals(auction)
                        && verify(cluster)
                ? Optional.of(reason)
                : Optional.empty();
    }

    private Optional<Outcome> claimed() {
        return header.decision().map(BlockHeader.Decision::outcome);
    }
}
