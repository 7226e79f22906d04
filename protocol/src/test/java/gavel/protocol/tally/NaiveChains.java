package gavel.protocol.tally;

import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.lane.Rank;
import gavel.protocol.tally.MadeUpDay.Entry;
import gavel.protocol.tally.MadeUpDay.Ranked;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rules of releases up to 3.0.0. It knows nothing of shards, and recounts the deposits at every step. */
final class NaiveChains implements MadeUpDay.Model {
    private final long[] funds;
    private final boolean listedSinceUpgrade;
    private final List<Ranked> counted;
    private final Map<Entry, Long> taken = new HashMap<>();

    /** The withdrawals and replacements that took effect, and the bids that were let in. */
    private final List<Entry> effective = new ArrayList<>();

    private final Set<Entry> unfunded = new HashSet<>();

    /** For an affirmation of a bid that had been out, the one that brought it back. */
    private final Map<Entry, Entry> comebacks = new HashMap<>();

    NaiveChains(List<Ranked> cut, long[] funds, boolean listedSinceUpgrade) {
        this.listedSinceUpgrade = listedSinceUpgrade;
        this.funds = funds;
        this.counted = cut.stream()
                .collect(Collectors.groupingBy(copy -> copy.entry().slot()))
                .values()
                .stream()
                .map(copies -> Collections.min(
                        copies,
                        Comparator.comparing((Ranked copy) -> !wellSigned(copy.entry()))
                                .thenComparing(Ranked::rank)))
                .sorted(Comparator.comparing(Ranked::rank))
                .toList();
        List<Entry> walk =
                counted.stream().map(Ranked::entry).filter(this::wellSigned).toList();
        walk.reversed().forEach(entry -> taken.put(entry, takes(entry)));
        walk.forEach(this::apply);
    }

    @Override
    public List<RevealedRow> rows(int lot, long reserve) {
        List<Ranked> rows =
                counted.stream().filter(row -> row.entry().lot() == lot).toList();
        Optional<Ranked> winner = rows.stream()
                .filter(row -> status(row.entry()) == Status.LOST
                        && reserve >= 0
                        && row.entry().amount() >= reserve)
                .min(Comparator.comparingLong((Ranked row) -> -row.entry().amount())
                        .thenComparing(row -> tieRank(row.entry().slot())));
        return rows.stream()
                .map(row -> row(
                        row.entry(), row.rank(), winner.equals(Optional.of(row)) ? Status.WON : status(row.entry())))
                .toList();
    }

    @Override
    public Rank tieRank(Digest slot) {
        Ranked bid = ranked(slot);
        return Stream.concat(
                        Stream.of(bid.entry()),
                        comebacks.keySet().stream()
                                .filter(change -> affirms(change, bid.entry()))
                                .map(comebacks::get))
                .map(entry -> ranked(entry.slot()).rank())
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private Ranked ranked(Digest slot) {
        return counted.stream()
                .filter(row -> row.entry().slot().equals(slot))
                .findAny()
                .orElseThrow();
    }

    private RevealedRow row(Entry entry, Rank rank, Status status) {
        return new RevealedRow(
                "lot-" + entry.lot(),
                entry.slot(),
                entry.account() < funds.length ? MadeUpDay.name(entry.account()) : "",
                wellSigned(entry) ? Amounts.money(entry.amount()) : Optional.empty(),
                new Money(entry.deposit()),
                rank,
                entry.replaces(),
                status);
    }

    /** Only the entries of a later rank are in {@link #taken} so far. */
    private long takes(Entry entry) {
        return taken.keySet().stream()
                .filter(later -> listedSinceUpgrade && later.account() == entry.account())
                .filter(later -> later.replaces().equals(Optional.of(entry.slot()))
                        || (areRivals(entry, later) && later.revision() > entry.revision()))
                .mapToLong(taken::get)
                .reduce(entry.deposit(), Math::min);
    }

    private void apply(Entry entry) {
        if (effective.stream().anyMatch(other -> areRivals(entry, other) && other.revision() >= entry.revision())) {
            return;
        }
        entry.affirms()
                .ifPresent(bid -> effective.stream()
                        .filter(other -> other.account() == entry.account() && !isOut(other))
                        .filter(other ->
                                areRivals(entry, other) || entry.replaces().equals(Optional.of(other.slot())))
                        .filter(other -> other.affirms().orElse(other.slot()).equals(bid))
                        .findAny()
                        .map(other -> Optional.ofNullable(comebacks.get(other)))
                        .orElse(Optional.of(entry))
                        .ifPresent(since -> comebacks.put(entry, since)));
        effective.add(entry);
        long held = effective.stream()
                .filter(other -> other.account() == entry.account()
                        && !named(other.account(), other.slot())
                        && !isOverridden(other))
                .mapToLong(taken::get)
                .sum();
        if (held > funds[entry.account()]) {
            effective.removeLast();
            unfunded.add(entry);
        }
    }

    private boolean named(int account, Digest slot) {
        return effective.stream()
                .anyMatch(
                        entry -> entry.account() == account && entry.replaces().equals(Optional.of(slot)));
    }

    private static boolean areRivals(Entry one, Entry other) {
        return one.account() == other.account()
                && one.replaces().isPresent()
                && one.replaces().equals(other.replaces());
    }

    private boolean isOverridden(Entry entry) {
        return effective.stream().anyMatch(other -> areRivals(entry, other) && other.revision() > entry.revision());
    }

    private boolean isOut(Entry entry) {
        return named(entry.account(), entry.slot()) || isOverridden(entry);
    }

    private boolean affirms(Entry change, Entry bid) {
        return change.affirms().equals(Optional.of(bid.slot()))
                && effective.contains(change)
                && !isOut(change)
                && bid.account() == change.account()
                && wellSigned(bid)
                && !bid.withdrawal()
                && bid.affirms().isEmpty()
                && bid.deposit() <= change.deposit()
                && (change.replaces().equals(Optional.of(bid.slot())) || areRivals(change, bid));
    }

    private Status status(Entry entry) {
        if (!wellSigned(entry)) {
            return Status.BAD_SIGNATURE;
        }
        if (entry.withdrawal()) {
            boolean hit = counted.stream()
                    .map(Ranked::entry)
                    .anyMatch(bid -> (entry.replaces().equals(Optional.of(bid.slot()))
                                    || (areRivals(entry, bid) && bid.revision() < entry.revision()))
                            && bid.account() == entry.account()
                            && wellSigned(bid)
                            && !bid.withdrawal());
            return hit && effective.contains(entry) && !isOverridden(entry) ? Status.APPLIED : Status.VOID;
        }
        if (entry.affirms().isPresent()) {
            if (counted.stream().anyMatch(bid -> affirms(entry, bid.entry()))) {
                return Status.APPLIED;
            }
            return unfunded.contains(entry) && !isOut(entry) ? Status.UNFUNDED : Status.VOID;
        }
        boolean affirmed = effective.stream().anyMatch(change -> affirms(change, entry));
        if (!affirmed && isOut(entry)) {
            return Status.WITHDRAWN;
        }
        if (!affirmed && !effective.contains(entry)) {
            return unfunded.contains(entry) ? Status.UNFUNDED : Status.VOID;
        }
        if (entry.amount() < 0) {
            return Status.UNOPENABLE;
        }
        return entry.amount() > entry.deposit() ? Status.OVER_DEPOSIT : Status.LOST;
    }

    private boolean wellSigned(Entry entry) {
        return entry.signed() && entry.account() < funds.length;
    }
}
