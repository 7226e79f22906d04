package gavel.cli.trade;

import gavel.cli.Action;
import gavel.cli.AuctionOption;
import gavel.cli.Errors;
import gavel.cli.Exit;
import gavel.cli.TableOptions;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.former.Bids;
import gavel.client.former.OwnBid;
import gavel.client.former.Trader;
import gavel.client.former.UnknownBid;
import gavel.client.sheet.Report;
import gavel.client.trader.Wish;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.file.Evidence;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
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
            BidCommand.Own.class,
            Changing.Replace.class,
            Changing.Withdraw.class,
            Placing.Again.class,
            BidCommand.Receipt.class
        })
public final class BidCommand {
    static final String WHICH = "The bid's reference, its lot, or the first 6 or more digits of its slot.";

    /** For people, to whom a bid that counts and has a change in doubt must not look like one that never arrived. */
    static String inWords(OwnBid bid) {
        if (bid.pending().isPresent()) {
            return (bid.rank().isPresent() ? "acknowledged" : "unconfirmed")
                    + (bid.pending().get() == OwnBid.Change.WITHDRAWAL ? ", withdrawal" : ", replacement")
                    + " pending"
                    + bid.describeObjection();
        }
        return bid.describe() + changeRefusal(bid);
    }

    private static String changeRefusal(OwnBid bid) {
        return bid.changeRefusal()
                .map(reason -> ", change refused: " + reason.explanation())
                .orElse("");
    }

    /** Such as "3 bids: 2 acknowledged, 1 withdrawn". */
    static String tally(List<OwnBid> bids) {
        Map<String, Long> counts =
                bids.stream().collect(Collectors.groupingBy(BidCommand::inWords, TreeMap::new, Collectors.counting()));
        return Words.count(bids.size(), "bid")
                + (bids.isEmpty() ? "" : ": ")
                + counts.entrySet().stream()
                        .map(count -> count.getValue() + " " + count.getKey())
                        .collect(Collectors.joining(", "));
    }

    static String line(OwnBid bid) {
        return "%s on %s, deposit %s: %s%s%s%nslot %s"
                .formatted(
                        bid.amount(),
                        bid.lot(),
                        bid.deposit(),
                        bid.describe(),
                        bid.rank()
                                .filter(_ -> bid.state() == OwnBid.State.ACKNOWLEDGED)
                                .map(rank -> " at " + Words.stamp(rank.stampNs()))
                                .orElse(""),
                        changeRefusal(bid),
                        bid.slot());
    }

    static String line(UnknownBid bid) {
        return "a bid on %s, deposit %s: %s, slot %s".formatted(bid.lot(), bid.deposit(), bid.describe(), bid.slot());
    }

    /** Names the account's bids that the folder did not seal, if there are any. */
    static Optional<String> lacking(Bids bids) {
        List<UnknownBid> unknown = bids.unknownBids();
        String heading =
                "This folder is an old copy. It lacks %s of the account:".formatted(Words.count(unknown.size(), "bid"));
        return Optional.of(unknown)
                .filter(all -> !all.isEmpty())
                .map(all ->
                        all.stream().map(BidCommand::line).collect(Collectors.joining("\n  ", heading + "\n  ", "")));
    }

    static Exit exit(List<OwnBid> bids) {
        if (bids.stream().anyMatch(bid -> bid.state() == OwnBid.State.UNCONFIRMED)) {
            return Exit.UNAVAILABLE;
        }
        return bids.stream().anyMatch(bid -> bid.state() == OwnBid.State.REFUSED) ? Exit.FAILED : Exit.OK;
    }

    @Command(
            name = "preview",
            description =
                    "Print a CSV or xlsx file of bids as it is understood. It needs no cluster, and sends nothing.",
            footer = "  gavel bid preview bids.xlsx --csv")
    static final class Preview extends Action {
        @Parameters(paramLabel = "FILE", description = "Columns lot and amount, and optionally deposit and reference.")
        private Path file;

        @Mixin
        private TableOptions table;

        @Override
        protected Exit run() {
            List<Wish> wishes = rows(Wish.FILE, file);
            Report<Wish> report = new Report<Wish>()
                    .column("lot", Wish::lot)
                    .column("amount", Wish::amount)
                    .column("deposit", Wish::deposit)
                    .column("reference", Wish::reference);
            table.print(
                    this,
                    wishes,
                    report,
                    wishes,
                    "%s, for %s in all."
                            .formatted(
                                    Words.count(wishes.size(), "bid"),
                                    Words.sum(wishes.stream().map(Wish::amount))));
            return Exit.OK;
        }
    }

    @Command(
            name = "list",
            description =
                    "List the account's bids with their receipts' stamps and, after the close, what became of each.",
            footer = "  gavel bid list --account hydro")
    static final class Own extends TraderAction {
        @Mixin
        private AuctionOption which;

        @Mixin
        private TableOptions table;

        @Override
        protected Exit run(Client client, Trader trader) {
            AuctionInfo auction = which.current(client);
            Bids own = trader.bids(auction);
            List<OwnBid> bids;
            Exit exit = Exit.OK;
            try (LazyBar bar = new LazyBar(total -> progress("Asking after bids", total))) {
                bids = own.refresh(bar);
            } catch (ClusterException e) {
                // The folder still knows the bids, but a script must not take their states for final.
                note("These states are as last stored, and may be out of date: " + e.getMessage() + ".");
                bids = own.stored();
                exit = e.isRefusal() ? Exit.FAILED : Exit.UNAVAILABLE;
            } catch (UncheckedIOException e) {
                bids = own.stored();
                note("These states are as last stored, and may be out of date: the news could not be stored (%s)."
                        .formatted(Errors.explain(e).getMessage()));
                exit = Exit.UNAVAILABLE;
            }
            String cancelled = auction.reason()
                    .map(reason -> " It was cancelled (" + reason + "), so none counts and every deposit is free.")
                    .orElse("");
            String summary = "In " + auction.name() + ", " + tally(bids) + "." + cancelled;
            // A program would not read the note about the bids that the folder lacks.
            List<UnknownBid> unknown = own.unknownBids();
            List<BidRow> rows = Stream.concat(
                            bids.stream().map(bid -> BidRow.of(bid, table)),
                            unknown.stream().filter(_ -> !table.isText()).map(BidRow::of))
                    .toList();
            Report<BidRow> report = BidRow.report(table);
            table.print(
                    this,
                    Stream.concat(bids.stream(), unknown.stream()).toList(),
                    table.isText() ? report : report.exportOf(auction.id()),
                    rows,
                    summary);
            lacking(own).ifPresent(this::note);
            if (auction.hasEnded()) {
                handedOver(client).ifPresent(this::note);
            }
            return exit;
        }
    }

    @Command(
            name = "receipt",
            description = "Write a bid's receipt to a file, for 'gavel audit receipt'. It does not show the amount, "
                    + "unless it was lost and the bid's public row serves in its place.",
            footer = "  gavel bid receipt north-1 --out receipt.json --account hydro")
    static final class Receipt extends TraderAction {
        @Parameters(paramLabel = "BID", description = WHICH)
        private String bid;

        @Option(names = "--out", paramLabel = "FILE", required = true, description = "The file to write.")
        private Path file;

        @Mixin
        private AuctionOption which;

        @Override
        protected Exit run(Client client, Trader trader) {
            Evidence receipt = trader.bids(which.current(client)).evidence(bid);
            receipt.write(file);
            printExactly(
                    receipt, out -> out.println("Wrote the receipt for slot " + receipt.slot() + " to " + file + "."));
            return Exit.OK;
        }
    }
}
