package gavel.sim.check;

import static gavel.sim.check.Invariant.READS_HAVE_EVERY_RECEIPT;

import gavel.core.Validator;
import gavel.core.lane.LaneStore;
import gavel.core.refill.Refill;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Stage;
import gavel.sim.cast.Bid;
import gavel.sim.world.Machine;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Holds every quorum that a trader could read its entries from against the receipts. The route that answers traders is
 * part of the node, so this asks each core what that route asks it. Liars are taken to answer, and to show nothing.
 */
final class ReadWatch {
    private ReadWatch() {}

    /** @param honest the honest machines of the shard in which the {@code confirmed} entries had receipts */
    static void require(Cluster cluster, Digest auction, List<Machine> honest, List<Bid> confirmed) {
        Map<Machine, Set<Digest>> answers = new LinkedHashMap<>();
        honest.forEach(machine -> machine.validator()
                .flatMap(validator -> shown(machine, validator, auction))
                .ifPresent(leaves -> answers.put(machine, leaves)));
        int liars = cluster.size() - honest.size();
        for (Bid bid : confirmed) {
            Digest leaf = bid.leaf();
            List<Machine> without = answers.entrySet().stream()
                    .filter(answer -> !answer.getValue().contains(leaf))
                    .map(Map.Entry::getKey)
                    .toList();
            READS_HAVE_EVERY_RECEIPT.require(
                    without.size() + liars < cluster.quorum(),
                    () -> bid + " has a receipt, and " + without + " with " + liars + " liars would not show it");
        }
    }

    /** The leaves of all the entries that it would show their owners, or nothing if it would not answer yet. */
    private static Optional<Set<Digest>> shown(Machine machine, Validator validator, Digest auction) {
        if (!validator.self().active() || validator.isCopying(auction)) {
            return Optional.empty();
        }
        Ledger ledger = validator.log().ledger();
        LaneStore store = new LaneStore(machine.disk(), auction);
        List<Entries> batches = new ArrayList<>();
        if (ledger.ended(auction).isEmpty()
                && ledger.auction(auction).isPresent()
                && validator.holdsAllVotedFor(auction)) {
            validator.heldBatches(auction, 0).forEach(batch -> batches.add(batch.entries()));
        } else if (ledger.ended(auction)
                .filter(end -> end.stage() == Stage.CANCELLED || Refill.isWhole(machine.disk(), auction))
                .isPresent()) {
            store.scanBatches(batch -> batches.add(batch.entries()));
        } else {
            return Optional.empty();
        }
        Set<Digest> leaves = new HashSet<>();
        batches.forEach(entries -> IntStream.range(0, entries.count()).forEach(i -> leaves.add(entries.leaf(i))));
        return Optional.of(leaves);
    }
}
