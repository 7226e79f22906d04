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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** What an auction's rows and winners must be, worked out slowly from the cut and the amounts that bidders chose. */
final class NaiveTally {
    /** One copy of an entry in the cut. */
    record Copy(Bid bid, Rank rank) {}

    private final Cluster cluster;
    private final Books.Admitted admitted;
    private final Map<Digest, Copy> counted = new LinkedHashMap<>();
    private final Map<Digest, Status> statuses = new HashMap<>();
    private final Map<Digest, Long> taken = new HashMap<>();

    /** The replacements and withdrawals that took effect, if only until a higher revision did. */
    private final List<Bid> changes = new ArrayList<>();

    private final List<LotResult> lots = new ArrayList<>();
    private final List<RevealedRow> rows;

    NaiveTally(Cluster cluster, Sale sale, Books.Admitted admitted, List<Copy> cut) {
        this.cluster = cluster;
        this.admitted = admitted;
        cut.stream()
                .sorted(Comparator.comparing((Copy copy) -> !isWellSigned(copy.bid()))
                        .thenComparing(Copy::rank))
                .forEach(copy -> counted.putIfAbsent(copy.bid().slot(), copy));
        List.copyOf(counted.values()).reversed().stream()
                .map(Copy::bid)
                .filter(this::isWellSigned)
                .forEach(bid -> taken.put(bid.slot(), takes(bid)));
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

    /** Its deposit, or what a later change that overrides it takes. Only later entries are in {@link #taken} so far. */
    private long takes(Bid bid) {
        return counted.values().stream()
                .map(Copy::bid)
                .filter(later -> taken.containsKey(later.slot()) && displaces(later, bid))
                .mapToLong(this::taken)
                .reduce(bid.entry().depositCents(0), Math::min);
    }

    private long taken(Bid bid) {
        return Objects.requireNonNull(taken.get(bid.slot()));
    }

    private boolean displaces(Bid change, Bid other) {
        return account(other).equals(account(change))
                && (overrides(change, other) || change.entry().replaces(0).equals(Optional.of(other.slot())));
    }

    private void judge(Bid bid) {
        Digest slot = bid.slot();
        if (!isWellSigned(bid)) {
            statuses.put(slot, Status.BAD_SIGNATURE);
            return;
        }
        String account = account(bid);
        if (changes.stream().anyMatch(other -> areRivals(bid, other) && revision(other) >= revision(bid))) {
            statuses.putIfAbsent(slot, Status.VOID);
            return;
        }
        List<Bid> displaced = counted.values().stream()
                .map(Copy::bid)
                .filter(other -> isWellSigned(other) && displaces(bid, other))
                .toList();
        List<Digest> freed = displaced.stream()
                .filter(other -> !other.entry().isWithdrawal(0))
                .map(Bid::slot)
                .toList();
        if (bid.entry().isWithdrawal(0)) {
            statuses.put(slot, freed.isEmpty() ? Status.VOID : Status.APPLIED);
        } else if (!statuses.containsKey(slot)) {
            if (heldBesides(account, freed) + taken(bid) > admitted.funds().getOrDefault(account, 0L)) {
                statuses.put(slot, Status.UNFUNDED);
                return;
            }
            statuses.put(slot, fundedStatus(bid));
        }
        if (bid.entry().replaces(0).isPresent()) {
            changes.add(bid);
        }
        displaced.stream().filter(other -> overrides(bid, other)).forEach(old -> statuses.put(old.slot(), Status.VOID));
        freed.forEach(old -> statuses.put(old, Status.WITHDRAWN));
    }

    private boolean areRivals(Bid one, Bid other) {
        return one.entry().replaces(0).isPresent()
                && one.entry().replaces(0).equals(other.entry().replaces(0))
                && account(one).equals(account(other));
    }

    private boolean overrides(Bid later, Bid earlier) {
        return areRivals(later, earlier) && revision(later) > revision(earlier);
    }

    private static long revision(Bid bid) {
        return bid.entry().revision(0);
    }

    private static Status fundedStatus(Bid bid) {
        if (bid.cents() == Amounts.UNOPENABLE) {
            return Status.UNOPENABLE;
        }
        return bid.cents() > bid.entry().depositCents(0) ? Status.OVER_DEPOSIT : Status.LOST;
    }

    private long heldBesides(String account, List<Digest> freed) {
        long cents = 0;
        for (Map.Entry<Digest, Copy> slot : counted.entrySet()) {
            Status status = statuses.get(slot.getKey());
            Bid bid = slot.getValue().bid();
            if ((status == Status.LOST || status == Status.OVER_DEPOSIT || status == Status.UNOPENABLE)
                    && !freed.contains(slot.getKey())
                    && account(bid).equals(account)) {
                cents += taken(bid);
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

    private boolean isWellSigned(Bid bid) {
        return bid.signed() && !account(bid).isEmpty();
    }

    /** Empty unless the key may bid in this auction and shard. */
    private String account(Bid bid) {
        String account = admitted.accounts().get(bid.entry().key(0));
        return account != null && cluster.shardOf(account) == bid.shard() ? account : "";
    }
}
