package gavel.core.log;

import gavel.core.host.Backoff;
import gavel.core.host.Peer;
import gavel.core.host.Repeat;
import gavel.core.host.Self;
import gavel.core.host.ShardTree;
import gavel.core.host.Timer;
import gavel.core.message.LogMessage;
import gavel.core.message.LogMessage.Abstention;
import gavel.core.message.LogMessage.Status;
import gavel.protocol.Cluster;
import gavel.protocol.log.Block;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Who this process keeps in step with, and where each of them stands. They are its own shard, and its own validator's
 * processes next to it in the {@link ShardTree}. The first shard also keeps in step with every other, so that none
 * depends on those between. Statuses pass only while two ends differ, so an idle log is silent.
 */
final class Links {

    private final Self self;
    private final StoredLedger replica;
    private final Proofs proofs;
    private List<Peer> children = List.of();
    private List<Peer> all = List.of();
    private final Map<Peer, Status> known = new HashMap<>();
    private final Set<Peer> unanswered = new HashSet<>();
    private final Timing.Period within;
    private final Timing.Period acrossPace;
    private final Backoff repeating;
    private Optional<Abstention> abstention = Optional.empty();

    Links(Self self, StoredLedger replica, Proofs proofs) {
        this.self = self;
        this.replica = replica;
        this.proofs = proofs;

        this.within = new Timing.Period(self.host(), Timer.LOG_RESEND.ns());
        this.acrossPace = new Timing.Period(self.host(), Timer.ACROSS_SHARDS.ns());
        this.repeating = new Backoff(self, Repeat.LOG_STATUS);
    }

    /** From now on it keeps in step with the shards of this placement. */
    void place(Cluster placed) {
        children = ShardTree.children(self, placed);
        Stream<Peer> withFirst = IntStream.range(0, self.shard() == 0 ? placed.shards() : 1)
                .mapToObj(shard -> new Peer(self.validator(), shard));
        all = Stream.of(ShardTree.parent(self).stream(), children.stream(), self.shardPeers().stream(), withFirst)
                .flatMap(peers -> peers)
                .distinct()
                .filter(peer -> !peer.equals(self.peer()))
                .toList();
        known.keySet().retainAll(all);
    }

    /** A shard that was taken away may be gone, and so is told nothing unless it asks. That lets it go on serving its past. */
    void onQuestion(Peer from) {
        if (self.shard() == 0 && from.validator() == self.validator() && from.shard() != 0 && !all.contains(from)) {
            self.send(from, status(false));
        }
    }

    /** From now on this process votes, outside these rounds. */
    void start(Abstention rounds) {
        abstention = Optional.of(rounds);
        announce();
    }

    /** Tells every link where this process stands, and repeats it until each has answered. */
    void announce() {
        unanswered.addAll(all);
        self.host().send(all, status(true));
    }

    /**
     * Passes on the latest block: whole to the shards below, and within any shard but the first as news for whoever missed
     * it. News of a large block waits until the others should have it too, or they would all fetch it from the quickest.
     */
    void passOn(Block block, int bytes) {
        Duration transfer = Duration.ofNanos(Timing.transferNs(bytes));
        within.postpone(transfer);
        acrossPace.postpone(transfer);
        if (!children.isEmpty()) {
            self.host().send(children, new LogMessage.Blocks(List.of(block)));
        }
        if (self.shard() != 0) {
            self.host().after(transfer, () -> self.broadcast(status(false)));
        }
    }

    void tick() {
        boolean withinDue = within.due() && isWorthTellingAgain();
        boolean acrossDue = acrossPace.due();
        if (withinDue || acrossDue) {
            List<Peer> ask = all.stream()
                    .filter(peer -> peer.shard() == self.shard() ? withinDue && alive(peer) : acrossDue)
                    .filter(this::outOfStep)
                    .toList();
            if (!ask.isEmpty()) {
                self.host().send(ask, status(true));
            }
        }
    }

    private boolean isWorthTellingAgain() {
        if (self.others().stream().noneMatch(peer -> alive(peer) && outOfStep(peer))) {
            repeating.relax();
            return false;
        }
        return repeating.isDue(Timer.LOG_RESEND.ns(), replica.height());
    }

    void onStatus(Peer from, Status status) {
        if (!all.contains(from)) {
            if (status.asks()) {
                onQuestion(from);
            }
            return;
        }
        known.put(from, status);
        if (agrees(from) && status.view() < proofs.view()) {
            self.send(from, new LogMessage.NewView(proofs.state().view()));
        }
        if (status.asks()) {
            self.send(from, status(false));
        } else {
            unanswered.remove(from);
        }
    }

    /** The links that claim a block which this process lacks. */
    List<Peer> ahead() {
        return all.stream()
                .filter(peer -> says(peer, status -> status.height() > replica.height()))
                .toList();
    }

    /** Whether a validator of this shard is alive and says that it may vote on the next block in this view. */
    boolean mayVote(int validator, long view) {
        Peer peer = self.shardPeers().get(validator - 1);
        Predicate<Abstention> free = rounds -> !rounds.covers(view, proofs.height() + 1);
        return validator == self.validator()
                ? abstention.filter(free).isPresent()
                : alive(peer)
                        && says(peer, status -> status.abstention().filter(free).isPresent());
    }

    /** Whether every live peer that is not excused has told its lock since it entered the present view. */
    boolean allInView(IntPredicate excused) {
        return all.stream()
                .filter(peer -> agrees(peer) && alive(peer) && !excused.test(peer.validator()))
                .allMatch(peer -> says(peer, status -> status.view() >= proofs.view()));
    }

    private boolean outOfStep(Peer peer) {
        Status theirs = known.get(peer);
        if (theirs == null || unanswered.contains(peer) || theirs.height() != replica.height()) {
            return true;
        }
        return agrees(peer)
                && (theirs.view() != proofs.view()
                        || theirs.abstention().isEmpty()
                        || proofs.lock().isPresent());
    }

    /** Whether both ends take part in the agreement. */
    private boolean agrees(Peer peer) {
        return peer.shard() == 0 && self.shard() == 0;
    }

    private boolean alive(Peer peer) {
        return self.liveness().alive(peer.validator());
    }

    private boolean says(Peer peer, Predicate<Status> claim) {
        Status status = known.get(peer);
        return status != null && claim.test(status);
    }

    private Status status(boolean asks) {
        return new Status(replica.height(), proofs.view(), abstention, proofs.lock(), asks);
    }
}
