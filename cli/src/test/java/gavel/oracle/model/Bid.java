package gavel.oracle.model;

import gavel.oracle.history.Ask;
import gavel.oracle.history.Row;

/**
 * What a line holds.
 *
 * @param deposit 0 for the standard one
 */
record Bid(Ask ask, String reference, int deposit) {
    static final Bid NONE = new Bid(Ask.NONE, "", 0);

    static Bid of(Row row) {
        return new Bid(row.ask(), row.reference(), row.deposit());
    }

    /** "Its amount and quantity, and its reference if it gives one." */
    boolean hasWordsOf(Row row) {
        return ask.equals(row.ask()) && (row.reference().isEmpty() || hasReferenceOf(row));
    }

    boolean hasReferenceOf(Row row) {
        return !reference.isEmpty() && reference.equals(row.reference());
    }

    /** Whether the row "stands already" as this bid. */
    boolean fulfils(Row row) {
        return hasWordsOf(row) && (row.deposit() == 0 || row.deposit() == deposit);
    }

    /** "A new amount, deposit or line ranks as a new bid", and a new reference does not. */
    boolean ranksAs(Bid other) {
        return ask.equals(other.ask) && deposit == other.deposit;
    }

    boolean exceedsItsDeposit() {
        return deposit > 0 && cost() > deposit;
    }

    /** "A deposit of your choice that is at most 5% above the amount." */
    boolean isGivenAway() {
        return deposit > 0 && deposit * 100 <= cost() * 105;
    }

    private int cost() {
        return ask.price() * Math.max(1, ask.megawatts());
    }
}
