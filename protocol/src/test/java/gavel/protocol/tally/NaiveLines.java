package gavel.protocol.tally;

import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.lane.Rank;
import gavel.protocol.tally.MadeUpDay.Entry;
import gavel.protocol.tally.MadeUpDay.Ranked;
import gavel.wire.Digest;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The rules of lines as docs/results.md words them. It shares no code with the tally, and goes by account, not by key. */
final class NaiveLines implements MadeUpDay.Model {
    private static final Comparator<Ranked> TOP_FIRST = Comparator.comparing(
            Ranked::entry,
            Comparator.comparingLong((Entry entry) -> -entry.revision())
                    .thenComparing(entry -> !entry.withdrawal())
                    .thenComparing(entry -> entry.slot().toString()));

    private final long[] funds;
    private final Set<Integer> revoked;
    private final Set<Integer> suspended;
    private final List<Ranked> counted;

    NaiveLines(List<Ranked> cut, long[] funds, Set<Integer> revoked, Set<Integer> suspended) {
        this.funds = funds;
        this.revoked = revoked;
        this.suspended = suspended;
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
        Entry bid = counted.stream()
                .map(Ranked::entry)
                .filter(entry -> entry.slot().equals(slot))
                .findAny()
                .orElseThrow();
        return line(bid).stream()
                .takeWhile(row ->
                        row.entry().amount() == bid.amount() && row.entry().deposit() == bid.deposit())
                .map(Ranked::rank)
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    private RevealedRow row(Entry entry, Rank rank, Status status) {
        return new RevealedRow(
                "lot-" + entry.lot(),
                entry.slot(),
                hasAccount(entry) ? MadeUpDay.name(entry.account()) : "",
                wellSigned(entry) && bar(entry).isEmpty() ? Amounts.money(entry.amount()) : Optional.empty(),
                new Money(entry.deposit()),
                rank,
                line(entry).stream()
                        .map(row -> row.entry().slot())
                        .dropWhile(slot -> !slot.equals(entry.slot()))
                        .skip(1)
                        .findFirst(),
                status);
    }

    private Status status(Entry entry) {
        if (!wellSigned(entry)) {
            return Status.BAD_SIGNATURE;
        }
        if (!isOnALine(entry)) {
            return bar(entry).orElse(Status.VOID);
        }
        if (entry.withdrawal()) {
            return stands(entry) ? Status.APPLIED : Status.VOID;
        }
        if (!stands(entry)) {
            return Status.WITHDRAWN;
        }
        if (!isFunded(entry)) {
            return Status.UNFUNDED;
        }
        if (entry.amount() < 0) {
            return Status.UNOPENABLE;
        }
        return entry.amount() > entry.deposit() ? Status.OVER_DEPOSIT : Status.LOST;
    }

    private boolean isFunded(Entry bid) {
        long left = funds[owner(bid)];
        for (Entry earlier : counted.stream()
                .map(Ranked::entry)
                .takeWhile(entry -> !entry.equals(bid))
                .toList()) {
            if (owner(earlier) == owner(bid) && earlier.deposit() <= left && stands(earlier)) {
                left -= earlier.deposit();
            }
        }
        return bid.deposit() <= left;
    }

    private boolean stands(Entry entry) {
        return isOnALine(entry) && line(entry).getFirst().entry().equals(entry);
    }

    /** From its top down. */
    private List<Ranked> line(Entry entry) {
        return counted.stream()
                .filter(row -> owner(row.entry()) == owner(entry)
                        && row.entry().lot() == entry.lot()
                        && lineOf(row.entry()).equals(lineOf(entry))
                        && isOnALine(row.entry()))
                .sorted(TOP_FIRST)
                .toList();
    }

    private static String lineOf(Entry entry) {
        return entry.replaces().orElse(entry.slot()).toString().substring(0, 32);
    }

    private boolean isOnALine(Entry entry) {
        return wellSigned(entry) && bar(entry).isEmpty();
    }

    private Optional<Status> bar(Entry entry) {
        if (revoked.contains(entry.account())) {
            return Optional.of(Status.REVOKED);
        }
        return Optional.of(Status.SUSPENDED).filter(_ -> suspended.contains(owner(entry)));
    }

    private boolean wellSigned(Entry entry) {
        return entry.signed() && hasAccount(entry);
    }

    private boolean hasAccount(Entry entry) {
        return entry.account() < funds.length || revoked.contains(owner(entry));
    }

    private static int owner(Entry entry) {
        return entry.account() % MadeUpDay.NEW_KEY;
    }
}
