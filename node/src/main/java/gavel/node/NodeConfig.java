package gavel.node;

import gavel.core.Peer;
import gavel.node.keys.KeyFolder;
import gavel.protocol.Cluster;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.FileFormat;
import java.nio.file.Path;
import java.util.Optional;

/**
 * One process's config file. Its addresses are in the cluster file, and its number follows from its identity.
 *
 * @param cluster the cluster file
 * @param keys the key folder
 * @param data the data folder
 * @param listen the local address to listen on, if not every interface
 */
public record NodeConfig(Path cluster, Path keys, Path data, int shard, Optional<String> listen) {
    public static final FileFormat<NodeConfig> FORMAT = new FileFormat<>("validator", 1, NodeConfig.class, false);

    public NodeConfig {
        if (shard < 0) {
            throw new IllegalArgumentException("shards count from 0, not " + shard);
        }
    }

    public NodeConfig(Path cluster, Path keys, Path data, int shard) {
        this(cluster, keys, data, shard, Optional.empty());
    }

    /** Reads a config file, whose relative paths start from its own folder. */
    public static NodeConfig read(Path file) {
        NodeConfig config = FORMAT.read(file);
        Path base = DurableFiles.parent(file);
        Path keys = base.resolve(config.keys).normalize();
        Path data = base.resolve(config.data).normalize();
        if (keys.startsWith(data)) {
            throw new IllegalArgumentException(
                    file + ": the key folder is inside the data folder, where it would be lost with the data");
        }
        return new NodeConfig(base.resolve(config.cluster).normalize(), keys, data, config.shard, config.listen);
    }

    /** Which of the cluster's processes this is. */
    public Peer peerIn(Cluster members, KeyFolder identity) {
        if (shard >= members.shards()) {
            throw new IllegalArgumentException(
                    "the config names shard %d, and the cluster's last is %d".formatted(shard, members.shards() - 1));
        }
        return new Peer(identity.validatorIn(members.roster()), shard);
    }
}
