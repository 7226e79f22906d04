package gavel.cli.exchange;

import gavel.cli.Exit;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.core.lane.ShardLimits;
import gavel.core.room.KeptRoom;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.EntryAllowances;
import gavel.protocol.ledger.Instruction;
import gavel.sheet.Sheet;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "allow",
        description = {
            "Set how many bids each account in a file may send in an auction, and have the validators keep room for them.",
            "The file takes the place of any earlier one. An account that is not in it, or has an empty cell, has the default."
        },
        footer = "  gavel exchange allow allowances.csv")
final class AllowCommand extends ExchangeAction {
    private static final Sheet.Layout<Optional<Instruction.Allowance>> FILE = new Sheet.Layout<>(
            List.of("account", "bids"),
            List.of(),
            row -> row.text("bids", AllowCommand::count)
                    .map(bids -> new Instruction.Allowance(row.name("account"), bids)));

    @Parameters(paramLabel = "FILE", description = "CSV or xlsx, with columns account and bids.")
    private Path file;

    @Override
    protected Exit run(Client client) {
        List<Instruction.Allowance> rows =
                rows(FILE, file).stream().flatMap(Optional::stream).toList();
        String what = String.format(
                Locale.ROOT,
                "the allowances of %s. Every other account may send %,d bids.%s",
                Words.count(rows.size(), "account"),
                EntryAllowances.DEFAULT,
                shortfall(
                        client,
                        new EntryAllowances(Futures.await(client.placements().present()), rows)));
        return order(client, new Instruction.Allow(rows), "Set " + what, "Already set: " + what);
    }

    static int count(String text) {
        if (!text.matches("[0-9]{1,9}")) {
            throw new IllegalArgumentException("write a whole number of up to nine digits, with no separators");
        }
        return Integer.parseInt(text);
    }

    private static String shortfall(Client client, EntryAllowances allowances) {
        Cluster cluster = client.cluster();
        int limit = AddedLots.leastEntries(client).orElse(ShardLimits.ENTRIES_PER_SHARD);
        long most = new KeptRoom(limit, cluster.size(), cluster.quorum()).mostAllowed();
        long fullest = IntStream.range(0, cluster.shards())
                .mapToLong(shard -> allowances.total(shard).bids())
                .max()
                .orElseThrow();
        return fullest <= most
                ? ""
                : String.format(
                        Locale.ROOT,
                        " One shard's allowances add up to %,d and it keeps room for %,d, so only %d%% of each is kept.",
                        fullest,
                        most,
                        100 * most / fullest);
    }
}
