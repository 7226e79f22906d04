package gavel.cli.rehearsal;

import gavel.core.host.Peer;
import gavel.node.watch.Health;
import gavel.node.watch.Probe;
import gavel.protocol.Cluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Whether a local cluster has come as far as waiting will take it. Some processes stay down until an auction ends. */
final class Readiness implements BooleanSupplier {
    /** Each look costs every process a handshake, while it is busy starting. */
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);

    private final Cluster cluster;
    private final BooleanSupplier allReady;
    private List<Health> down = List.of();
    private long lookedNs = System.nanoTime();

    Readiness(Cluster cluster, BooleanSupplier allReady) {
        this.cluster = cluster;
        this.allReady = allReady;
    }

    @Override
    public boolean getAsBoolean() {
        return allReady.getAsBoolean() || (System.nanoTime() - lookedNs > BETWEEN_LOOKS.toNanos() && look());
    }

    /** The processes that it has stopped waiting for. */
    List<Health> down() {
        return down;
    }

    private boolean look() {
        lookedNs = System.nanoTime();
        List<Health> staying = new ArrayList<>();
        for (int shard = 0; shard < cluster.shards(); shard++) {
            List<Health> all = new ArrayList<>();
            for (int validator = 1; validator <= cluster.size(); validator++) {
                Optional<Health> health = Probe.health(cluster, new Peer(validator, shard));
                if (health.filter(Health::active).isEmpty()) {
                    return false;
                }
                all.add(health.get());
            }
            List<Health> out = all.stream()
                    .filter(health -> health.sealedEarly().isPresent() || health.outgrown())
                    .toList();
            if (all.stream()
                    .anyMatch(health -> health.voting() < Math.min(cluster.quorum(), all.size() - out.size()))) {
                return false;
            }
            staying.addAll(out);
        }
        down = staying;
        return true;
    }
}
