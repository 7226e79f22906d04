package gavel.cli.validator;

import gavel.node.NodeConfig;
import gavel.node.SpareConfig;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Parameters;

/** The config file, which most of an administrator's commands take first. */
final class ConfigParameter {
    @Parameters(index = "0", paramLabel = "CONFIG", description = "The process's config file.")
    private Path file;

    /** Present if it is a spare's. */
    Optional<SpareConfig> spare() {
        return Optional.of(file).filter(SpareConfig.FORMAT::matches).map(SpareConfig::read);
    }

    NodeConfig read() {
        return NodeConfig.read(file);
    }

    NodeConfig readUnchecked() {
        return NodeConfig.readUnchecked(file);
    }
}
