package gavel.cli;

import gavel.client.Successors;
import gavel.protocol.Cluster;
import gavel.protocol.file.ClusterFile;
import java.nio.file.Path;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

public final class ClusterOption {
    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            defaultValue = "${env:GAVEL_CLUSTER:-cluster.json}",
            description = "The cluster file. Default: GAVEL_CLUSTER, or else cluster.json.")
    private Path file;

    Path file() {
        return file;
    }

    public Cluster read() {
        return ClusterFile.read(file);
    }

    public Successors successors(Consumer<String> tell) {
        return new Successors(file, tell);
    }
}
