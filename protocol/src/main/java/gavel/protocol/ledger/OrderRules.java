package gavel.protocol.ledger;

import gavel.crypto.sign.VerifyingKey;
import gavel.crypto.tdh2.ThresholdKey;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Roster;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What each of the exchange's orders would do to a ledger as it is now. Nothing changes until a ruling's effect is run. */
final class OrderRules {

    private final Ledger ledger;
    private final Cluster cluster;
    private final Accounts accounts;
    private final Auctions auctions;
    private final Payouts payouts;
    private final Succession succession;
    private final OrderMemory orders;

    OrderRules(
            Ledger ledger,
            Cluster cluster,
            Accounts accounts,
            Auctions auctions,
            Payouts payouts,
            Succession succession,
            OrderMemory orders) {
        this.ledger = ledger;
        this.cluster = cluster;
        this.accounts = accounts;
        this.auctions = auctions;
        this.payouts = payouts;
        this.succession = succession;
        this.orders = orders;
    }

    /** @throws RefusedException if the order is to be refused */
    Ruling rule(Order order) {
        Instruction instruction = order.instruction();
        RefusedException.unless(
                !succession.awaitsInheritance()
                        || instruction instanceof Instruction.Inherit
                        || instruction instanceof Instruction.InheritV1,
                Refusal.NOT_INHERITED,
                "");
        AccountOrders draft = new AccountOrders(accounts, auctions.count());
        Barring barring = new Barring(auctions, accounts, order.issuedNs());
        LotOrders lotOrders = new LotOrders(ledger, cluster, auctions);
        return switch (instruction) {
            case Instruction.Enrol(var rows) -> draft.enrol(rows);
            case Instruction.Allow(var rows) -> draft.allow(rows);
            case Instruction.Credit(String reference, var rows) ->
                orders.once(reference, instruction, () -> draft.credit(rows, ledger.rules()));
            // Both forms are one order to its reference, so a repeat across an upgrade is still a repeat.
            case Instruction.PayOut(String reference, var rows) ->
                orders.once(
                        reference,
                        new Instruction.PayOutV1(reference, rows),
                        () -> Ruling.applied(() -> payouts.order(
                                        reference,
                                        rows,
                                        auctions.count(),
                                        auctions.unsettled().isEmpty()))
                                .and(draft.payOut(rows, auctions.firstUnsettled())
                                        .effect()));
            case Instruction.PayOutV1(String reference, var rows) ->
                orders.once(reference, instruction, () -> draft.payOut(rows, auctions.firstUnsettled()));
            case Instruction.Suspend(String account, boolean suspended) ->
                suspended ? barring.suspend(account, draft.suspend(account, true)) : draft.suspend(account, false);
            case Instruction.SuspendV1(String account, boolean suspended) -> draft.suspend(account, suspended);
            case Instruction.Revoke(String account, VerifyingKey key)
            when crosses(order, account, key) -> {
                VerifyingKey none = NoKey.after(order.subject());
                yield new Ruling(
                        new Outcome.Crossed(),
                        barring.revoke(account, none, draft.changeKey(account, none))
                                .effect());
            }
            case Instruction.Revoke(String account, VerifyingKey key) ->
                barring.revoke(account, key, draft.changeKey(account, key));
            case Instruction.ChangeKey(String account, VerifyingKey key) -> draft.changeKey(account, key);
            case Instruction.ListAuction terms -> list(terms, true);
            case Instruction.ListAuctionV1 old -> list(old.current(), false);
            case Instruction.Cancel(Digest auction, var _, String reason) -> cancel(auction, reason);
            case Instruction.WithdrawLots(Digest auction, var lots) ->
                lotOrders.withdraw(auction, lots, order.issuedNs());
            case Instruction.Amend(Digest auction, var lots) -> lotOrders.amend(auction, lots, order);
            case Instruction.Curtail curtail -> lotOrders.curtail(curtail, draft);
            case Instruction.OnKeys change -> changeKeys(change);
            case Instruction.Place(var next) ->
                ledger.placements()
                        .rule(
                                next,
                                auctions.unsettled().stream()
                                        .map(OrderRules::name)
                                        .findFirst(),
                                auctions.count(),
                                ledger);
            case Instruction.Drop _, Instruction.DropV1 _ -> Ruling.applied(() -> {});
            case Instruction.HandOver(Roster next, ThresholdKey key) -> {
                RefusedException.unless(next.succeeds(cluster), Refusal.BAD_SUCCESSOR, "");
                yield handOver(next, key);
            }
            case Instruction.HandOverV1(var next, ThresholdKey key) -> handOver(next.roster(), key);
            case Instruction.Recall(var names) -> recall(order, names);
            case Instruction.RecallV1 old -> succession.recallV1(old.auctions());
            case Instruction.Inherit page -> inherit(page, draft);
            case Instruction.InheritV1 page -> inherit(page.current(), draft);
        };
    }

    /**
     * Nothing sure says which of two revocations was given last if they have the same height and nearly the same date, or any dates if they were signed before V7.
     * But holders of one vote for none with a later date. If such a one is logged first, too few held this for the exchange to have been promised anything.
     */
    private boolean crosses(Order order, String account, VerifyingKey key) {
        return (order.ranksByDate() || !ledger.rulesAt(order.height()).has(Edition.V7))
                && orders.isOvertakenOnlyByBars(order)
                && !(ledger.rules().has(Edition.V5) && orders.isOvertakenByALaterDate(order))
                && !accounts.named(account).orElseThrow().key().equals(key);
    }

    /** A recalled name can never be listed, so only the root adds to a ledger that knows them all. */
    private Ruling recall(Order order, List<String> names) {
        RefusedException.unless(
                !ledger.rules().has(Edition.V7)
                        || !succession.knowsNames()
                        || names.stream().allMatch(succession::hasName)
                        || ledger.exchangeKeys().isRoot(order.keys(cluster)),
                Refusal.NOT_PERMITTED,
                "");
        return succession.recall(names);
    }

    private Ruling changeKeys(Instruction.OnKeys order) {
        RefusedException.unless(ledger.rules().has(Edition.V6), Refusal.OLDER_RULES, "");
        ExchangeKeys keys = ledger.exchangeKeys();
        // Only an effect knows its block's height.
        return keys.after(order, 0).equals(keys)
                ? Ruling.REPEATED
                : Ruling.applied(() -> ledger.setExchangeKeys(keys.after(order, ledger.height())));
    }

    private Ruling handOver(Roster next, ThresholdKey key) {
        if (!auctions.unsettled().isEmpty()) {
            throw new RefusedException(
                    Refusal.UNSETTLED_AUCTION, name(auctions.unsettled().getFirst()));
        }
        return succession.handOver(next, key);
    }

    private Ruling inherit(Instruction.Inherit order, AccountOrders draft) {
        return succession.inherit(
                order,
                ledger.rules(),
                last -> draft.inherit(last.accounts()).and(() -> {
                    last.v5().ifPresent(v5 -> orders.oldReferences().restore(v5.oldReferences()));
                    last.v6()
                            .flatMap(Snapshot.V6::keys)
                            .ifPresent(
                                    keys -> ledger.setExchangeKeys(keys.inherited(cluster.roster(), ledger.height())));
                    last.orders().references().forEach(orders::use);
                    last.lines().ifPresent(lines -> accounts.bars().inherit(lines.bars()));
                    last.lines().ifPresent(lines -> accounts.allow(lines.allowances()));
                    last.lines().filter(Snapshot.Lines::hasAllNames).ifPresent(_ -> succession.markRecalled());
                    if (ledger.upgradedAt() > 0) {
                        succession.restoreNames(Stream.concat(
                                last.inheritedNames().stream(),
                                last.ended().stream().map(Ended::name)));
                    }
                    payouts.restore(
                            last.payouts().stream()
                                    .filter(payout -> !payout.waits())
                                    .toList(),
                            last.upgrade().map(Snapshot.Upgrade::payouts));
                }));
    }

    private Ruling list(Instruction.ListAuction terms, boolean hasLines) {
        Digest id = terms.listing().id(cluster);
        String name = terms.listing().name();
        if (auctions.unsettled(id).isPresent()) {
            return Ruling.REPEATED;
        }
        RefusedException.unless(hasLines || auctions.linesAt() == 0, Refusal.RETIRED, name);
        long divisible =
                terms.listing().lots().stream().filter(Listing.Lot::isDivisible).count();
        RefusedException.unless(
                divisible * ledger.placements().present().shards() <= Listing.MAX_MARGINS,
                Refusal.TOO_MANY_DIVISIBLE_LOTS,
                name);
        // Traders carry bids over between listings of one name, and cannot read an earlier cluster's.
        RefusedException.unless(!hasLines || succession.knowsNames(), Refusal.NAMES_UNKNOWN, "");
        RefusedException.unless(!hasLines || !succession.hasName(name), Refusal.INHERITED_NAME, name);
        RefusedException.unless(auctions.ended(id).isEmpty(), Refusal.AUCTION_ENDED, name);
        RefusedException.unless(
                auctions.unsettled().stream().noneMatch(other -> name(other).equals(name)), Refusal.NAME_TAKEN, name);
        RefusedException.unless(auctions.unsettled().size() < Ledger.MAX_UNSETTLED, Refusal.TOO_MANY_AUCTIONS, name);
        RefusedException.unless(auctions.count() < Ledger.MAX_AUCTIONS, Refusal.LEDGER_FULL, name);
        return new Ruling(new Outcome.Listed(id), () -> auctions.list(id, ledger.height(), terms, hasLines));
    }

    private Ruling cancel(Digest id, String reason) {
        Ended over = auctions.ended(id).orElse(null);
        if (over != null) {
            RefusedException.unless(over.cancelled().isPresent(), Refusal.PAST_CLOSE_ENTRY, over.name());
            return Ruling.REPEATED;
        }
        Auction auction = auctions.require(id);
        RefusedException.unless(auction.stage() == Stage.OPEN, Refusal.PAST_CLOSE_ENTRY, name(auction));
        return new Ruling(new Outcome.Cancelled(id, reason), () -> ledger.end(auction, Optional.of(reason)));
    }

    private static String name(Auction auction) {
        return auction.listing().name();
    }
}
