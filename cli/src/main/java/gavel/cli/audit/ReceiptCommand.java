package gavel.cli.audit;

import gavel.cli.Action;
import gavel.cli.ClusterOption;
import gavel.cli.Exit;
import gavel.client.audit.Complaint;
import gavel.client.audit.Export;
import gavel.protocol.Money;
import gavel.protocol.file.Evidence;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "receipt",
        description = {
            "Settle \"my bid was lost\" offline, from the trader's receipt and an export.",
            "It exits 0 if the bid was counted, 1 if it was lost or the receipt is false, and 2 if the export is damaged."
        },
        footer = "  gavel audit receipt receipt.json monday-export")
final class ReceiptCommand extends Action {
    @Parameters(index = "0", paramLabel = "RECEIPT", description = "The receipt file.")
    private Path receipt;

    @Parameters(index = "1", paramLabel = "EXPORT", description = "The folder of the auction's export.")
    private Path folder;

    @Mixin
    private ClusterOption cluster;

    @Override
    protected Exit run() {
        Complaint complaint = Complaint.settle(cluster.read(), new Export(folder), Evidence.read(receipt));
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
            case COUNTED -> Exit.OK;
            case LOST, FALSE_RECEIPT -> Exit.FAILED;
            case UNDECIDED -> Exit.BAD_INPUT;
        };
    }
}
