package gavel.cli.validator;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.core.host.Peer;
import gavel.core.recovery.Leave;
import gavel.core.recovery.Takeover;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.node.SpareConfig;
import gavel.node.keys.KeyFolder;
import gavel.node.watch.Probe;
import gavel.protocol.Cluster;
import gavel.protocol.Moves;
import gavel.protocol.Roster;
import gavel.protocol.file.ClusterFile;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "replace",
        description = "Let this machine take over a process from the machine that runs it now. "
                + "A spare that is running does so at once, and anything else at its next start.",
        footer = "  gavel validator replace /etc/gavel/spare.json --shard 3 --gone")
final class Replace extends Action {
    @Mixin
    private ConfigParameter config;

    @Option(names = "--shard", paramLabel = "N", description = "Which shard's process a spare is to be.")
    private @Nullable Integer shard;

    @Option(names = "--gone", description = "You have made sure that the old machine is off, and stays off.")
    private boolean gone;

    @Override
    protected Exit run() {
        Optional<SpareConfig> free = config.spare().filter(spare -> spare.post().isEmpty());
        NodeConfig own = free.isPresent() ? free.get().in(requireShard()) : config.read();
        if (shard != null && shard != own.shard()) {
            throw new IllegalArgumentException("this config is shard %d's, and not %d's".formatted(own.shard(), shard));
        }
        Cluster cluster = ClusterFile.read(own.cluster());
        NodeConfig.requireShard(cluster, own.shard());
        Peer peer = own.peerIn(cluster, KeyFolder.open(own.keys()));
        Moves moves = Probe.moves(cluster, peer.shard());
        Roster.Endpoint old = moves.endpoint(peer.validator(), peer.shard());
        boolean answers = Probe.health(cluster, peer, old).isPresent();
        String address = old.urlHost() + ":" + old.apiPort();
        if (answers == gone) {
            throw new IllegalArgumentException(
                    answers
                            ? "the process at %s still answers, so leave --gone out".formatted(address)
                            : "the process at %s does not answer. Make sure that its machine is off, and add --gone"
                                    .formatted(address));
        }
        Leave leave = Leave.of(gone ? Takeover.GONE : Takeover.RUNNING, moves, peer);
        free.ifPresentOrElse(spare -> spare.post(peer.shard(), Optional.of(leave)), () -> Node.takeOver(own, leave));
        print(
                Map.of("shard", peer.shard(), "replaces", address),
                out -> out.printf(
                        "This machine takes over shard %d from %s. Start it, unless it is a spare that is running.%n",
                        peer.shard(), address));
        return Exit.OK;
    }

    private int requireShard() {
        if (shard == null) {
            throw new IllegalArgumentException("this is a spare, so name its shard with --shard");
        }
        return shard;
    }
}
