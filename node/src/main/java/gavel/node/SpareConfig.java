package gavel.node;

import gavel.core.recovery.Leave;
import gavel.protocol.Roster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.Presence;
import gavel.wire.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A spare's config file. It is a {@link NodeConfig} but for the shard, which the data folder names once there is one.
 *
 * @param endpoint where peers and clients are to reach this machine
 * @param fence the program, and its arguments, that makes sure a machine is off. Without one nothing is automatic
 */
public record SpareConfig(
        Path cluster,
        Path keys,
        Path data,
        Roster.Endpoint endpoint,
        Optional<String> listen,
        Optional<String> metrics,
        Optional<List<String>> fence,
        Optional<Integer> fenceTimeoutSeconds) {
    public static final FileFormat<SpareConfig> FORMAT = new FileFormat<>("spare", 1, SpareConfig.class, false);

    private static final FileFormat<Post> POST = new FileFormat<>("post", 1, Post.class, false);
    private static final int FENCE_TIMEOUT_SECONDS = 20;

    /** The shard that a spare has been given, with the leave that its store has yet to be marked with. */
    public record Post(Digest cluster, int shard, Optional<Leave> leave) {}

    public SpareConfig {
        if (fence.filter(words -> words.isEmpty() || !Path.of(words.getFirst()).isAbsolute())
                .isPresent()) {
            throw new IllegalArgumentException("fence is a list of a program's absolute path and its arguments");
        }
        if (fenceTimeoutSeconds.filter(seconds -> seconds < 1).isPresent()) {
            throw new IllegalArgumentException("fenceTimeoutSeconds is at least 1");
        }
    }

    /** Relative paths start from the file's folder. */
    public static SpareConfig read(Path file) {
        SpareConfig config = FORMAT.read(file);
        Path base = DurableFiles.parent(file);
        return new SpareConfig(
                base.resolve(config.cluster).normalize(),
                base.resolve(config.keys).normalize(),
                base.resolve(config.data).normalize(),
                config.endpoint,
                config.listen,
                config.metrics,
                config.fence,
                config.fenceTimeoutSeconds);
    }

    public Duration fenceTimeout() {
        return Duration.ofSeconds(fenceTimeoutSeconds.orElse(FENCE_TIMEOUT_SECONDS));
    }

    public NodeConfig in(int shard) {
        return new NodeConfig(cluster, keys, data, shard, listen, metrics, Optional.of(endpoint));
    }

    /** The shard that it has been given, if any. */
    public Optional<Post> post() {
        if (!Presence.exists(postFile())) {
            return Optional.empty();
        }
        Post post = POST.read(postFile());
        if (!post.cluster().equals(ClusterFile.read(cluster).id())) {
            throw new IllegalArgumentException(
                    "%s has served shard %d of another cluster, so give this spare a new data folder"
                            .formatted(data, post.shard()));
        }
        return Optional.of(post);
    }

    /** Gives it a shard for good. A spare that is running notices. */
    public void post(int shard, Optional<Leave> leave) {
        try {
            DurableFiles.createFolder(data);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        POST.write(postFile(), new Post(ClusterFile.read(cluster).id(), shard, leave));
    }

    private Path postFile() {
        return data.resolve("post.json");
    }
}
