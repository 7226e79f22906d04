package gavel.protocol.bid;

import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;

/**
 * The rules for funds and ties, once {@link Precedence} has put each line in order. An entry goes by a number of the
 * caller's, so the tally applies them to its flat tables, and a trader to its own lists.
 */
public final class LineRules {
    /** In place of an entry's number. */
    public static final int NONE = -1;

    /** Entries that count: well signed, not barred, and of a form that is taken. */
    public interface Table {
        /** The next entry down its line, or {@link #NONE}. */
        int below(int entry);

        long depositCents(int entry);

        boolean ranksBefore(int entry, int other);
    }

    private LineRules() {}

    /**
     * Gives each standing bid its deposit, or passes it to {@code unfunded} if that no longer fits.
     *
     * @param standingInRankOrder the bids at the tops of one account's lines
     */
    public static void fund(Table table, int[] standingInRankOrder, long fundsCents, IntConsumer unfunded) {
        long leftCents = fundsCents;
        for (int bid : standingInRankOrder) {
            if (table.depositCents(bid) <= leftCents) {
                leftCents -= table.depositCents(bid);
            } else {
                unfunded.accept(bid);
            }
        }
    }

    /**
     * The entry whose rank a standing bid has in a tie: the earliest in the unbroken run, down from the bid, with its
     * amount and deposit. So sealing a price again costs no rank, and a price that was out starts afresh.
     *
     * @param amountCents gives {@link Amounts#UNOPENABLE} for a withdrawal, and wherever no amount is known
     */
    public static int tieEntry(Table table, int bid, IntToLongFunction amountCents) {
        long cents = amountCents.applyAsLong(bid);
        int earliest = bid;
        for (int entry = table.below(bid); entry != NONE; entry = table.below(entry)) {
            if (cents == Amounts.UNOPENABLE
                    || amountCents.applyAsLong(entry) != cents
                    || table.depositCents(entry) != table.depositCents(bid)) {
                break;
            }
            if (table.ranksBefore(entry, earliest)) {
                earliest = entry;
            }
        }
        return earliest;
    }
}
