package gavel.cli.rehearsal;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that a local rehearsal and a prepared one share. */
final class RunOptions {
    @Option(names = "--shards", paramLabel = "N", description = "Processes for each validator. Default: 1.")
    int shards = 1;

    @Option(names = "--own-connections", description = "Give each account its own client and TLS connections.")
    boolean ownConnections;

    @Option(names = "--no-links", description = "Send every bid without a key link, so that each needs shares.")
    boolean noLinks;

    @Option(
            names = "--jvm-flag",
            paramLabel = "FLAG",
            description = "A flag for the validators' JVMs, such as --jvm-flag=-Xmx3g.")
    List<String> jvmFlags = new ArrayList<>();
}
