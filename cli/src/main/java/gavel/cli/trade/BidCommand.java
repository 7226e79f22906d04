package gavel.cli.trade;

import gavel.cli.Action;
import gavel.cli.AuctionOption;
import gavel.cli.Exit;
import gavel.cli.TableOptions;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.iec.BidDocument;
import gavel.client.trader.Bids;
import gavel.client.trader.OwnBid;
import gavel.client.trader.Statement;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Line;
import gavel.protocol.file.Evidence;
import gavel.protocol.lane.Rank;
import gavel.sheet.Report;
import gavel.sheet.Sheet;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "bid",
        description = "Place, change and follow an account's bids. Every command is safe to give twice.",
        footerHeading = "%nExample:%n",
        footer = "  gavel bid place north-1 1234.50 --account hydro --auction 2027-03-01",
        subcommands = {
            Placing.One.class,
            BidCommand.Preview.class,
            Placing.File.class,
            Placing.Book.class,
            BidCommand.Own.class,
            Changing.Replace.class,
            Changing.Withdraw.class,
            Putting.class,
            Placing.Again.class,
            BidCommand.Receipt.class
        })
public final class BidCommand {
    static final String WHICH = "The bid's lot or its reference.";
    static final String COLUMNS = "Columns lot and amount, and optionally quantity, deposit, reference and line.";

    @Command(
            name = "preview",
            description =
                    "Print a CSV or xlsx file of bids, or a bid document, as it is understood. It needs no cluster, and sends nothing.",
            footer = "  gavel bid preview bids.xlsx --csv")
    static final class Preview extends Action {
        @Parameters(paramLabel = "FILE", description = COLUMNS)
        private Path file;

        @Mixin
        private TableOptions table;

        @Override
        protected Exit run() {
            List<Wish> wishes = Sheet.isXml(content(file))
                    ? BidDocument.read(file.toString(), content(file)).wishes()
                    : rows(Wish.FILE, file);
            Report<Wish> report = new Report<Wish>().column("lot", Wish::lot).column("amount", Wish::amount);
            long askedMw =
                    wishes.stream().mapToLong(wish -> wish.quantity().orElse(0)).sum();
            if (askedMw > 0) {
                report.column("quantity", Wish::quantity);
            }
            report.column("deposit", Wish::deposit).column("reference", Wish::reference);
            if (wishes.stream().anyMatch(wish -> !wish.line().isEmpty())) {
                report.column("line", Wish::line);
            }
            table.print(
                    this,
                    wishes,
                    report,
                    wishes,
                    "%s, for %s in all."
                            .formatted(
                                    Words.count(wishes.size(), "bid"),
                                    askedMw > 0
                                            ? askedMw + " MW"
                                            : Words.sum(wishes.stream().map(Wish::amount))));
            return Exit.OK;
        }
    }

    @Command(
            name = "list",
            description = {
                "List the account's bids, from whichever machine, and after the close what became of each.",
                "It exits with 3 while a bid or change is unconfirmed, and with 1 if a bid that you have not withdrawn does not compete."
            },
            footer = "  gavel bid list --account hydro")
    static final class Own extends TraderAction {
        @Mixin
        private AuctionOption which;

        @Mixin
        private TableOptions table;

        /** An unchanged price keeps its rank, so a file that was made of a list in rank order would show validators which those are. */
        private static List<OwnBid> byLine(Statement statement, List<String> lots) {
            Map<String, Integer> positions = new HashMap<>();
            lots.forEach(lot -> positions.put(lot, positions.size()));
            return Stream.concat(statement.earlier().stream(), statement.bids().stream())
                    .sorted(Comparator.comparing((OwnBid bid) -> positions.getOrDefault(bid.lot(), lots.size()))
                            .thenComparing(OwnBid::lot)
                            .thenComparing(bid -> Line.parse(bid.line()))
                            .thenComparing(
                                    bid -> bid.rank().orElse(null),
                                    Comparator.nullsLast(Comparator.<Rank>naturalOrder())))
                    .toList();
        }

        @Override
        protected Exit run(Client client, Trader trader) {
            Statement statement;
            try (LazyBar bar = new LazyBar(total -> progress("Asking after bids", total))) {
                statement = trader.bids(which.current(client, trader)).statement(bar);
            }
            AuctionInfo auction = statement.auction();
            List<OwnBid> bids = byLine(statement, trader.bids(auction).lots());
            Report<OwnBid> report = BidRow.report(table, trader.bids(auction).listing());
            table.print(
                    this,
                    BidRow.of(bids),
                    table.isText() ? report : report.exportOf(auction.id()),
                    bids,
                    "In " + auction.name() + ", " + BidRow.tally(bids) + "."
                            + statement
                                    .exposure()
                                    .map(most -> " Their exposure is " + most + ".")
                                    .orElse("")
                            + auction.reason()
                                    .map(why -> " It was cancelled (" + why
                                            + "), so none counts and every deposit is free.")
                                    .orElse(""));
            bids.stream()
                    .flatMap(bid -> bid.remark().stream())
                    .distinct()
                    .filter(remark -> !statement.caveats().alerts().contains(remark))
                    .forEach(this::remark);
            if (!statement.waiting().isEmpty() && !auction.hasEnded()) {
                note("A bid that is waiting counts only once you give 'gavel bid again --auction %s'."
                        .formatted(auction.name()));
            }
            tell(statement.caveats());
            return exit(statement.conclusion());
        }
    }

    @Command(
            name = "receipt",
            description = "Write a bid's receipt to a file, for 'gavel audit receipt'. It does not show the amount, "
                    + "unless it was lost and the bid's public row serves in its place.",
            footer = "  gavel bid receipt north-1 --out receipt.json --account hydro")
    static final class Receipt extends TraderAction {
        @Parameters(
                paramLabel = "BID",
                description = "The bid's lot, its reference, or the first 6 or more digits of its slot.")
        private String bid;

        @Option(names = "--out", paramLabel = "FILE", required = true, description = "The file to write.")
        private Path file;

        @Mixin
        private AuctionOption which;

        @Override
        protected Exit run(Client client, Trader trader) {
            AuctionInfo auction = which.current(client, trader);
            Bids.Proof proof = trader.bids(auction).evidence(bid);
            Evidence receipt = proof.evidence();
            receipt.write(file);
            String book = receipt.subject().equals(receipt.slot())
                    ? ""
                    : " It is that of the book's commit, " + receipt.slot() + ".";
            printExactly(
                    receipt,
                    out -> out.printf("Wrote the receipt for slot %s to %s.%s%n", receipt.subject(), file, book));
            proof.doubt().ifPresent(why -> note("Another machine may have changed the bid since: " + why + "."));
            // Once the auction is archived, asking again would tell no more.
            return proof.doubt().isEmpty() || auction.hasEnded() ? Exit.OK : Exit.UNAVAILABLE;
        }
    }
}
