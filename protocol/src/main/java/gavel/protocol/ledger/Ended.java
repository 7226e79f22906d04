package gavel.protocol.ledger;

import gavel.wire.Digest;
import java.util.Optional;

/**
 * What the ledger keeps of an auction for good. It also stops the same id being listed again, which would open a
 * cancelled auction's bids.
 *
 * @param base the height of the last checkpoint before it ended, or 0. An audit replays from there to {@code endedAt}
 * @param cancelled the public reason, unless it was settled
 */
public record Ended(
        Digest id,
        String name,
        long closeNs,
        int lots,
        long listedAt,
        long base,
        long endedAt,
        Optional<String> cancelled) {
    public Stage stage() {
        return cancelled.isPresent() ? Stage.CANCELLED : Stage.SETTLED;
    }
}
