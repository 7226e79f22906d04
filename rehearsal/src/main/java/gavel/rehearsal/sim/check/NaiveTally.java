package gavel.rehearsal.sim.check;

import gavel.protocol.Cluster;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.lane.Rank;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Offer;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import gavel.rehearsal.sim.cast.Bid;
import gavel.rehearsal.sim.cast.Sale;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** What an auction's rows and winners must be, worked out slowly from the cut and the amounts that bidders chose. */
final class NaiveTally {
    /** One copy of an entry in the cut. */
    record Copy(Bid bid, Rank rank) {}

    private final Cluster cluster;
    private final Books.Admitted admitted;
    private final Map<Digest, Copy> counted = new LinkedHashMap<>();
    private final Map<Digest, Status> statuses = new HashMap<>();
    private final Set<List<Object>> claims = new HashSet<>();
    private final List<LotResult> lots = new ArrayList<>();
    private final List<RevealedRow> rows;

    NaiveTally(Cluster cluster, Sale sale, Books.Admitted admitted, List<Copy> cut) {
        this.cluster = cluster;
        this.admitted = admitted;
        cut.stream()
                .sorted(Comparator.comparing((Copy copy) -> !isWellSigned(copy.bid()))
                        .thenComparing(Copy::rank))
                .forEach(copy -> counted.putIfAbsent(copy.bid().slot(), copy));
        counted.values().forEach(copy -> judge(copy.bid()));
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

    /** One shard's rows, by lot and then by rank. */
    List<RevealedRow> rows(int shard) {
        return rows.stream().filter(row -> row.rank().shard() == shard).toList();
    }

    private void judge(Bid bid) {
        Digest slot = bid.slot();
        if (!isWellSigned(bid)) {
            statuses.put(slot, Status.BAD_SIGNATURE);
            return;
        }
        String account = account(bid);
        Optional<Digest> named = bid.entry().replaces(0).filter(old -> !claims.contains(List.of(account, old)));
        if (named.isEmpty() && bid.entry().replaces(0).isPresent()) {
            statuses.putIfAbsent(slot, Status.VOID);
            return;
        }
        Optional<Digest> freed = named.filter(old -> isBidOf(account, old));
        if (bid.entry().isWithdrawal(0)) {
            statuses.put(slot, freed.isPresent() ? Status.APPLIED : Status.VOID);
        } else if (!statuses.containsKey(slot)) {
            if (heldBesides(account, freed) + bid.entry().depositCents(0)
                    > admitted.funds().getOrDefault(account, 0L)) {
                statuses.put(slot, Status.UNFUNDED);
                return;
            }
            statuses.put(slot, fundedStatus(bid));
        }
        named.ifPresent(old -> claims.add(List.of(account, old)));
        freed.ifPresent(old -> statuses.put(old, Status.WITHDRAWN));
    }

    private static Status fundedStatus(Bid bid) {
        if (bid.cents() == Amounts.UNOPENABLE) {
            return Status.UNOPENABLE;
        }
        return bid.cents() > bid.entry().depositCents(0) ? Status.OVER_DEPOSIT : Status.LOST;
    }

    private long heldBesides(String account, Optional<Digest> freed) {
        long cents = 0;
        for (Map.Entry<Digest, Copy> slot : counted.entrySet()) {
            Status status = statuses.get(slot.getKey());
            Bid bid = slot.getValue().bid();
            if ((status == Status.LOST || status == Status.OVER_DEPOSIT || status == Status.UNOPENABLE)
                    && !freed.equals(Optional.of(slot.getKey()))
                    && account(bid).equals(account)) {
                cents += bid.entry().depositCents(0);
            }
        }
        return cents;
    }

    private LotResult decide(Sale sale, int lot) {
        long reserve = sale.reserves().get(lot).cents();
        List<Copy> copies = counted.values().stream()
                .filter(copy -> copy.bid().entry().lot(0) == lot)
                .toList();
        Optional<Offer> winner = copies.stream()
                .filter(copy -> statuses.get(copy.bid().slot()) == Status.LOST)
                .filter(copy -> reserve != Amounts.UNOPENABLE && copy.bid().cents() >= reserve)
                .min(Comparator.comparingLong((Copy copy) -> -copy.bid().cents())
                        .thenComparing(Copy::rank))
                .map(copy -> new Offer(
                        copy.bid().slot(),
                        account(copy.bid()),
                        new Money(copy.bid().cents()),
                        copy.rank()));
        winner.ifPresent(offer -> statuses.put(offer.slot(), Status.WON));
        return new LotResult(sale.listing().lots().get(lot).name(), Amounts.money(reserve), copies.size(), winner);
    }

    private RevealedRow row(Sale sale, Copy copy) {
        Bid bid = copy.bid();
        return new RevealedRow(
                sale.listing().lots().get(bid.entry().lot(0)).name(),
                bid.slot(),
                account(bid),
                isWellSigned(bid) ? Amounts.money(bid.cents()) : Optional.empty(),
                new Money(bid.entry().depositCents(0)),
                copy.rank(),
                bid.entry().replaces(0),
                Objects.requireNonNull(statuses.get(bid.slot())));
    }

    private boolean isBidOf(String account, Digest slot) {
        Copy copy = counted.get(slot);
        return copy != null
                && isWellSigned(copy.bid())
                && account(copy.bid()).equals(account)
                && !copy.bid().entry().isWithdrawal(0);
    }

    private boolean isWellSigned(Bid bid) {
        return bid.signed() && !account(bid).isEmpty();
    }

    /** Empty unless the key may bid in this auction and shard. */
    private String account(Bid bid) {
        String account = admitted.accounts().get(bid.entry().key(0));
        return account != null && cluster.shardOf(account) == bid.shard() ? account : "";
    }
}
