package gavel.cli.exchange;

import gavel.cli.AuctionOption;
import gavel.cli.Exit;
import gavel.client.Client;
import gavel.client.iec.Parties;
import gavel.client.iec.ResultDocuments;
import gavel.client.read.WholeDay;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.file.DurableFiles;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "documents",
        description =
                "Write an auction's total allocation result and its prices as IEC 62325-451-3 documents. Only a confidential auction needs the key.",
        footer =
                "  gavel exchange documents --auction 2027-03-01 --eic 11XVELTGRID----B --parties accounts.csv --out papers")
final class DocumentsCommand extends ExchangeAction {
    record Written(Digest auction, Path totalAllocation, Path prices) {}

    @Mixin
    private AuctionOption which;

    @Option(names = "--eic", required = true, paramLabel = "EIC", description = "The exchange's own code.")
    private String exchange;

    @Option(
            names = "--to",
            paramLabel = "EIC",
            description = "The grid operator that gets the total allocation result. Default: the exchange itself.")
    private Optional<String> receiver = Optional.empty();

    @Option(
            names = "--parties",
            paramLabel = "FILE",
            description =
                    "CSV or xlsx, with columns account and eic. An account that is named by its EIC needs no row.")
    private Optional<Path> register = Optional.empty();

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "The folder to write them in.")
    private Path folder;

    @Override
    protected Exit run(Client client) {
        Map<String, String> codes = Parties.byAccount(
                register.map(file -> rows(Parties.REGISTER, file)).orElse(List.of()));
        AuctionInfo auction = which.closed(client);
        WholeDay day = new WholeDay(client, auction.id(), this::key);
        ResultDocuments documents = new ResultDocuments(auction.id(), day.listing(), exchange);
        Written written =
                new Written(auction.id(), folder.resolve("total-allocation.xml"), folder.resolve("prices.xml"));
        Stream<ResultDocuments.Share> shares =
                day.eachLot(ResultDocuments::shares).flatMap(List::stream);
        DurableFiles.writeSecret(
                written.totalAllocation(),
                documents
                        .totalAllocation(receiver.orElse(exchange), codes, shares)
                        .iterator());
        DurableFiles.writeSecret(
                written.prices(), documents.prices(day.result().lots()).iterator());
        print(written, out -> out.printf("Wrote %s and %s.%n", written.totalAllocation(), written.prices()));
        if (!auction.capacity().curtailed().isEmpty()) {
            note("They show the MW won, before the curtailments.");
        }
        return Exit.OK;
    }
}
