package gavel.core.roll;

import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.lane.Held;
import gavel.core.lane.Lane;
import gavel.core.lane.Replica;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.lane.LaneId;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.roll.Asker;
import gavel.protocol.roll.Own;
import gavel.protocol.roll.Schedule;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Works out rolls on a worker, one job at a time. Each job first chains the batches that have been certified since the last, so
 * a process that nobody asks does nothing. A cold command's bid waits for a roll, so the jobs do not queue behind the checks of
 * batches, or behind an opening.
 */
final class Clerk {
    /** The most entries that one job chains, so that a first call in a long day does not keep a worker from the bids. */
    private static final int SLICE = 4096;

    private static final int MOST_WAITING = 256;

    /** @param auctions those whose batches it needs chained */
    private record Task<T>(Set<Digest> auctions, Supplier<T> job, Consumer<T> then) {
        Runnable run() {
            T result = job.get();
            return () -> then.accept(result);
        }
    }

    private final Self self;
    private final Ledger ledger;
    private final Supplier<List<Replica>> inMemory;

    /** It is replaced and never changed. */
    private volatile Map<Digest, Chains> chains = Map.of();

    private final Map<Digest, Map<LaneId, Integer>> chained = new HashMap<>();
    private List<Task<?>> waiting = new ArrayList<>();
    private boolean working;

    /** @param inMemory of the auctions with lines, the unsettled ones first */
    Clerk(Self self, Ledger ledger, Supplier<List<Replica>> inMemory) {
        this.self = self;
        this.ledger = ledger;
        this.inMemory = inMemory;
        self.heapSpace().whenForgotten(this::forget);
    }

    /** Those of the unsettled auctions. */
    List<Replica> replicas() {
        return inMemory.get().stream().filter(this::isUnsettled).toList();
    }

    /**
     * The same, and those of the wanted auctions that are settled, and whose whole cuts are still here. A log that was handed over
     * cannot tell who may read them.
     */
    List<Replica> replicasAnd(Predicate<Digest> wanted) {
        return inMemory.get().stream()
                .filter(replica -> isUnsettled(replica)
                        || (wanted.test(replica.auction())
                                && ledger.successor().isEmpty()
                                && replica.isCut()
                                && replica.lanes().stream().allMatch(lane -> lane.held() >= lane.goal())))
                .toList();
    }

    private boolean isUnsettled(Replica replica) {
        return ledger.auction(replica.auction()).isPresent();
    }

    /** All that a roll depends on beside its askers. A round that has the basis of the last would only repeat its work. */
    record Basis(Heights heights, long block) {}

    Basis basis(Heights heights) {
        return new Basis(heights, ledger.height());
    }

    /** For any thread. */
    long entriesOf(VerifyingKey key) {
        return chains.values().stream().mapToLong(it -> it.count(key)).sum();
    }

    /**
     * Makes the roll that the ledger gives now, and gives it to {@code use} on the worker. It may be dropped if many wait.
     *
     * @param heights no higher than each lane is held
     */
    <T> void roll(List<Asker> askers, Heights heights, Function<Roll, T> use, Consumer<T> then) {
        if (waiting.size() < MOST_WAITING) {
            Schedule schedule = Schedule.of(ledger);
            Map<Digest, Chains> now = new LinkedHashMap<>();
            replicasAnd(heights::names).forEach(replica -> now.put(replica.auction(), chainsOf(replica)));
            List<Digest> auctions = List.copyOf(now.keySet());
            List<Optional<Own>> ledgerSays = new ArrayList<>(askers.size());
            askers.forEach(asker ->
                    ledgerSays.add(asker.key().flatMap(key -> Own.of(self.shard(), ledger, auctions, key))));
            Set<Digest> needed = ledgerSays.stream().anyMatch(Optional::isPresent) ? now.keySet() : Set.of();
            waiting.add(
                    new Task<>(needed, () -> use.apply(new Roll(schedule, askers, ledgerSays, now, heights)), then));
            advance();
        }
    }

    <T> void work(Supplier<T> job, Consumer<T> then) {
        waiting.add(new Task<>(Set.of(), job, then));
        advance();
    }

    /** Chains what is new, and then does what waits. */
    void advance() {
        if (working) {
            return;
        }

        // An auction that has left meanwhile is chained no further, so its roll would lack entries.
        List<Replica> due = replicasAnd(
                auction -> waiting.stream().anyMatch(task -> task.auctions().contains(auction)));
        List<Digest> auctions = due.stream().map(Replica::auction).toList();
        waiting.removeIf(task -> !auctions.containsAll(task.auctions()));

        List<Runnable> news = new ArrayList<>();
        // One who waits for a result shows no key, and must not have the whole day chained during the opening.
        boolean needsNone = !waiting.isEmpty()
                && waiting.stream().allMatch(task -> task.auctions().isEmpty());
        boolean caughtUp = needsNone || gather(due, news);
        List<Task<?>> tasks = caughtUp ? waiting : List.of();
        if (news.isEmpty() && tasks.isEmpty()) {
            return;
        }
        waiting = caughtUp ? new ArrayList<>() : waiting;

        working = true;
        self.host()
                .work(
                        Host.Priority.URGENT,
                        () -> {
                            news.forEach(Runnable::run);
                            return tasks.stream().map(Task::run).toList();
                        },
                        results -> {
                            results.forEach(Runnable::run);
                            working = false;
                            if (!caughtUp || !waiting.isEmpty()) {
                                advance();
                            }
                        });
    }

    /** Says whether that was all. */
    private boolean gather(List<Replica> due, List<Runnable> news) {
        int left = SLICE;
        for (Replica replica : due) {
            Chains into = chainsOf(replica);
            Map<LaneId, Integer> done = chained.computeIfAbsent(replica.auction(), _ -> new HashMap<>());
            for (Lane lane : replica.lanes()) {
                for (int number = done.getOrDefault(lane.id(), 0) + 1; number <= lane.held(); number++) {
                    if (left <= 0) {
                        return false;
                    }
                    Held batch = lane.certified(number).orElseThrow();
                    done.put(lane.id(), number);
                    left -= batch.header().count();
                    if (batch.header().count() > 0) {
                        news.add(() -> into.add(batch));
                    }
                }
            }
        }
        return true;
    }

    private Chains chainsOf(Replica replica) {
        Chains known = chains.get(replica.auction());
        if (known == null) {
            known = new Chains(self.host().random().nextLong(), self.heapSpace().of(replica.auction(), () -> !working));
            Map<Digest, Chains> more = new HashMap<>(chains);
            more.put(replica.auction(), known);
            chains = more;
        }
        return known;
    }

    private void forget(Digest auction) {
        Map<Digest, Chains> fewer = new HashMap<>(chains);
        fewer.remove(auction);
        chains = fewer;
        chained.remove(auction);
    }
}
