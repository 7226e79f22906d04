package gavel.cli.audit;

import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.wire.Digest;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** The option that names the checkpoints which an audit may start from unproved. */
final class Trust {
    @Option(
            names = "--trust",
            paramLabel = "CHECKPOINT",
            description = "Start a chain at this checkpoint, taking its balances and keys on the validators' word.")
    private List<String> trusted = List.of();

    Set<Digest> checkpoints() {
        return trusted.stream().map(Trust::checkpoint).collect(Collectors.toSet());
    }

    private static Digest checkpoint(String hex) {
        if (!hex.matches("\\p{XDigit}{64}")) {
            throw new Failure(Exit.BAD_INPUT, "--trust takes the 64 hex digits by which a report names a checkpoint");
        }
        return Digest.fromHex(hex);
    }
}
