package gavel.protocol.ledger;

import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.market.Capacity;
import gavel.protocol.tally.Charges;
import gavel.protocol.tally.RowsStored;
import gavel.wire.Digest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Judges the orders about some of an auction's lots: withdrawals, amendments and curtailments. */
record LotOrders(Ledger ledger, Cluster cluster, Auctions auctions) {
    /** At about 5 bytes for each account that a curtailed auction has refunded. */
    private static final int MAX_REFUND_BYTES = 32 << 20;

    Ruling withdraw(Digest id, List<Integer> lots, long issuedNs) {
        Ended over = auctions.ended(id).orElse(null);
        if (over != null) {
            return repeatedAfter(over, Set.copyOf(over.withdrawnLots()).containsAll(lots));
        }
        Auction auction = auctions.require(id);
        String name = auction.listing().name();
        int listed = auction.listing().lots().size();
        RefusedException.unless(lots.stream().allMatch(lot -> lot >= 0 && lot < listed), Refusal.UNKNOWN_LOT, name);
        if (lots.stream().allMatch(auction::isWithdrawn)) {
            return Ruling.REPEATED;
        }
        RefusedException.unless(auctions.isInTime(auction, issuedNs), Refusal.PAST_CLOSE, name);
        requireRoom(lots.size(), name);
        return Ruling.applied(() -> auction.withdraw(lots));
    }

    /** The latest for a lot is no repeat even with the same figure, since it must also undo an earlier one that is logged after it. */
    Ruling amend(Digest id, List<Capacity.Level> lots, Order order) {
        Ended over = auctions.ended(id).orElse(null);
        if (over != null) {
            return repeatedAfter(over, Set.copyOf(over.capacity().amended()).containsAll(lots));
        }
        Auction auction = auctions.require(id);
        String name = auction.listing().name();
        List<Listing.Lot> listed = auction.listing().lots();
        RefusedException.unless(auction.rules().has(Edition.V6), Refusal.OLDER_RULES, name);
        RefusedException.unless(lots.getLast().lot() < listed.size(), Refusal.UNKNOWN_LOT, name);
        RefusedException.unless(
                lots.stream().allMatch(it -> listed.get(it.lot()).isDivisible()), Refusal.SOLD_WHOLE, name);
        boolean isLate = !auctions.isInTime(auction, order.issuedNs());
        if (isLate || (ledger.rules().has(Edition.V7) && auction.amendments().outlast(lots, order))) {
            RefusedException.unless(
                    lots.stream().allMatch(it -> auction.offeredMw(it.lot()) == it.mw()),
                    isLate ? Refusal.PAST_CLOSE : Refusal.TOO_OLD,
                    name);
            return Ruling.REPEATED;
        }
        requireRoom(
                lots.stream()
                        .filter(it -> auction.capacity().amendedMw(it.lot()).isEmpty())
                        .count(),
                name);
        // An effect runs at the height of its own block.
        return Ruling.applied(() -> auction.amend(auction.amendments().with(lots, order, ledger.height())));
    }

    /** The ledger has no rows, so it only bounds the refunds. Audits and traders work them out. */
    Ruling curtail(Instruction.Curtail order, AccountOrders draft) {
        Digest id = order.auction();
        Ended over = auctions.ended(id)
                .orElseThrow(() -> new RefusedException(
                        Refusal.NOT_SETTLED, auctions.require(id).listing().name()));
        String name = over.name();
        Capacity capacity = over.capacity();
        RefusedException.unless(over.stage() == Stage.SETTLED, Refusal.NOT_SETTLED, name);
        RefusedException.unless(ledger.rules().has(Edition.V6), Refusal.OLDER_RULES, name);
        RefusedException.unless(order.lots().getLast().lot() < over.lots(), Refusal.UNKNOWN_LOT, name);
        if (Set.copyOf(capacity.curtailed()).containsAll(order.lots())) {
            return Ruling.REPEATED;
        }
        RefusedException.unless(order.earlier() == capacity.curtailedAt().size(), Refusal.TOO_OLD, name);
        RefusedException.unless(
                order.lots().stream()
                        .allMatch(
                                it -> it.mw() <= capacity.curtailedMw(it.lot()).orElse(it.mw())),
                Refusal.CUT_FURTHER,
                name);
        requireRoom(order.lots().size() + 1L, name);
        Refunds refunds = new Refunds(id, Charges.of(refundedAfter(order, name)));
        RefusedException.unless(auctions.refundBytes() <= MAX_REFUND_BYTES, Refusal.LEDGER_FULL, name);
        return draft.refund(order.refunds()).and(() -> {
            auctions.record(over.with(capacity.curtail(order.lots(), ledger.height())));
            auctions.record(refunds);
        });
    }

    private SortedMap<Integer, Money> refundedAfter(Instruction.Curtail order, String name) {
        Map<Integer, Money> charged = new HashMap<>();
        RefusedException.unless(
                order.charged().size()
                        <= ledger.placements().of(order.auction()).shards(),
                Refusal.REFUND_TOO_LARGE,
                name);
        for (RowsStored shard : order.charged()) {
            RefusedException.unless(
                    shard.auction().equals(order.auction()) && shard.verify(cluster), Refusal.REFUND_TOO_LARGE, name);
            shard.charges().ifPresent(charges -> charged.putAll(charges.byAccount()));
        }
        SortedMap<Integer, Money> refunded = auctions.refunds(order.auction())
                .map(earlier -> earlier.paid().byAccount())
                .orElseGet(TreeMap::new);
        for (Instruction.Transfer refund : order.refunds()) {
            int account = ledger.accountNumber(refund.account())
                    .orElseThrow(() -> new RefusedException(Refusal.UNKNOWN_ACCOUNT, refund.account()));
            long cents = refunded.getOrDefault(account, Money.ZERO).cents()
                    + refund.amount().cents();
            RefusedException.unless(
                    cents <= charged.getOrDefault(account, Money.ZERO).cents(),
                    Refusal.REFUND_TOO_LARGE,
                    refund.account());
            refunded.put(account, new Money(cents));
        }
        return refunded;
    }

    private static Ruling repeatedAfter(Ended over, boolean wasDone) {
        RefusedException.unless(
                wasDone, over.cancelled().isPresent() ? Refusal.AUCTION_ENDED : Refusal.PAST_CLOSE, over.name());
        return Ruling.REPEATED;
    }

    private void requireRoom(long lots, String name) {
        RefusedException.unless(auctions.changedLots() + lots <= Ledger.MAX_CHANGED_LOTS, Refusal.LEDGER_FULL, name);
    }
}
