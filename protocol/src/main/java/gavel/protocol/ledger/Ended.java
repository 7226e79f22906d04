package gavel.protocol.ledger;

import gavel.protocol.Edition;
import gavel.protocol.market.Capacity;
import gavel.wire.Added;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What the ledger keeps of an auction for good. It also stops the same id being listed again, which would open a
 * cancelled auction's bids.
 *
 * @param cut the shards that had their cuts when it was cancelled, if any had. Auctions listed before 7.0.0 do not say
 * @param base the height of the last checkpoint before it ended, or 0. An audit replays from there to {@code endedAt}
 * @param cancelled the public reason, unless it was settled
 */
public record Ended(
        Digest id,
        String name,
        @Added Optional<List<Integer>> cut,
        long closeNs,
        @Added Optional<Capacity> changes,
        int lots,
        long listedAt,
        long base,
        long endedAt,
        @Added Optional<List<Integer>> withdrawn,
        Optional<String> cancelled) {
    public Ended {
        if (lots < 0 || closeNs < 0) {
            throw new IllegalArgumentException("an auction of " + lots + " lots that closes at " + closeNs);
        }
    }

    /** An auction with no withdrawn lots keeps the encoding that it always had. */
    public static Optional<List<Integer>> unlessEmpty(List<Integer> withdrawnLots) {
        return Optional.of(withdrawnLots).filter(lots -> !lots.isEmpty());
    }

    static Optional<List<Integer>> cutOf(Auction cancelled) {
        return Optional.of(IntStream.range(0, cancelled.cluster().shards())
                        .filter(shard -> cancelled.cut(shard).isPresent())
                        .boxed()
                        .toList())
                .filter(shards -> !shards.isEmpty() && cancelled.rules().has(Edition.V7));
    }

    /** The positions of the lots that the exchange took out, in rising order. */
    public List<Integer> withdrawnLots() {
        return withdrawn.orElse(List.of());
    }

    public Capacity capacity() {
        return changes.orElse(Capacity.AS_LISTED);
    }

    Ended with(Capacity capacity) {
        return new Ended(id, name, cut, closeNs, capacity.field(), lots, listedAt, base, endedAt, withdrawn, cancelled);
    }

    public Stage stage() {
        return cancelled.isPresent() ? Stage.CANCELLED : Stage.SETTLED;
    }
}
