package gavel.node.watch;

import gavel.core.host.Peer;
import gavel.node.host.ProcessHost;
import gavel.protocol.Cluster;
import gavel.protocol.Moves;
import gavel.protocol.Roster;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Status;
import gavel.protocol.api.Urls;
import gavel.wire.MalformedException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** What one process's API said when it was asked after its health. */
public sealed interface Probe {
    int CLOCK_SAMPLES = 5;

    int validator();

    /** A process that answered, and how far its clock is ahead of this machine's. */
    record Answered(int validator, Health health, Duration ahead) implements Probe {}

    record Silent(int validator, String problem) implements Probe {}

    /** Asks every process of a shard at once. Validator 1 is first. */
    static List<Probe> shard(Cluster cluster, int shard) {
        Moves moves = moves(cluster, shard);
        List<CompletableFuture<Probe>> asked = IntStream.rangeClosed(1, cluster.size())
                .mapToObj(validator -> CompletableFuture.supplyAsync(
                                () -> ask(cluster, validator, shard, moves.endpoint(validator, shard)),
                                Thread::startVirtualThread)
                        .completeOnTimeout(
                                new Silent(validator, "it is too slow"),
                                2 * PinnedHttp.TIMEOUT.toSeconds(),
                                TimeUnit.SECONDS))
                .toList();
        return asked.stream().map(CompletableFuture::join).toList();
    }

    /** Where processes have moved to, as the first 2q - n of a shard to answer know it. If too few are where the file says, other shards tell. */
    static Moves moves(Cluster cluster, int shard) {
        Moves moves = new Moves(cluster);
        boolean heard = hearMoves(moves, shard);
        for (int other = 0; !heard && other < cluster.shards(); other++) {
            heard = other != shard && hearMoves(moves, other);
        }
        return moves;
    }

    private static boolean hearMoves(Moves moves, int shard) {
        Cluster cluster = moves.cluster();
        CompletableFuture<Void> enough = new CompletableFuture<>();
        AtomicInteger answers = new AtomicInteger();
        CompletableFuture<?>[] asked = cluster.roster().members().stream()
                .map(member -> CompletableFuture.runAsync(
                        () -> {
                            try {
                                moves.learn(PinnedHttp.reach(
                                                member, member.endpoints().get(shard))
                                        .get(Urls.MOVES, Replies.Moves.class)
                                        .moves());
                                if (answers.incrementAndGet() >= cluster.overlap()) {
                                    enough.complete(null);
                                }
                            } catch (IOException | MalformedException _) {
                                // The others know as much.
                            }
                        },
                        Thread::startVirtualThread))
                .toArray(CompletableFuture[]::new);
        CompletableFuture.anyOf(enough, CompletableFuture.allOf(asked))
                .completeOnTimeout(true, PinnedHttp.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
        return enough.isDone();
    }

    /** Asks at the cluster file's address. */
    static Probe ask(Cluster cluster, int validator, int shard) {
        return ask(cluster, validator, shard, listed(cluster, new Peer(validator, shard)));
    }

    static Probe ask(Cluster cluster, int validator, int shard, Roster.Endpoint endpoint) {
        String address = endpoint.urlHost() + ":" + endpoint.apiPort();
        try {
            PinnedHttp http = PinnedHttp.reach(cluster.roster().member(validator), endpoint);
            Health health = http.get("/health", Health.class);
            if (!health.isOf(cluster, new Peer(validator, shard))) {
                return new Silent(validator, address + " is in another cluster or shard");
            }
            // The quickest round trip leaves the least doubt about when the peer read its clock.
            long quickestNs = Long.MAX_VALUE;
            long aheadNs = 0;
            for (int sample = 0; sample < CLOCK_SAMPLES; sample++) {
                long sentNs = ProcessHost.systemWallNs();
                long clockNs = http.get(Urls.STATUS, Status.class).clockNs();
                long tookNs = ProcessHost.systemWallNs() - sentNs;
                if (tookNs < quickestNs) {
                    quickestNs = tookNs;
                    aheadNs = clockNs - (sentNs + tookNs / 2);
                }
            }
            return new Answered(validator, health, Duration.ofNanos(aheadNs));
        } catch (MalformedException e) {
            return new Silent(validator, address + " gave an answer that this release cannot read");
        } catch (IOException e) {
            return new Silent(validator, address + ": " + e.getMessage());
        }
    }

    /** Whether the process says that its warm-up is under way. A silent one does not. */
    static boolean isWarming(Cluster cluster, Peer peer) {
        return health(cluster, peer, listed(cluster, peer)).map(Health::warmth).equals(Optional.of(Warmth.UNDER_WAY));
    }

    /** Its word alone, with no look at its clock. */
    static Optional<Health> health(Cluster cluster, Peer peer) {
        Optional<Health> listed = health(cluster, peer, listed(cluster, peer));
        return listed.filter(health -> !health.isSuperseded()).isPresent()
                ? listed
                : moves(cluster, peer.shard())
                        .of(peer.validator(), peer.shard())
                        .map(move -> health(
                                cluster, peer, move.address().in(cluster.roster(), peer.validator(), peer.shard())))
                        .orElse(listed);
    }

    /** The same from one machine, whether or not it runs the process now. */
    static Optional<Health> health(Cluster cluster, Peer peer, Roster.Endpoint endpoint) {
        try {
            return Optional.of(PinnedHttp.reach(cluster.roster().member(peer.validator()), endpoint)
                            .get("/health", Health.class))
                    .filter(health -> health.shard() == peer.shard());
        } catch (IOException | MalformedException _) {
            return Optional.empty();
        }
    }

    private static Roster.Endpoint listed(Cluster cluster, Peer peer) {
        return cluster.roster().member(peer.validator()).endpoints().get(peer.shard());
    }
}
