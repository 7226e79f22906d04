package gavel.cli.trade;

import gavel.cli.LotColumns;
import gavel.cli.TableOptions;
import gavel.cli.Words;
import gavel.client.trader.OwnBid;
import gavel.client.trader.Plan;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Reason;
import gavel.protocol.lane.Rank;
import gavel.protocol.market.Collateral;
import gavel.protocol.tally.Status;
import gavel.sheet.Report;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A bid as the commands print it. Scripts read these fields in JSON, so they keep their names whatever the library's are. */
record BidRow(
        Digest slot,
        String lot,
        String line,
        Optional<Money> amount,
        Optional<Integer> quantity,
        Optional<Integer> filled,
        Money deposit,
        String reference,
        OwnBid.State state,
        Optional<Rank> rank,
        Optional<Reason> refusal,
        Optional<Status> status,
        Optional<Pending> pending,
        Optional<Reason> changeRefusal,
        Optional<Reason> objection,
        Optional<String> remark) {
    enum Pending {
        REPLACEMENT,
        WITHDRAWAL
    }

    static BidRow of(OwnBid bid) {
        boolean refused = bid.state() == OwnBid.State.REFUSED;
        Optional<OwnBid.Change> pending = pending(bid);
        return new BidRow(
                bid.slot(),
                bid.lot(),
                bid.line(),
                bid.amount(),
                bid.quantity(),
                bid.filled(),
                bid.deposit(),
                bid.reference(),
                bid.state(),
                bid.rank(),
                bid.reason().filter(_ -> refused),
                bid.status(),
                pending.map(change -> change.withdrawal() ? Pending.WITHDRAWAL : Pending.REPLACEMENT),
                changeRefusal(bid),
                bid.reason().filter(_ -> !refused).or(() -> pending.flatMap(OwnBid.Change::reason)),
                bid.remark());
    }

    static List<BidRow> of(List<OwnBid> bids) {
        return bids.stream().map(BidRow::of).toList();
    }

    static Report<OwnBid> report(TableOptions table, Listing listing) {
        Report<OwnBid> report = new Report<OwnBid>().column("lot", OwnBid::lot);
        if (LotColumns.apply(listing) && !table.isText()) {
            Map<String, Listing.Lot> lots =
                    listing.lots().stream().collect(Collectors.toMap(Listing.Lot::name, lot -> lot));
            // A postponement may have dropped a bid's lot.
            LotColumns.add(report, bid -> lots.computeIfAbsent(bid.lot(), Listing.Lot::named));
        }
        report.column("amount", OwnBid::amount);
        if (listing.hasDivisibleLots()) {
            report.column("quantity", OwnBid::quantity).column("filled", OwnBid::filled);
        }
        if (hasDeposits(listing)) {
            report.column("deposit", OwnBid::deposit);
        }
        return report.column("reference", OwnBid::reference)
                .column("state", bid -> table.isText() ? inWords(bid) : bid.describe())
                .column("stamp", bid -> bid.rank().map(rank -> Words.stamp(rank.stampNs())))
                .column("slot", bid -> table.slot(bid.slot()))
                .column("line", OwnBid::line);
    }

    /** For people, to whom a bid that counts and has a change in doubt must not look like one that never arrived. */
    static String inWords(OwnBid bid) {
        return pending(bid)
                .map(change -> (bid.rank().isPresent() ? "acknowledged" : "unconfirmed")
                        + (change.withdrawal() ? ", withdrawal pending" : ", replacement pending")
                        + explained(", not taken so far: ", change.reason()))
                .orElseGet(() -> bid.describe() + explained(", change refused: ", changeRefusal(bid)));
    }

    /** Such as "3 bids: 2 acknowledged, 1 withdrawn". */
    static String tally(List<OwnBid> bids) {
        Map<String, Long> counts =
                bids.stream().collect(Collectors.groupingBy(BidRow::inWords, TreeMap::new, Collectors.counting()));
        return Words.count(bids.size(), "bid")
                + (bids.isEmpty() ? "" : ": ")
                + counts.entrySet().stream()
                        .map(count -> count.getValue() + " " + count.getKey())
                        .collect(Collectors.joining(", "));
    }

    /** One bid by itself. */
    static String sentence(OwnBid bid, Listing listing) {
        return "%s%s: %s%s%nslot %s"
                .formatted(
                        named(bid.amount(), bid.quantity(), bid.lot()),
                        hasDeposits(listing) ? ", deposit " + bid.deposit() : "",
                        inWords(bid),
                        bid.rank()
                                .filter(_ -> bid.state() == OwnBid.State.ACKNOWLEDGED
                                        && bid.change().isEmpty())
                                .map(rank -> " at " + Words.stamp(rank.stampNs()))
                                .orElse(""),
                        bid.slot());
    }

    static String named(Plan.Step step) {
        return named(step.amount(), step.quantity(), step.lot());
    }

    static String named(Optional<Money> amount, Optional<Integer> quantity, String lot) {
        return quantity.map(mw -> mw + " MW at ").orElse("")
                + amount.map(Money::toString).orElse("a bid") + " on " + lot;
    }

    private static Optional<OwnBid.Change> pending(OwnBid bid) {
        return bid.change().filter(change -> !change.failed());
    }

    private static Optional<Reason> changeRefusal(OwnBid bid) {
        return bid.change().filter(OwnBid.Change::failed).flatMap(OwnBid.Change::reason);
    }

    private static String explained(String lead, Optional<Reason> reason) {
        return reason.map(why -> lead + why.explanation()).orElse("");
    }

    private static boolean hasDeposits(Listing listing) {
        return listing.market().collateral() == Collateral.DEPOSIT;
    }
}
