package gavel.protocol.ledger;

import gavel.protocol.market.Capacity;
import gavel.wire.Added;
import gavel.wire.Digest;
import java.util.List;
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
        @Added Optional<Capacity> changes,
        int lots,
        long listedAt,
        long base,
        long endedAt,
        @Added Optional<List<Integer>> withdrawn,
        Optional<String> cancelled) {
    public Ended {
        if (lots < 0) {
            throw new IllegalArgumentException("an auction of " + lots + " lots");
        }
    }

    /** An auction with no withdrawn lots keeps the encoding that it always had. */
    public static Optional<List<Integer>> unlessEmpty(List<Integer> withdrawnLots) {
        return Optional.of(withdrawnLots).filter(lots -> !lots.isEmpty());
    }

    /** The positions of the lots that the exchange took out, in rising order. */
    public List<Integer> withdrawnLots() {
        return withdrawn.orElse(List.of());
    }

    public Capacity capacity() {
        return changes.orElse(Capacity.AS_LISTED);
    }

    Ended with(Capacity capacity) {
        return new Ended(id, name, closeNs, capacity.field(), lots, listedAt, base, endedAt, withdrawn, cancelled);
    }

    public Stage stage() {
        return cancelled.isPresent() ? Stage.CANCELLED : Stage.SETTLED;
    }
}
