package gavel.cli.exchange;

import gavel.client.Client;
import gavel.core.lane.ShardLimits;
import gavel.node.watch.Capacity;
import gavel.node.watch.Probe;
import gavel.protocol.api.AuctionInfo;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** How many lots a postponement can add and be sure to be listed. */
final class AddedLots {
    private AddedLots() {}

    /** Why this auction should not be cancelled for a listing of so many lots, if it should not. */
    static Optional<String> objection(Client client, List<AuctionInfo> all, AuctionInfo old, int lots) {
        if (old.hasEnded() || lots <= old.lots()) {
            return Optional.empty();
        }
        OptionalInt leastEntries = leastEntries(client);
        boolean isAlone = all.stream()
                .allMatch(auction -> auction.hasEnded() || auction.id().equals(old.id()));
        return leastEntries.isEmpty()
                ? Optional.empty()
                : objection(leastEntries.getAsInt(), isAlone, old.lots(), lots);
    }

    /** The limit of the first shard's smallest heap, among the processes that answer. */
    static OptionalInt leastEntries(Client client) {
        return Probe.shard(client.cluster(), 0).stream()
                .flatMap(probe -> probe instanceof Probe.Answered it
                        ? Stream.of(it.health().capacity())
                        : Stream.empty())
                .mapToInt(Capacity::entries)
                .min();
    }

    /** The objection, if the smallest heap has room for so many entries. */
    static Optional<String> objection(int entries, boolean isAlone, int lotsBefore, int lots) {
        int most = Math.max(
                lotsBefore + ShardLimits.freeLotsBeside(entries), isAlone ? entries / ShardLimits.ENTRIES_PER_LOT : 0);
        return lots <= most
                ? Optional.empty()
                : Optional.of(
                        ("nothing was changed: the smallest validator's heap is sure to hold %,d lots for this auction, and the file"
                                        + " has %,d. Postpone it with fewer, and list the others as an auction of their own")
                                .formatted(most, lots));
    }
}
