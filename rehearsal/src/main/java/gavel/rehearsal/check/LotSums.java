package gavel.rehearsal.check;

import gavel.protocol.market.Ties;
import gavel.rehearsal.record.ResultRow.Megawatts;
import gavel.rehearsal.workload.LotRow;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * What some slices' bids on a divisible lot add up to. No slice can clear the lot, but the sum of all shows whether the
 * published price and awards are the only ones that the rules allow.
 *
 * @param price the result's. If nothing is sold, it is the highest of these bids, where the margin must then be
 */
public record LotSums(Terms terms, long askedMw, long filledMw, long price, long dearerMw, Tied tied) {
    /** What is the same in every slice. */
    public record Terms(String lot, long reserve, int offeredMw, Ties ties, Megawatts result) {}

    /** A valid bid at or above the reserve, with what it was given. */
    record Ask(int account, long amount, int mw, int filledMw, String tieOrder) {}

    /**
     * The bids at exactly the price. One that got less than it asked for is short, and so is its account.
     *
     * @param inTurn whether each account's own bids were filled in their order
     */
    public record Tied(
            long mw,
            String lastServed,
            String firstShort,
            long largestPart,
            long leastShortPart,
            long shortAccounts,
            boolean inTurn) {
        private static final String AFTER_ALL = "~";
        private static final Tied NONE = new Tied(0, "", AFTER_ALL, 0, Long.MAX_VALUE, 0, true);
        private static final BinaryOperator<String> LATER = BinaryOperator.maxBy(Comparator.<String>naturalOrder());
        private static final BinaryOperator<String> EARLIER = BinaryOperator.minBy(Comparator.<String>naturalOrder());

        private static Tied ofOneAccount(List<Ask> asks) {
            long mw = asks.stream().mapToLong(Ask::mw).sum();
            long part = asks.stream().mapToLong(Ask::filledMw).sum();
            String lastServed = asks.stream()
                    .filter(ask -> ask.filledMw > 0)
                    .map(Ask::tieOrder)
                    .reduce("", LATER);
            String firstShort = asks.stream()
                    .filter(ask -> ask.filledMw < ask.mw)
                    .map(Ask::tieOrder)
                    .reduce(AFTER_ALL, EARLIER);
            return new Tied(
                    mw,
                    lastServed,
                    firstShort,
                    part,
                    part < mw ? part : Long.MAX_VALUE,
                    part < mw ? 1 : 0,
                    lastServed.compareTo(firstShort) <= 0);
        }

        private Tied plus(Tied other) {
            return new Tied(
                    mw + other.mw,
                    LATER.apply(lastServed, other.lastServed),
                    EARLIER.apply(firstShort, other.firstShort),
                    Math.max(largestPart, other.largestPart),
                    Math.min(leastShortPart, other.leastShortPart),
                    shortAccounts + other.shortAccounts,
                    inTurn && other.inTurn);
        }
    }

    static LotSums of(LotRow lot, Ties ties, Megawatts result, List<Ask> asks) {
        long price = result.sold() > 0
                ? result.price()
                : asks.stream().mapToLong(Ask::amount).max().orElse(-1);
        Tied tied = asks.stream()
                .filter(ask -> ask.amount == price)
                .collect(Collectors.groupingBy(Ask::account))
                .values()
                .stream()
                .map(Tied::ofOneAccount)
                .reduce(Tied.NONE, Tied::plus);
        return new LotSums(
                new Terms(lot.name(), lot.reserve(), lot.quantity(), ties, result),
                asks.stream().mapToLong(Ask::mw).sum(),
                asks.stream().mapToLong(Ask::filledMw).sum(),
                price,
                asks.stream()
                        .filter(ask -> ask.amount > price)
                        .mapToLong(Ask::mw)
                        .sum(),
                tied);
    }

    LotSums plus(LotSums other) {
        LotSums higher = price >= other.price ? this : other;
        return new LotSums(
                terms,
                askedMw + other.askedMw,
                filledMw + other.filledMw,
                higher.price,
                dearerMw + other.dearerMw,
                price == other.price ? tied.plus(other.tied) : higher.tied);
    }

    void check(Breaches breaches) {
        boolean scarce = askedMw > terms.offeredMw;
        if (askedMw != terms.result.asked() || filledMw != terms.result.sold()) {
            breaches.add(Promise.WINNER, "lot " + terms.lot, "has totals that are not those of its bids:", this);
        } else if (scarce
                ? dearerMw >= terms.offeredMw || dearerMw + tied.mw < terms.offeredMw
                : askedMw > 0 && price != terms.reserve) {
            breaches.add(Promise.WINNER, "lot " + terms.lot, "has the wrong price:", this);
        } else if (scarce ? !isSharedRightly() : filledMw != askedMw) {
            breaches.add(Promise.WINNER, "lot " + terms.lot, "is wrongly shared at its margin:", this);
        }
    }

    private boolean isSharedRightly() {
        long unsoldMw = terms.offeredMw - filledMw;
        return terms.ties == Ties.EARLIEST
                ? unsoldMw == 0 && tied.lastServed.compareTo(tied.firstShort) <= 0
                : tied.inTurn
                        && tied.leastShortPart >= tied.largestPart
                        && unsoldMw >= 0
                        && unsoldMw < Math.max(1, tied.shortAccounts);
    }
}
