package gavel.cli.exchange;

import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.exchange.Handover;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.KeyFile;
import gavel.protocol.file.Presence;
import gavel.protocol.ledger.Outcome;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.Optional;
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
final class HandOverCommand extends UrgentAction {
    private static final int PATIENCE_S = 300;

    record HandedOver(Digest from, Digest to) {}

    static final class NextKey {
        @Option(
                names = "--next-key",
                paramLabel = "FILE",
                description = "For a handover: the key in the next cluster's roster, if that is not --key.")
        private Optional<Path> file = Optional.empty();
    }

    @Option(names = "--to", required = true, paramLabel = "FILE", description = "The next cluster's file.")
    private Path nextFile;

    @Mixin
    private NextKey nextKey;

    @Mixin
    private DraftOption draft;

    @Override
    protected boolean followsHandovers() {
        return false;
    }

    @Override
    Exit give(Client old) {
        return handOver(draft.giving(this, old), ClusterFile.read(nextFile), nextKey);
    }

    /** The old log ends only with the key at hand that can finish the handover. */
    static Exit handOver(Giving giving, Cluster next, NextKey nextKey) {
        ExchangeAction command = giving.command();
        SigningKey heirsKey = nextKey.file.map(KeyFile::read).orElseGet(command::key);
        boolean hasOldKey =
                nextKey.file.isPresent() && (giving.signed().isEmpty() || Presence.exists(command.keyFile()));
        try (Network network = new Network(next)) {
            Handover handover =
                    new Handover(giving.client(), hasOldKey ? command.key() : heirsKey, network.client(), heirsKey);
            if (giving.draftFile().isPresent()) {
                return giving.draft(handover.draft());
            }
            Outcome outcome = Futures.join(giving.signed()
                    .map(draft -> handover.run(draft.order()))
                    .orElseGet(handover::run)
                    .orTimeout(PATIENCE_S, TimeUnit.SECONDS));
            giving.advise(outcome);
            if (outcome instanceof Outcome.Refused refused) {
                throw new Failure(Exit.FAILED, refused.explanation());
            }
            command.show(
                    new HandedOver(giving.client().cluster().id(), next.id()),
                    out -> out.println("Every account and balance is now in cluster " + next.id() + "."));
        }
        return Exit.OK;
    }
}
