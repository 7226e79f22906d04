package gavel.node.spare;

import gavel.core.host.Peer;
import gavel.core.recovery.Leave;
import gavel.node.watch.Health;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a spare takes a shard by itself. Its validator's process there must be silent, the shard must lack a quorum,
 * it must be this spare's turn, and the fence must confirm that the machine is off. Liars can arrange all but the last.
 */
final class Vigil {
    static final Duration FENCE_AGAIN = Duration.ofSeconds(5);

    /** Far from a close, a shard gets so long to mend by itself. Small machines that warm up fall silent for seconds. */
    static final Duration AT_LEISURE = Duration.ofSeconds(30);

    private static final Logger LOG = LoggerFactory.getLogger(Vigil.class);

    /** What is known of the cluster now. */
    interface Eyes {
        /** Empty if the process has not answered lately. */
        Optional<Health> health(Peer peer);

        Roster.Endpoint endpoint(Peer peer);

        /** For the machine that runs the process now, should it be gone. */
        Leave leave(Peer peer);

        /** Asks that process's shard for one of its two vacancies, and waits a moment for the answers. */
        boolean claim(Peer own);

        /** How many the log has now. */
        int shards();
    }

    record Fenced(int shard, Leave leave) {}

    private record Fencing(
            Peer peer, Roster.Endpoint endpoint, Leave leave, long sinceNs, CompletableFuture<?> confirmed) {}

    private final Cluster cluster;
    private final int validator;
    private final Eyes eyes;
    private final BiFunction<String, Integer, CompletableFuture<?>> fence;

    /** A process that this spare has never seen at work may only be late to start. */
    private final Set<Integer> seenActive = new HashSet<>();

    private final Map<Integer, Long> shortSinceNs = new HashMap<>();
    private final Map<Integer, Long> failedNs = new HashMap<>();
    private @Nullable Fencing fencing;

    /** @param fence begins to fence a host, which runs a shard */
    Vigil(Cluster cluster, int validator, Eyes eyes, BiFunction<String, Integer, CompletableFuture<?>> fence) {
        this.cluster = cluster;
        this.validator = validator;
        this.eyes = eyes;
        this.fence = fence;
    }

    /** Call it a few times a second. Returns the shard to take now, if any. */
    Optional<Fenced> look(long nowNs, boolean nearAClose) {
        Duration grace = nearAClose || fencing != null ? Duration.ZERO : AT_LEISURE;
        List<Integer> due = IntStream.range(0, eyes.shards())
                .filter(shard -> isDue(shard, nowNs, grace))
                .boxed()
                .toList();
        Fencing begun = fencing;
        if (begun == null) {
            due.stream()
                    .filter(shard ->
                            !failedNs.containsKey(shard) || nowNs - failedNs.get(shard) >= FENCE_AGAIN.toNanos())
                    .findFirst()
                    .ifPresent(shard -> beginFencing(shard, nowNs));
            return Optional.empty();
        }
        int shard = begun.peer().shard();
        String host = begun.endpoint().host();
        if (!begun.confirmed().isDone()) {
            if (nowNs - begun.sinceNs() >= Shortage.TURN.toNanos()) {
                // Others have begun their fences meanwhile, and all may end together. So the turns begin again.
                shortSinceNs.replace(shard, nowNs);
            }
        } else if (begun.confirmed().isCompletedExceptionally()) {
            LOG.error(
                    "{} is not fenced, so shard {} is not taken: {}",
                    host,
                    shard,
                    begun.confirmed().exceptionNow().getMessage());
            failedNs.put(shard, nowNs);
            fencing = null;
        } else if (!shortSinceNs.containsKey(shard) || !begun.endpoint().equals(eyes.endpoint(begun.peer()))) {
            // Its disk is worth more than this one, and a spare that refills counts as faulty.
            LOG.error("{} is fenced, but shard {} no longer needs this spare: start that machine again", host, shard);
            fencing = null;
        } else if (due.contains(shard)) {
            if (eyes.claim(begun.peer())) {
                LOG.warn("{} is fenced", host);
                return Optional.of(new Fenced(shard, begun.leave()));
            }
            LOG.info("shard {} has no vacancy for this spare", shard);
            shortSinceNs.put(shard, nowNs + Shortage.TURN.toNanos() / 2);
        }
        return Optional.empty();
    }

    /** Those of a shard's processes that answer. */
    static List<Health> others(Cluster cluster, Eyes eyes, int shard) {
        return IntStream.rangeClosed(1, cluster.size())
                .mapToObj(other -> eyes.health(new Peer(other, shard)))
                .flatMap(Optional::stream)
                .toList();
    }

    private void beginFencing(int shard, long nowNs) {
        Peer own = new Peer(validator, shard);
        // In this order, a move between the two makes the leave void and not wrong.
        Leave leave = eyes.leave(own);
        Roster.Endpoint endpoint = eyes.endpoint(own);
        LOG.warn("shard {} has no quorum and its process on {} is silent: fencing it", shard, endpoint.host());
        fencing = new Fencing(own, endpoint, leave, nowNs, fence.apply(endpoint.host(), shard));
    }

    private boolean isDue(int shard, long nowNs, Duration grace) {
        Optional<Health> own = eyes.health(new Peer(validator, shard));
        if (own.filter(Health::active).isPresent()) {
            seenActive.add(shard);
        }
        // The others also tell where a process has moved to, so they are asked even about one that was never seen.
        Optional<Shortage> shortage =
                own.isPresent() ? Optional.empty() : Shortage.of(cluster, others(cluster, eyes, shard));
        if (shortage.isEmpty() || !seenActive.contains(shard)) {
            shortSinceNs.remove(shard);
            return false;
        }
        long lastedNs = nowNs - shortSinceNs.computeIfAbsent(shard, _ -> nowNs);
        return shortage.get()
                .turnOf(validator)
                .filter(turn -> lastedNs >= turn.plus(grace).toNanos())
                .isPresent();
    }
}
