package gavel.cli.validator;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.node.NodeConfig;
import gavel.node.keys.KeyCeremony;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.file.ClusterFile;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "ceremony",
        description = {
            "Make the shared key with every other member of the roster, and write the cluster file.",
            "It waits for the last of them. If it is stopped, run it again."
        },
        footer = "  gavel validator ceremony /etc/gavel/validator-0.json roster.json --fingerprint 5f1c...e0")
final class JoinCeremony extends Action {
    record Made(Path clusterFile, Digest cluster) {}

    @Mixin
    private ConfigParameter configFile;

    @Parameters(index = "1", paramLabel = "ROSTER", description = "The roster file.")
    private Path rosterFile;

    @Option(
            names = "--fingerprint",
            required = true,
            description = "The roster's fingerprint, as the other organisations have confirmed it to you.")
    private String fingerprint;

    @Option(names = "--attempt", defaultValue = "1", description = "The same for all; one higher after each abort.")
    private int attempt;

    @Override
    protected Exit run() throws IOException, InterruptedException {
        NodeConfig config = configFile.read();
        Roster roster = ClusterFile.ROSTER.read(rosterFile);
        if (!roster.id().toString().equalsIgnoreCase(fingerprint.strip())) {
            throw new Failure(
                    Exit.FAILED,
                    rosterFile + " is not the roster with that fingerprint. Do not use it until you know why");
        }
        Cluster cluster = KeyCeremony.run(config, roster, attempt, this::note);
        print(new Made(config.cluster(), cluster.id()), out -> {
            out.println("Cluster file:        " + config.cluster());
            out.println("Cluster fingerprint: " + cluster.id());
            out.println("Back up the keys now, with 'gavel validator backup'.");
        });
        return Exit.OK;
    }
}
