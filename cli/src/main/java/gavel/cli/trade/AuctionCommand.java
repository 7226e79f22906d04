package gavel.cli.trade;

import gavel.cli.AuctionOption;
import gavel.cli.ClusterAction;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.Lateness;
import gavel.cli.LotColumns;
import gavel.cli.TableOptions;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import gavel.protocol.market.Capacity;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Product;
import gavel.protocol.tally.Bulletin;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Offer;
import gavel.protocol.tally.ProvedLot;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import gavel.sheet.Report;
import gavel.sheet.Texts;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "auction",
        description = "See auctions, their lots and their verified results. It needs no account.",
        footerHeading = "%nExample:%n",
        footer = "  gavel auction list",
        subcommands = {
            AuctionCommand.All.class,
            AuctionCommand.Lots.class,
            AuctionCommand.Results.class,
            AuctionCommand.Curve.class,
            AuctionCommand.Rows.class
        })
public final class AuctionCommand {
    private static String state(AuctionInfo auction, long clockNs) {
        if (auction.stage() != Stage.OPEN) {
            return auction.stage().name().toLowerCase(Locale.ROOT)
                    + auction.reason().map(reason -> ": " + reason).orElse("");
        }
        return auction.closeNs() > clockNs
                ? "open for " + Words.span(Duration.ofNanos(auction.closeNs() - clockNs))
                : "past its close, and still sealed";
    }

    private static int position(Listing listing, String lot) {
        int position = listing.lots().stream().map(Listing.Lot::name).toList().indexOf(Texts.lot(lot));
        if (position < 0) {
            throw new IllegalArgumentException(listing.name() + " has no lot " + Texts.quote(lot));
        }
        return position;
    }

    private static Optional<Integer> offeredMw(Listing.Lot lot) {
        return lot.product().flatMap(Product::quantity);
    }

    @Command(
            name = "list",
            description = "List the auctions, with the time left by the validators' clocks.",
            footer = "  gavel auction list")
    static final class All extends ClusterAction {
        record Schedule(long clockNs, List<AuctionInfo> auctions) {}

        @Mixin
        private TableOptions table;

        @Override
        protected Exit run(Client client) {
            List<AuctionInfo> all =
                    Futures.await(client.reader().despite(doubt()).auctions());
            if (all.stream().allMatch(AuctionInfo::hasEnded)) {
                requireCurrent(Futures.await(client.reader().despite(doubt()).successor()));
            }
            long clockNs = Futures.await(client.reader().clockNs());
            Report<AuctionInfo> report = new Report<AuctionInfo>()
                    .column("auction", AuctionInfo::name)
                    .column("close", auction -> Words.time(auction.closeNs()))
                    .column("lots", AuctionInfo::lots)
                    .column("state", auction -> state(auction, clockNs))
                    .column("id", AuctionInfo::id);
            table.print(
                    this,
                    new Schedule(clockNs, all),
                    report,
                    all,
                    "%s. The validators' clocks say %s."
                            .formatted(Words.count(all.size(), "auction"), Words.time(clockNs)));
            return Exit.OK;
        }
    }

    @Command(
            name = "lots",
            description = "List an auction's lots, with their megawatts, deposits and price ranges.",
            footer = "  gavel auction lots --out lots.csv")
    static final class Lots extends ClusterAction {
        record Catalogue(AuctionInfo auction, long clockNs, MarketRules rules, List<Listing.Lot> lots) {}

        @Mixin
        private AuctionOption which;

        @Mixin
        private TableOptions table;

        @Override
        protected Exit run(Client client) {
            AuctionInfo auction = which.current(client);
            Listing listing = Futures.await(client.reader().listing(auction.id()));
            List<Listing.Lot> lots = listing.lots(auction.capacity());
            long clockNs = Futures.await(client.reader().clockNs());
            Report<Listing.Lot> report = new Report<Listing.Lot>()
                    .column("lot", Listing.Lot::name)
                    .column("deposit", Listing.Lot::deposit)
                    .column("lowest", Listing.Lot::lowest)
                    .column("highest", lot -> Optional.of(lot.highest()).filter(most -> !most.equals(Money.MAX)));
            if (LotColumns.apply(listing)) {
                LotColumns.add(report.column("offered_mw", AuctionCommand::offeredMw), lot -> lot);
            }
            if (auction.withdrawn().isPresent()) {
                Set<Listing.Lot> withdrawn =
                        auction.withdrawnLots().stream().map(lots::get).collect(Collectors.toSet());
                report.column("withdrawn", lot -> withdrawn.contains(lot) ? "yes" : "no");
            }
            table.print(
                    this,
                    new Catalogue(auction, clockNs, listing.market(), lots),
                    report,
                    lots,
                    "%s: %s, close at %s, %s.%s"
                            .formatted(
                                    auction.name(),
                                    Words.count(lots.size(), "lot"),
                                    Words.time(auction.closeNs()),
                                    state(auction, clockNs),
                                    Words.market(listing, auction.capacity())
                                            .map(" "::concat)
                                            .orElse("")));
            return Exit.OK;
        }
    }

    @Command(
            name = "results",
            description = "Show or export every lot's result, verified against the cluster file.",
            footer = "  gavel auction results --auction 2027-03-01 --wait --out results.csv")
    static final class Results extends ClusterAction {
        @Mixin
        private AuctionOption which;

        @Option(
                names = "--wait",
                description =
                        "Wait for the close and the settlement, however long they take. Give --auction too if an earlier close is nearer.")
        private boolean wait;

        @Mixin
        private TableOptions table;

        @Override
        protected Exit run(Client client) {
            AuctionInfo auction;
            Result result;
            try {
                auction = wait
                        ? Lateness.awaitEnd(client, doubt(), which.awaited(client), this::note)
                        : which.closed(client);
                result = Futures.await(client.reader().result(auction.id())).result();
            } catch (ClusterException e) {
                throw Lateness.explained(client, e);
            }
            Listing listing = Futures.await(client.reader().listing(auction.id()));
            Capacity capacity = auction.capacity();
            Map<String, Listing.Lot> listed =
                    listing.lots(capacity).stream().collect(Collectors.toMap(Listing.Lot::name, lot -> lot));
            Function<LotResult, Listing.Lot> terms = lot -> Objects.requireNonNull(listed.get(lot.lot()));
            Report<LotResult> report = new Report<LotResult>()
                    .column("lot", LotResult::lot)
                    .column("outcome", Results::outcome)
                    .column("account", lot -> lot.winner().map(Offer::account))
                    .column("price", LotResult::price)
                    .column("reserve", LotResult::reserve)
                    .column("rows", LotResult::rows);
            if (listing.hasDivisibleLots()) {
                report.column("offered_mw", terms.andThen(AuctionCommand::offeredMw))
                        .column("asked_mw", lot -> lot.cleared().map(LotResult.Cleared::askedMw))
                        .column("sold_mw", lot -> lot.cleared().map(LotResult.Cleared::soldMw));
            }
            if (!capacity.curtailed().isEmpty()) {
                Map<String, Integer> cutMw = capacity.curtailed().stream()
                        .collect(Collectors.toMap(
                                it -> listing.lots().get(it.lot()).name(), Capacity.Level::mw));
                report.column("curtailed_to_mw", lot -> Optional.ofNullable(cutMw.get(lot.lot())));
            }
            if (!table.isText()) {
                if (LotColumns.apply(listing)) {
                    LotColumns.add(report, terms);
                }
                report.column("slot", lot -> lot.winner().map(Offer::slot)).exportOf(auction.id());
            }
            table.print(this, result, report, result.lots(), summary(listing, result.lots()));
            return Exit.OK;
        }

        private static String outcome(LotResult lot) {
            if (lot.isWithdrawn()) {
                return "withdrawn";
            }
            return lot.price().isPresent() ? "sold" : "unsold";
        }

        /** Each account's charge for megawatts is rounded, so their sum does not follow from the result. */
        private static String summary(Listing listing, List<LotResult> lots) {
            List<Money> prices =
                    lots.stream().flatMap(lot -> lot.price().stream()).toList();
            long soldMw = lots.stream()
                    .flatMap(lot -> lot.cleared().stream())
                    .mapToLong(LotResult.Cleared::soldMw)
                    .sum();
            return "%s: %d of %s sold, %s in all."
                    .formatted(
                            listing.name(),
                            prices.size(),
                            Words.count(lots.size(), "lot"),
                            listing.hasDivisibleLots() ? soldMw + " MW" : "for " + Words.sum(prices.stream()));
        }
    }

    @Command(
            name = "curve",
            description = "Show one lot's verified winners, and the curve of its valid bids, which names nobody.",
            footer = "  gavel auction curve north-1")
    static final class Curve extends ClusterAction {
        @Parameters(paramLabel = "LOT", description = "As 'gavel auction lots' names it.")
        private String lot;

        @Mixin
        private AuctionOption which;

        @Mixin
        private TableOptions table;

        @Override
        protected Exit run(Client client) {
            AuctionInfo auction = which.closed(client);
            Listing listing = Futures.await(client.reader().listing(auction.id()));
            ProvedLot proved = Futures.await(client.reader().lot(auction.id(), position(listing, lot)));
            Bulletin bulletin = listing.isConfidential()
                    ? Futures.await(client.reader().bulletin(proved))
                    : Bulletin.of(Futures.await(client.reader().rows(proved)));
            Report<Bulletin.Step> report = new Report<Bulletin.Step>()
                    .column("price", Bulletin.Step::price)
                    .column(proved.result().cleared().isPresent() ? "quantity" : "bids", Bulletin.Step::quantity);
            String winners = bulletin.winners().isEmpty() ? "nobody" : String.join(", ", bulletin.winners());
            table.print(
                    this,
                    bulletin,
                    table.isText() ? report : report.exportOf(auction.id()),
                    bulletin.curve(),
                    "%s of %s: won by %s.%s".formatted(lot, auction.name(), winners, Rows.clearing(proved.result())));
            return Exit.OK;
        }
    }

    @Command(
            name = "rows",
            description = "Show one lot's revealed set in rank order, verified to be complete.",
            footer = "  gavel auction rows north-1")
    static final class Rows extends ClusterAction {
        @Parameters(paramLabel = "LOT", description = "As 'gavel auction lots' names it.")
        private String lot;

        @Mixin
        private AuctionOption which;

        @Mixin
        private TableOptions table;

        @Override
        protected Exit run(Client client) {
            AuctionInfo auction = which.closed(client);
            Listing listing = Futures.await(client.reader().listing(auction.id()));
            int position = position(listing, lot);
            if (listing.isConfidential()) {
                throw new Failure(
                        Exit.FAILED,
                        auction.name()
                                + " is confidential. See 'gavel auction curve' for what is public, 'gavel bid list' for your own rows, and 'gavel exchange rows' for all");
            }
            ProvedLot proved = Futures.await(client.reader().lot(auction.id(), position));
            CompletableFuture<List<RevealedRow>> asked = client.reader().rows(proved);
            List<RevealedRow> rows = Futures.await(asked);
            Report<RevealedRow> report = new Report<RevealedRow>()
                    .column("account", RevealedRow::account)
                    .column("amount", RevealedRow::amount)
                    .column("deposit", RevealedRow::deposit)
                    .column("status", RevealedRow::status);
            if (proved.result().cleared().isPresent()) {
                report.column("quantity", row -> row.megawatts().map(RevealedRow.Megawatts::quantity))
                        .column("filled", row -> row.megawatts().map(RevealedRow.Megawatts::filled));
            }
            report.column("stamp", row -> Words.stamp(row.rank().stampNs()))
                    .column("slot", row -> table.slot(row.slot()));
            if (!table.isText()) {
                report.column("order", RevealedRow::rank)
                        .column("replaces", RevealedRow::replaces)
                        .exportOf(auction.id());
            }
            table.print(
                    this,
                    rows,
                    report,
                    rows,
                    "%s of %s: %s.%s"
                            .formatted(
                                    lot, auction.name(), Words.count(rows.size(), "row"), clearing(proved.result())));
            proved.result().winner().ifPresent(winner -> explainTie(winner, rows));
            return Exit.OK;
        }

        private static String clearing(LotResult lot) {
            return lot.cleared()
                    .flatMap(it -> it.price()
                            .map(price -> " %d MW were asked for, and %d sold at %s for each MWh."
                                    .formatted(it.askedMw(), it.soldMw(), price)))
                    .orElse("");
        }

        /** Each row has its own entry's stamp, so the table alone could show that an earlier equal bid should have won. */
        private void explainTie(Offer winner, List<RevealedRow> rows) {
            String since = Words.stamp(winner.rank().stampNs());
            for (RevealedRow row : rows) {
                int order = row.rank().compareTo(winner.rank());
                if (row.status() == Status.WON && order > 0) {
                    note("%s confirmed its price unchanged, so in a tie it ranks from %s."
                            .formatted(row.account(), since));
                }
                // Only in an auction from before 4.0.0.
                if (row.status() == Status.LOST && order < 0 && row.amount().equals(Optional.of(winner.amount()))) {
                    note("%s's equal bid was changed, and ranks from when it came back: after %s."
                            .formatted(row.account(), since));
                }
            }
        }
    }
}
