package gavel.cli;

import gavel.client.Handover;
import gavel.client.Network;
import gavel.protocol.Cluster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.KeyFile;
import gavel.protocol.ledger.Outcome;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "hand-over",
        description = {
            "End this cluster's log for good, and give its accounts and balances to the next cluster.",
            "No auction may be unsettled. If it is cut short, run it again."
        },
        footer = "  gavel hand-over --cluster cluster.json --key exchange.key --to next/cluster.json")
public final class HandOverCommand extends Action {
    private static final int PATIENCE_S = 300;

    record HandedOver(Digest from, Digest to) {}

    @Option(names = "--cluster", required = true, paramLabel = "FILE", description = "This cluster's file.")
    private Path clusterFile;

    @Option(names = "--key", required = true, paramLabel = "FILE", description = "The exchange's key.")
    private Path keyFile;

    @Option(names = "--to", required = true, paramLabel = "FILE", description = "The next cluster's file.")
    private Path nextFile;

    @Option(names = "--next-key", paramLabel = "FILE", description = "The exchange's key there, if it is another.")
    private Path nextKeyFile;

    @Override
    protected Exit run() throws Exception {
        Cluster next = ClusterFile.read(nextFile);
        try (Network network = new Network(next);
                Network old = new Network(ClusterFile.read(clusterFile))) {
            Outcome outcome = new Handover(
                            old.client(),
                            KeyFile.read(keyFile),
                            network.client(),
                            KeyFile.read(Objects.requireNonNullElse(nextKeyFile, keyFile)))
                    .run()
                    .get(PATIENCE_S, TimeUnit.SECONDS);
            if (outcome instanceof Outcome.Refused refused) {
                throw new Failure(Exit.FAILED, refused.explanation());
            }
            print(
                    new HandedOver(old.cluster().id(), next.id()),
                    out -> out.println("Every account and balance is now in cluster " + next.id() + "."));
        }
        return Exit.OK;
    }
}
