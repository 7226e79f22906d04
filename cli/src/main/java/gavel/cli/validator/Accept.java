package gavel.cli.validator;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.node.keys.KeyFolder;
import gavel.wire.Digest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "accept",
        description = {
            "Let this validator vote for a handover to a new cluster. Run it on the host of shard 0.",
            "It is not needed if the same key folder took part in that cluster's ceremony."
        },
        footer = "  gavel validator accept /etc/gavel/validator-0.json FINGERPRINT")
final class Accept extends Action {
    record Accepted(Digest cluster) {}

    @Mixin
    private ConfigParameter configFile;

    @Parameters(
            index = "1",
            paramLabel = "FINGERPRINT",
            description = "The new cluster's fingerprint, as its members have confirmed it to you.")
    private String fingerprint;

    @Override
    protected Exit run() {
        if (!fingerprint.strip().matches("\\p{XDigit}{64}")) {
            throw new Failure(
                    Exit.BAD_INPUT,
                    "a cluster's fingerprint has 64 hex digits; 'gavel validator fingerprint' shows it");
        }
        Digest next = Digest.fromHex(fingerprint.strip());
        KeyFolder.open(configFile.read().keys()).accept(next);
        print(
                new Accepted(next),
                out -> out.println("This validator will vote for a handover to cluster " + next + "."));
        return Exit.OK;
    }
}
