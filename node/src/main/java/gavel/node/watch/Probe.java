package gavel.node.watch;

import gavel.core.host.Peer;
import gavel.node.host.ProcessHost;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.api.Status;
import gavel.protocol.api.Urls;
import gavel.wire.MalformedException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
        List<CompletableFuture<Probe>> asked = IntStream.rangeClosed(1, cluster.size())
                .mapToObj(validator -> CompletableFuture.supplyAsync(
                                () -> ask(cluster, validator, shard), Thread::startVirtualThread)
                        .completeOnTimeout(
                                new Silent(validator, "it is too slow"),
                                2 * PinnedHttp.TIMEOUT.toSeconds(),
                                TimeUnit.SECONDS))
                .toList();
        return asked.stream().map(CompletableFuture::join).toList();
    }

    static Probe ask(Cluster cluster, int validator, int shard) {
        Roster.Member member = cluster.roster().member(validator);
        Roster.Endpoint endpoint = member.endpoints().get(shard);
        String address = endpoint.urlHost() + ":" + endpoint.apiPort();
        try {
            PinnedHttp http = PinnedHttp.reach(member, shard);
            Health health = http.get("/health", Health.class);
            if (!health.cluster().equals(cluster.id()) || health.shard() != shard) {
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
        return health(cluster, peer).map(Health::warmth).equals(Optional.of(Warmth.UNDER_WAY));
    }

    /** Its word alone, with no look at its clock. */
    static Optional<Health> health(Cluster cluster, Peer peer) {
        try {
            return Optional.of(PinnedHttp.reach(cluster.roster().member(peer.validator()), peer.shard())
                    .get("/health", Health.class));
        } catch (IOException | MalformedException _) {
            return Optional.empty();
        }
    }
}
