package gavel.sim.check;

import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Scope;
import gavel.protocol.lane.Rank;
import gavel.protocol.market.Collateral;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Offer;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import gavel.sim.cast.Bid;
import gavel.sim.cast.Sale;
import gavel.wire.Digest;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/** What an auction's rows and winners must be, worked out slowly from the cut and the amounts that bidders chose. */
final class NaiveTally {
    /** One copy of an entry in the cut. */
    record Copy(Bid bid, Rank rank) {}

    private final Cluster cluster;
    private final Listing listing;
    private final Edition rules;
    private final NaiveMarket market;
    private final NaiveSets sets;
    private final Books.Admitted admitted;

    /** Each slot's earliest well-signed copy, or else its earliest. */
    private final Map<Digest, Copy> counted = new LinkedHashMap<>();

    private final NaiveLots history;
    private final Map<Copy, Status> statuses = new HashMap<>();
    private final Map<String, Long> fundsLeft;
    private final List<LotResult> lots = new ArrayList<>();
    private final List<RevealedRow> rows;

    NaiveTally(Cluster cluster, Sale sale, Edition rules, Books.Admitted admitted, List<Copy> cut) {
        this.cluster = cluster;
        this.listing = sale.listing();
        this.rules = rules;
        this.market = new NaiveMarket(listing, cluster.shards());
        this.admitted = admitted;
        this.fundsLeft = new HashMap<>(admitted.funds());
        cut.stream()
                .sorted(Comparator.comparing((Copy copy) -> !isWellSigned(copy.bid()))
                        .thenComparing(Copy::rank))
                .forEach(copy -> counted.putIfAbsent(copy.bid().slot(), copy));
        this.sets = new NaiveSets(counted.values().stream()
                .filter(copy -> isWellSigned(copy.bid()))
                .toList());
        List<Bid> sweeps = counted.values().stream()
                .map(Copy::bid)
                .filter(bid -> bid.entry().scope(0).equals(Scope.SWEEP))
                .filter(bid -> counts(bid) || !sets.rowOf(bid.slot()).equals(bid.slot()))
                .toList();
        counted.values().removeIf(copy -> copy.bid().entry().isCommit(0));
        this.history = new NaiveLots(
                counted.values().stream().map(Copy::bid).filter(this::counts).toList(), sweeps, rules == Edition.V5);
        counted.values().stream()
                .sorted(Comparator.comparing(sets::rank))
                .forEach(copy -> statuses.put(copy, judge(copy)));
        if (listing.market().collateral() == Collateral.LIMIT) {
            valid().stream()
                    .collect(Collectors.groupingBy(NaiveMarket.Ask::account))
                    .forEach((account, book) -> market.overLimit(book, fundsLeft.getOrDefault(account, 0L))
                            .forEach(ask -> statuses.put(ask.copy(), Status.UNFUNDED)));
        }
        for (int lot = 0; lot < sale.reserves().size(); lot++) {
            lots.add(decide(sale, lot));
        }
        rows = counted.values().stream()
                .sorted(Comparator.comparingInt(
                                (Copy copy) -> copy.bid().entry().lot(0))
                        .thenComparing(Copy::rank))
                .map(copy -> row(sale, copy))
                .toList();
    }

    List<LotResult> lots() {
        return lots;
    }

    NaiveSets sets() {
        return sets;
    }

    /** By account, for the divisible lots alone. */
    Map<String, Long> megawattsCents() {
        return market.chargedCents();
    }

    /** By account. */
    Map<String, Long> chargedCents() {
        Map<String, Long> cents = new HashMap<>(market.chargedCents());
        lots.forEach(lot -> lot.winner()
                .ifPresent(won -> cents.merge(won.account(), won.amount().cents(), Long::sum)));
        return cents;
    }

    /** One shard's rows, by lot and then by rank. */
    List<RevealedRow> rows(int shard) {
        return rows.stream().filter(row -> row.rank().shard() == shard).toList();
    }

    /** Whether its key is an account's, and is revoked or suspended in this auction. */
    boolean isBarred(Bid bid) {
        return isWellSigned(bid) && admitted.bars().containsKey(bid.entry().key(0));
    }

    /** The same whatever its signature. From 5.0.0 on, a key is also barred outside its account's shard. */
    boolean hasBarredKey(Bid bid) {
        String account = admitted.accounts().get(bid.entry().key(0));
        return admitted.bars().containsKey(bid.entry().key(0))
                || (rules.has(Edition.V5)
                        && account != null
                        && admitted.enrolledByFirstCut().contains(account)
                        && cluster.shardOf(account) != bid.shard());
    }

    NaiveLots history() {
        return history;
    }

    /** It must be called in rank order, which is the order in which bids take their deposits. */
    private Status judge(Copy copy) {
        Bid bid = copy.bid();
        if (!isWellSigned(bid)) {
            return Status.BAD_SIGNATURE;
        }
        if (isBarred(bid)) {
            return Objects.requireNonNull(admitted.bars().get(bid.entry().key(0)));
        }
        if (!counts(bid)) {
            return sets.isIncomplete(bid) ? Status.INCOMPLETE : Status.LOT_WITHDRAWN;
        }
        boolean stands = history.stands(bid);
        if (bid.entry().isWithdrawal(0)) {
            return stands ? Status.APPLIED : Status.VOID;
        }
        if (!stands) {
            return Status.WITHDRAWN;
        }
        if (listing.market().collateral() == Collateral.LIMIT) {
            return opens(bid) ? Status.LOST : Status.UNOPENABLE;
        }
        long left = fundsLeft.getOrDefault(account(bid), 0L) - deposit(bid);
        if (left < 0) {
            return Status.UNFUNDED;
        }
        fundsLeft.put(account(bid), left);
        if (!opens(bid)) {
            return Status.UNOPENABLE;
        }
        long coverCents = market.cents(bid.entry().lot(0), bid.cents(), bid.megawatts(), RoundingMode.CEILING);
        return coverCents > deposit(bid) ? Status.OVER_DEPOSIT : Status.LOST;
    }

    private boolean opens(Bid bid) {
        return bid.cents() != Amounts.UNOPENABLE
                && listing.lots().get(bid.entry().lot(0)).isDivisible() == (bid.megawatts() > 0);
    }

    /** The valid bids of the lots that are still to be decided, in the order in which they win ties. */
    private List<NaiveMarket.Ask> valid() {
        return counted.values().stream()
                .filter(copy -> statuses.get(copy) == Status.LOST)
                .map(copy -> Map.entry(tieRank(copy), new NaiveMarket.Ask(copy, account(copy.bid()))))
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
    }

    private Rank tieRank(Copy standing) {
        Bid bid = standing.bid();
        return history.downFrom(bid)
                .map(below -> Objects.requireNonNull(counted.get(below.slot())))
                .takeWhile(below -> below.bid().cents() == bid.cents()
                        && below.bid().megawatts() == bid.megawatts()
                        && deposit(below.bid()) == deposit(bid))
                .map(sets::rank)
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    private LotResult decide(Sale sale, int lot) {
        long reserve = sale.reserves().get(lot).cents();
        List<Copy> copies = counted.values().stream()
                .filter(copy -> copy.bid().entry().lot(0) == lot)
                .toList();
        List<NaiveMarket.Ask> asks = valid().stream()
                .filter(ask -> ask.lot() == lot && reserve != Amounts.UNOPENABLE && ask.cents() >= reserve)
                .toList();
        Optional<LotResult.Cleared> cleared = listing.lots()
                .get(lot)
                .delivery()
                .map(_ -> market.clear(
                        lot,
                        admitted.amendedMw()
                                .getOrDefault(lot, listing.lots().get(lot).offeredMw()),
                        reserve,
                        asks));
        copies.stream().filter(copy -> market.filledMw(copy) > 0).forEach(copy -> statuses.put(copy, Status.WON));
        Optional<Copy> winner = asks.stream()
                .map(NaiveMarket.Ask::copy)
                .filter(_ -> cleared.isEmpty())
                .min(Comparator.comparingLong((Copy copy) -> -copy.bid().cents())
                        .thenComparing(this::tieRank));
        winner.ifPresent(copy -> statuses.put(copy, Status.WON));
        return new LotResult(
                sale.listing().lots().get(lot).name(),
                Optional.of(true).filter(_ -> admitted.withdrawnLots().contains(lot)),
                Amounts.money(reserve),
                copies.size(),
                cleared,
                winner.map(copy -> new Offer(
                        copy.bid().slot(),
                        account(copy.bid()),
                        new Money(copy.bid().cents()),
                        tieRank(copy))));
    }

    private RevealedRow row(Sale sale, Copy copy) {
        Bid bid = copy.bid();
        return new RevealedRow(
                sale.listing().lots().get(bid.entry().lot(0)).name(),
                bid.slot(),
                account(bid),
                counts(bid) && opens(bid) ? Amounts.money(bid.cents()) : Optional.empty(),
                new Money(deposit(bid)),
                sets.rank(copy),
                history.downFrom(bid).skip(1).map(Bid::slot).findFirst(),
                Optional.of(new RevealedRow.Megawatts(bid.megawatts(), market.filledMw(copy)))
                        .filter(mw -> mw.quantity() > 0 && counts(bid) && opens(bid)),
                Objects.requireNonNull(statuses.get(copy)));
    }

    private static long deposit(Bid bid) {
        return bid.entry().depositCents(0);
    }

    private boolean counts(Bid bid) {
        return isWellSigned(bid)
                && !isBarred(bid)
                && !bid.entry().isCommit(0)
                && !sets.isIncomplete(bid)
                && !admitted.withdrawnLots().contains(bid.entry().lot(0));
    }

    private boolean isWellSigned(Bid bid) {
        return bid.signed() && !account(bid).isEmpty();
    }

    /** Empty unless the key is, or was, an account's in this auction and shard. */
    private String account(Bid bid) {
        String account = admitted.accounts().get(bid.entry().key(0));
        return account != null && cluster.shardOf(account) == bid.shard() ? account : "";
    }
}
