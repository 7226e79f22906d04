package gavel.node;

import gavel.core.host.Peer;
import gavel.node.keys.KeyFolder;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.Presence;
import io.vertx.core.net.HostAndPort;
import io.vertx.core.net.SocketAddress;
import java.nio.file.Path;
import java.util.Optional;

/**
 * One process's config file. Its addresses are in the cluster file, and its number follows from its identity.
 *
 * @param cluster the cluster file
 * @param keys the key folder
 * @param data the data folder
 * @param listen the local address to listen on, if not every interface
 * @param metrics the local HOST:PORT at which to serve metrics, if not the default. Port 0 is any that is free
 * @param endpoint where others reach this machine, if it is not the cluster file's
 */
public record NodeConfig(
        Path cluster,
        Path keys,
        Path data,
        int shard,
        Optional<String> listen,
        Optional<String> metrics,
        Optional<Roster.Endpoint> endpoint) {
    /** Whoever starts many processes on one machine gives them this. */
    public static final String ANY_LOOPBACK_PORT = "127.0.0.1:0";

    public static final FileFormat<NodeConfig> FORMAT = new FileFormat<>("validator", 1, NodeConfig.class, false);

    public static final int METRICS_ABOVE_API = 2_000;

    public NodeConfig {
        metrics.ifPresent(NodeConfig::hostAndPort);
        if (shard < 0) {
            throw new IllegalArgumentException("shards count from 0, not " + shard);
        }
    }

    public NodeConfig(
            Path cluster, Path keys, Path data, int shard, Optional<String> listen, Optional<String> metrics) {
        this(cluster, keys, data, shard, listen, metrics, Optional.empty());
    }

    public NodeConfig(Path cluster, Path keys, Path data, int shard) {
        this(cluster, keys, data, shard, Optional.empty(), Optional.empty());
    }

    /** Reads a config file for a command that uses the data folder, and refuses keys that are inside it. */
    public static NodeConfig read(Path file) {
        NodeConfig config = readUnchecked(file);
        requireApart(config.keys, config.data);
        return config;
    }

    /** Does not look at the data folder, whose disk may have failed. Relative paths start from the file's folder. */
    public static NodeConfig readUnchecked(Path file) {
        if (SpareConfig.FORMAT.matches(file)) {
            SpareConfig spare = SpareConfig.read(file);
            return spare.in(spare.post()
                    .orElseThrow(() -> new IllegalArgumentException(file + " is a spare that has no shard yet"))
                    .shard());
        }
        NodeConfig config = FORMAT.read(file);
        Path base = DurableFiles.parent(file);
        Path keys = base.resolve(config.keys).normalize();
        Path data = base.resolve(config.data).normalize();
        return new NodeConfig(
                base.resolve(config.cluster).normalize(),
                keys,
                data,
                config.shard,
                config.listen,
                config.metrics,
                config.endpoint);
    }

    public static void requireApart(Path keys, Path data) {
        if (Presence.isWithin(keys, data)) {
            throw new IllegalArgumentException(
                    "the key folder is inside the data folder, where it would be lost with the data: %s is in %s"
                            .formatted(keys, data));
        }
    }

    /** By default on the loopback, at a port that follows from the API's, so that each process of a host has its own. */
    public SocketAddress metricsAddress(int apiPort) {
        int above = apiPort + METRICS_ABOVE_API;
        return metrics.map(NodeConfig::hostAndPort)
                .map(named -> SocketAddress.inetSocketAddress(named.port(), named.host()))
                .orElseGet(() -> SocketAddress.inetSocketAddress(
                        above <= 65_535 ? above : apiPort - METRICS_ABOVE_API, "127.0.0.1"));
    }

    /** Which of the cluster's processes this is. */
    public Peer peerIn(Cluster members, KeyFolder identity) {
        // A spare has the addresses of an added shard from its log.
        if (endpoint.isEmpty()) {
            requireShard(members, shard);
        }
        return new Peer(identity.validatorIn(members.roster()), shard);
    }

    public static void requireShard(Cluster members, int shard) {
        int last = members.roster().addressedShards() - 1;
        if (shard > last) {
            throw new IllegalArgumentException(
                    "the config names shard %d, and the cluster's last is %d. 'gavel validator accept' adds a placement's shards to the cluster file"
                            .formatted(shard, last));
        }
    }

    private static HostAndPort hostAndPort(String text) {
        HostAndPort parsed = HostAndPort.parseAuthority(text, -1);
        if (parsed == null || parsed.host().isEmpty() || parsed.port() < 0) {
            throw new IllegalArgumentException("metrics is HOST:PORT, such as 127.0.0.1:9443, not " + text);
        }
        return parsed;
    }
}
