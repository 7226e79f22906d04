package gavel.record;

import gavel.core.host.Peer;
import gavel.node.watch.Health;
import gavel.node.watch.Probe;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.record.Schedule.Takeover;
import gavel.record.Schedule.Way;
import gavel.rehearsal.load.DayClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The administrator of a validator whose spare takes over during a recorded day. */
record Spare(Shell shell, Takeover takeover) {
    /** Returns when the spare has its leave, or its fence will confirm. */
    long takeOver(DayClock clock) throws IOException, InterruptedException {
        Path folder = shell.cluster().dir().resolve("validator-" + takeover.validator(), "spare");
        Path config = folder.resolve("config.json");
        clock.sleepUntilMs(takeover.atMs());
        if (takeover.way() == Way.FENCED) {
            Files.createFile(folder.resolve("fenced-0"));
        } else if (takeover.way() == Way.HANDED_OVER) {
            shell.ok("validator", "replace", config, "--shard", 0);
        } else {
            shell.ok("validator", "replace", config, "--shard", 0, "--gone");
        }
        long doneMs = clock.nowMs();
        System.out.printf("%s: the spare may go at %d ms.%n", takeover, doneMs);
        return doneMs;
    }

    /** Whether the spare votes, and the old machine runs and knows that it must not. */
    boolean hasTakenOver() {
        Cluster cluster = shell.cluster().cluster();
        Peer peer = new Peer(takeover.validator(), 0);
        Roster.Endpoint old =
                cluster.roster().member(peer.validator()).endpoints().getFirst();
        Optional<Health> spare =
                Probe.health(cluster, peer, shell.cluster().spares().get(peer.validator() - 1));
        return spare.filter(Health::active).isPresent()
                && Probe.health(cluster, peer, old)
                        .filter(it -> !it.active() && it.superseded().orElse(false))
                        .isPresent();
    }
}
