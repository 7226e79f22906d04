package gavel.cli.validator;

import gavel.node.NodeConfig;
import java.nio.file.Path;
import picocli.CommandLine.Parameters;

/** The config file, which most of an administrator's commands take first. */
final class ConfigParameter {
    @Parameters(index = "0", paramLabel = "CONFIG", description = "The process's config file.")
    private Path file;

    NodeConfig read() {
        return NodeConfig.read(file);
    }

    NodeConfig readUnchecked() {
        return NodeConfig.readUnchecked(file);
    }
}
