package gavel.core.lane;

import gavel.core.host.Self;
import gavel.core.host.SignatureAllowance;
import gavel.core.host.Threshold;
import gavel.core.message.LaneMessage;
import gavel.protocol.Edition;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.Promise;
import gavel.protocol.lane.StoredBatch;
import gavel.protocol.lane.Votes;
import gavel.protocol.ledger.Auction;
import gavel.protocol.quorum.Checks;
import gavel.wire.MerkleTree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The peers' batches and votes since this process's last tick. Their signatures are checked together. */
public final class TickInbox {
    /** Seconds of ticks from every peer. Only a process whose disk has stopped comes near it. */
    private static final int MOST_WAITING = 8192;

    /** What one peer's waiting ticks may hold, in entries. It is a little more than could all get votes at once. */
    static final int MOST_FROM_A_PEER = ShardLimits.UNCERTIFIED_PER_OWNER + 2 * BatchHeader.MAX_ENTRIES;

    /** A full list of votes takes as much memory as so many entries. */
    private static final int VOTES_WEIGHT = 10;

    private record Arrival(int sender, LaneMessage.Tick tick, EarlyTree tree) {}

    private record Check(int sender, boolean isVote, Function<Checks, BooleanSupplier> verdict, Runnable take) {}

    private final Self self;
    private final int lots;
    private final boolean takesEntries;
    private final Edition rules;
    private final Replica replica;
    private final Allowances allowances;
    private final List<Arrival> waiting = new ArrayList<>();
    private final int[] weightBySender;
    private int waitingEntries;

    public TickInbox(Self self, Auction auction, Replica replica, Allowances allowances) {
        this.self = self;
        this.lots = auction.listing().lots().size();
        this.takesEntries = auction.hasLines();
        this.rules = auction.rules();
        this.replica = replica;
        this.allowances = allowances;
        this.weightBySender = new int[self.cluster().size() + 1];
    }

    public void add(int sender, LaneMessage.Tick tick) {
        int entries = tick.batch().map(it -> it.entries().count()).orElse(0);
        int weight = VOTES_WEIGHT * tick.votes().size() + entries;
        if (waiting.size() < MOST_WAITING
                && weightBySender[sender] + weight <= MOST_FROM_A_PEER
                && (tick.batch().isPresent() || !tick.votes().isEmpty())) {
            waiting.add(new Arrival(
                    sender,
                    tick,
                    new EarlyTree(self.host(), tick.batch().map(Batch::entries).orElse(Entries.NONE))));
            weightBySender[sender] += weight;
            waitingEntries += entries;
        }
    }

    /** Whether it is worth a drain of its own before the tick's. */
    public boolean isHeavy() {
        return waitingEntries >= self.host().threshold(Threshold.SLICE)
                && waiting.stream().noneMatch(arrival -> arrival.tree().isWithAWorker());
    }

    /** Gives all that is sound to the replica. Votes go first, so that a process that is behind finds its window moved. */
    public void drain() {
        if (waiting.isEmpty()) {
            replica.countVotes();
            return;
        }
        List<Check> checks = new ArrayList<>();
        for (Arrival arrival : waiting) {
            arrival.tick().votes().forEach(list -> checks.add(check(arrival.sender(), list)));
        }
        for (Arrival arrival : waiting) {
            arrival.tick()
                    .batch()
                    .filter(_ -> takesEntries)
                    .ifPresent(batch -> checks.add(check(arrival.sender(), batch, arrival.tree())));
        }
        waiting.clear();
        waitingEntries = 0;
        Arrays.fill(weightBySender, 0);
        List<Check> sound = sound(checks);
        sound.stream().filter(Check::isVote).forEach(check -> check.take().run());
        replica.countVotes();
        sound.stream()
                .filter(check -> !check.isVote())
                .forEach(check -> check.take().run());
    }

    /** Once a sender has forged a signature, the rest of its are left unchecked. */
    private List<Check> sound(List<Check> all) {
        List<Check> sound = new ArrayList<>();
        BitSet forgers = new BitSet();
        for (int from = 0; from < all.size(); from += SignatureAllowance.AT_ONCE) {
            List<Check> some = all.subList(from, Math.min(from + SignatureAllowance.AT_ONCE, all.size())).stream()
                    .filter(check -> !forgers.get(check.sender()))
                    .toList();
            Checks together = new Checks(self.cluster());
            List<BooleanSupplier> verdicts =
                    some.stream().map(check -> check.verdict().apply(together)).toList();
            for (int i = 0; i < some.size(); i++) {
                if (verdicts.get(i).getAsBoolean()) {
                    sound.add(some.get(i));
                } else {
                    forgers.set(some.get(i).sender());
                }
            }
        }
        forgers.stream().forEach(allowances::exhaust);
        return sound;
    }

    /** Takes a batch that is wanted, or that its owner has signed, unless it is malformed or has no place. */
    public void take(StoredBatch stored, BatchId id, MerkleTree tree) {
        Held batch = new Held(stored, id);
        Entries entries = batch.entries();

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
                        : !replica.isCut() && replica.hasRoom(batch) && mayCount(stored))) {
            replica.keep(stored, batch, tree);
        }
    }

    /**
     * Whether a batch with no certificate could come to have one. Nothing gets a vote that is not stored. In an auction
     * without lines it may have had its votes before the upgrade, and what it carries is trusted at the next start.
     */
    private boolean mayCount(StoredBatch stored) {
        Entries entries = stored.entries();
        return takesEntries ? stored instanceof Batch && entries.isAdmissible(rules) : replica.absorb(stored.carried());
    }

    private Check check(int sender, Votes list) {
        return new Check(
                sender,
                true,
                checks -> list.validator() == sender
                        ? list.check(replica.auction(), self.shard(), checks)
                        : Checks.FAILED,
                () -> replica.votes().add(list));
    }

    private Check check(int sender, Batch batch, EarlyTree tree) {
        Promise promise = batch.promise();
        BatchId id = promise.batch();
        return new Check(
                sender,
                false,
                checks -> id.lane().owner() == sender
                        ? promise.check(replica.auction(), self.shard(), checks)
                        : Checks.FAILED,
                () -> take(batch, id, tree.get()));
    }
}
