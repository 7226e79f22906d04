package gavel.cli.audit;

import gavel.cli.Action;
import gavel.cli.ClusterOption;
import gavel.cli.Exit;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.audit.Complaint;
import gavel.client.audit.Export;
import gavel.protocol.Cluster;
import gavel.protocol.Money;
import gavel.protocol.file.Evidence;
import gavel.protocol.ledger.Ended;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "receipt",
        description = {
            "Settle \"my bid was lost\" offline, from the trader's receipt and an export.",
            "It exits 0 if the bid was counted or the account overrode it, and 2 if the export is damaged. It exits 1 if the"
                    + " bid was excluded or lost, its listing was cancelled or the receipt is false or fits bids that fared differently."
        },
        footer = "  gavel audit receipt receipt.json monday-export")
final class ReceiptCommand extends Action {
    @Parameters(index = "0", paramLabel = "RECEIPT", description = "The receipt file.")
    private Path receipt;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "EXPORT",
            description =
                    "The folder of the auction's export. A cancelled listing has none: give a later auction's, or leave it out to ask the cluster.")
    private @Nullable Path folder;

    @Mixin
    private ClusterOption cluster;

    @Override
    protected Exit run() {
        Evidence claim = Evidence.read(receipt);
        Complaint complaint = folder == null
                ? ofCancelled(cluster.read(), claim)
                : Complaint.settle(cluster.read(), new Export(folder), claim);
        print(complaint, out -> {
            out.printf("%s: %s.%n", complaint.verdict().name().replace('_', ' '), complaint.reason());
            out.printf("Slot     %s%n", complaint.slot());
            complaint
                    .row()
                    .ifPresent(row -> out.printf(
                            "Lot      %s%nAccount  %s%nAmount   %s%nDeposit  %s%nStatus   %s%n",
                            row.lot(),
                            row.account(),
                            row.amount().map(Money::toString).orElse("none"),
                            row.deposit(),
                            row.status()));
        });
        return switch (complaint.verdict()) {
            case COUNTED, OVERRIDDEN -> Exit.OK;
            case EXCLUDED, LOST, CANCELLED, FALSE_RECEIPT, MIXED -> Exit.FAILED;
            case UNDECIDED -> Exit.BAD_INPUT;
        };
    }

    private static Complaint ofCancelled(Cluster cluster, Evidence claim) {
        try (Network network = new Network(cluster)) {
            Ended ended = Futures.await(network.client().auditReader().ended(Complaint.auction(claim)));
            return Complaint.ifCancelled(cluster, ended, claim)
                    .orElseThrow(() -> new IllegalArgumentException(
                            "%s was held, so name the folder of its export: see 'gavel audit export %s'"
                                    .formatted(ended.name(), ended.id())));
        }
    }
}
