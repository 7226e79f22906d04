package gavel.protocol.tally;

import gavel.protocol.Money;
import gavel.protocol.lane.Rank;
import gavel.protocol.market.Asks;
import gavel.protocol.market.Demand;
import gavel.wire.Added;
import gavel.wire.Digest;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * One slot of a lot's revealed set.
 *
 * @param account empty if the key is not that of an account that may bid in this auction and shard
 * @param amount empty for a withdrawal, and for a bid that is badly signed, is barred or cannot be opened
 * @param replaces the entry below this one on its line. Before lines, it was the slot that a change named
 * @param megawatts present on a divisible lot wherever the amount is
 */
public record RevealedRow(
        String lot,
        Digest slot,
        String account,
        Optional<Money> amount,
        Money deposit,
        Rank rank,
        Optional<Digest> replaces,
        @Added Optional<Megawatts> megawatts,
        Status status) {

    /** What a bid on a divisible lot asked for, and what it won. */
    public record Megawatts(int quantity, int filled) {}

    public RevealedRow(
            String lot,
            Digest slot,
            String account,
            Optional<Money> amount,
            Money deposit,
            Rank rank,
            Optional<Digest> replaces,
            Status status) {
        this(lot, slot, account, amount, deposit, rank, replaces, Optional.empty(), status);
    }

    /**
     * A lot's whole revealed set in rank order, or nothing unless the pages are exactly that lot's, from every shard.
     *
     * @param lot already verified
     * @param pages in any order, and not yet verified
     */
    public static Optional<List<RevealedRow>> all(ProvedLot lot, List<ProvedPage> pages) {
        if (!pages.stream().allMatch(page -> page.page().lot() == lot.lot() && page.isUnder(lot.summary()))) {
            return Optional.empty();
        }
        List<RevealedRow> rows = pages.stream()
                .distinct()
                .flatMap(page -> page.rows(lot.result()).stream())
                .sorted(Comparator.comparing(RevealedRow::rank))
                .toList();
        return rows.size() == lot.result().rows() ? Optional.of(rows) : Optional.empty();
    }

    /** The curve of a lot's valid bids, given all of its rows. It goes on below the reserve. A bid for a whole lot counts as 1 MW. */
    public static Demand demand(List<RevealedRow> rows) {
        List<RevealedRow> valid = rows.stream()
                .filter(row -> row.status == Status.WON || row.status == Status.LOST)
                .toList();
        return Demand.of(new Asks(
                valid.stream()
                        .mapToLong(row -> row.amount.orElseThrow().cents())
                        .toArray(),
                valid.stream()
                        .mapToInt(row -> row.megawatts.map(Megawatts::quantity).orElse(1))
                        .toArray()));
    }
}
