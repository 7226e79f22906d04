package gavel.record;

import java.util.List;
import java.util.Map;

/**
 * What traders gave and were told in one auction, and what was published. Money is in cents, and times are in
 * microseconds after the close. No two bids have the same deposit, so a deposit names its bid even in a row with no amount.
 *
 * @param suspendedUs when each account's suspension was reported to have reached the auction
 * @param quorumUs when a quorum that was lost at the close came back, and otherwise 0
 * @param results each lot's price or 0, as each validator gave them
 */
record Recording(
        List<Lot> lots,
        List<Call> calls,
        Map<String, Long> suspendedUs,
        long quorumUs,
        long resultUs,
        List<Map<String, Long>> results,
        List<Row> rows,
        List<Account> accounts,
        int auditExit) {
    static final int MINUTES = 15;

    /** It is sold whole if it has no MW. */
    record Lot(String name, long reserve, int mw) {}

    enum Verb {
        PLACE,
        REPLACE,
        WITHDRAW,
        SET,
        PUT,
        PUT_BOOK,
        LIST,
        RESEND;

        boolean isBook() {
            return this == SET || this == PUT_BOOK;
        }

        boolean isDirect() {
            return this == PUT || this == PUT_BOOK;
        }
    }

    enum Told {
        DONE,
        UNCONFIRMED,
        OVERRIDDEN,
        REFUSED,
        NOTHING_SENT,
        CRASHED
    }

    /** An instruction. With no deposit it withdraws: its line, or with line 0 its lot, or with no lot all that a book lacks. */
    record Word(String lot, int line, long amount, int mw, long deposit, Told told) {
        static Word withdrawal(String lot, int line) {
            return new Word(lot, line, 0, 0, 0, Told.UNCONFIRMED);
        }

        Word answered(Told answer) {
            return new Word(lot, line, amount, mw, deposit, answer);
        }

        boolean reaches(Word bid) {
            return lot.isEmpty() || (lot.equals(bid.lot) && (line == 0 || line == bid.line));
        }
    }

    /** A bid in an answer, for which the trader holds a receipt. */
    record Receipt(String slot, long deposit, long stampUs, boolean stands) {}

    /**
     * One call of the library or one command. A book's last word is its sweep.
     *
     * @param overridesBeforeUs the time in a direct instruction's answer, and otherwise its start
     */
    record Call(
            String account,
            String machine,
            Verb verb,
            long beganUs,
            long endedUs,
            long overridesBeforeUs,
            List<Word> words,
            Told told,
            List<Receipt> receipts,
            String said) {}

    /** Its amount is 0 if it has none, and {@code order} sorts as ranks do. */
    record Row(
            String account,
            String lot,
            String slot,
            long amount,
            int mw,
            long deposit,
            long stampUs,
            String order,
            String status,
            int filled) {
        boolean competes() {
            return status.matches("won|lost");
        }

        boolean stands() {
            return competes() || status.equals("unfunded");
        }

        boolean counted() {
            return stands() || status.equals("withdrawn");
        }
    }

    record Account(String name, long credited, long funds, long held, long charged) {}
}
