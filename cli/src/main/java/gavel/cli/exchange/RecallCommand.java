package gavel.cli.exchange;

import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.protocol.ledger.Refusal;
import gavel.sheet.Sheet;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "recall",
        description = {
            "Tell a cluster the names of earlier clusters' auctions, so that it never lists one of them again.",
            "'exchange list' asks for this once, if an earlier release made a second handover."
        },
        footer = "  gavel exchange recall names.csv")
final class RecallCommand extends ExchangeAction {
    private static final Sheet.Layout<String> FILE =
            new Sheet.Layout<>(List.of("auction"), List.of(), row -> row.name("auction"));

    @Parameters(
            arity = "0..1",
            paramLabel = "FILE",
            description = "CSV or xlsx, with the column auction: the names that the clusters before the previous one"
                    + " used. Leave it out if no release up to 2.0.0 made a handover.")
    private @Nullable Path file;

    @Override
    protected Exit run(Client client) {
        if (client.cluster().roster().epoch() == 1) {
            throw new IllegalArgumentException("this is the first cluster, so there are no earlier names to recall");
        }
        if (Futures.await(client.reader().awaitsInheritance())) {
            throw new Failure(Exit.FAILED, Refusal.NOT_INHERITED.explanation());
        }
        List<String> older = file == null ? List.of() : rows(FILE, file);
        return report(
                logged(() -> client.exchange(key()).recall(older)),
                "The cluster now refuses the earlier clusters' auction names.",
                "The cluster knew these names already.");
    }
}
