package gavel.core.lane;

import gavel.core.Self;
import gavel.core.Threshold;
import gavel.core.message.LaneMessage;
import gavel.protocol.Listing;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.BatchV1;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.Promise;
import gavel.protocol.lane.StoredBatch;
import gavel.protocol.lane.Votes;
import gavel.protocol.quorum.Checks;
import gavel.wire.MerkleTree;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The peers' batches and votes since this process's last tick. Their signatures are checked together. */
final class TickInbox {
    /** Seconds of ticks from every peer. Only a process whose disk has stopped comes near it. */
    private static final int MOST_WAITING = 8192;

    private record Arrival(int sender, LaneMessage.Tick tick) {}

    private record Check(int sender, BooleanSupplier verdict, Runnable take) {}

    private final Self self;
    private final Listing listing;
    private final Replica replica;
    private final Allowances allowances;
    private final List<Arrival> waiting = new ArrayList<>();

    TickInbox(Self self, Listing listing, Replica replica, Allowances allowances) {
        this.self = self;
        this.listing = listing;
        this.replica = replica;
        this.allowances = allowances;
    }

    void add(int sender, LaneMessage.Tick tick) {
        if (waiting.size() < MOST_WAITING
                && (tick.batch().isPresent() || !tick.votes().isEmpty())) {
            waiting.add(new Arrival(sender, tick));
        }
    }

    /** Whether it is worth a drain of its own before the tick's. */
    boolean isHeavy() {
        int entries = 0;
        for (Arrival arrival : waiting) {
            entries += arrival.tick().batch().map(it -> it.entries().count()).orElse(0);
        }
        return entries >= self.host().threshold(Threshold.SLICE);
    }

    /** Gives all that is sound to the replica. Votes go first, so that a process that is behind finds its window moved. */
    void drain() {
        Checks checks = new Checks(self.cluster());
        List<Check> votes = new ArrayList<>();
        List<Check> batches = new ArrayList<>();
        for (Arrival arrival : waiting) {
            int sender = arrival.sender();
            LaneMessage.Tick tick = arrival.tick();
            for (Votes list : tick.votes()) {
                BooleanSupplier verdict = list.validator() == sender
                        ? list.check(replica.auction(), self.shard(), checks)
                        : Checks.FAILED;
                votes.add(new Check(sender, verdict, () -> replica.votes().add(list)));
            }
            tick.batch().ifPresent(batch -> batches.add(check(sender, batch, checks)));
        }
        waiting.clear();
        Stream.concat(votes.stream(), batches.stream())
                .filter(check -> !check.verdict().getAsBoolean())
                .forEach(check -> allowances.exhaust(check.sender()));
        votes.forEach(TickInbox::take);
        replica.countVotes();
        batches.forEach(TickInbox::take);
    }

    /** Takes a batch that is wanted, or that its owner has signed, unless it is malformed or has no place. */
    void take(StoredBatch stored, BatchId id, MerkleTree tree) {
        Held batch = new Held(stored, id);
        Entries entries = batch.entries();
        int lots = listing.lots().size();
        if (!replica.mayOpen(id.lane())
                || !batch.header().auction().equals(replica.auction())
                || batch.header().shard() != self.shard()
                || !stored.matchesHeader(self.cluster(), tree.root())
                || IntStream.range(0, entries.count()).anyMatch(i -> entries.lot(i) >= lots)) {
            return;
        }
        Lane lane = replica.lane(id.lane());
        if (lane.wants(id)
                && (lane.isCertified(id)
                        ? replica.hasMemory()
                        : !replica.isCut() && replica.hasRoom(batch) && absorbCarried(stored))) {
            replica.keep(stored, batch, tree);
        }
    }

    /** The certificate inside a stored batch of version 1 is trusted at the next start, and its owner may have forged it. */
    private boolean absorbCarried(StoredBatch stored) {
        return !(stored instanceof BatchV1 old)
                || replica.absorb(new CertificateBundle(
                        List.of(), List.of(), old.previous().stream().toList()));
    }

    private Check check(int sender, Batch batch, Checks checks) {
        Promise promise = batch.promise();
        BatchId id = promise.batch();
        BooleanSupplier verdict =
                id.lane().owner() == sender ? promise.check(replica.auction(), self.shard(), checks) : Checks.FAILED;
        return new Check(sender, verdict, () -> take(batch, id, batch.entries().tree()));
    }

    private static void take(Check check) {
        if (check.verdict().getAsBoolean()) {
            check.take().run();
        }
    }
}
