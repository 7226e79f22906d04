package gavel.cli.exchange;

import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.client.Client;
import gavel.client.Network;
import gavel.client.exchange.Handover;
import gavel.protocol.Cluster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.KeyFile;
import gavel.protocol.ledger.Outcome;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "hand-over",
        description = {
            "End this cluster's log for good, and give its accounts and balances to the next cluster.",
            "No auction may be unsettled. If it is cut short, run it again."
        },
        footer = "  gavel exchange hand-over --cluster cluster.json --key exchange.key --to next/cluster.json")
final class HandOverCommand extends ExchangeAction {
    private static final int PATIENCE_S = 300;

    record HandedOver(Digest from, Digest to) {}

    @Option(names = "--to", required = true, paramLabel = "FILE", description = "The next cluster's file.")
    private Path nextFile;

    @Option(names = "--next-key", paramLabel = "FILE", description = "The key in its roster, if that is another.")
    private Path nextKeyFile;

    @Mixin
    private DraftOption draft;

    @Override
    protected boolean followsHandovers() {
        return false;
    }

    @Override
    protected Exit run(Client old) throws Exception {
        Cluster next = ClusterFile.read(nextFile);
        try (Network network = new Network(next)) {
            Handover handover =
                    new Handover(old, key(), network.client(), nextKeyFile == null ? key() : KeyFile.read(nextKeyFile));
            if (draft.isGiven()) {
                return draft(old, draft, handover.draft());
            }
            Outcome outcome = handover.run().get(PATIENCE_S, TimeUnit.SECONDS);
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
