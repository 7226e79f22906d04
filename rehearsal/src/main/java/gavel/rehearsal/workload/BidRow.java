package gavel.rehearsal.workload;

/**
 * A row of {@code bids.csv}.
 *
 * @param row counted from 1
 * @param account a position in {@link Workload#accounts()}
 * @param lot a position in {@link Workload#lots()}
 * @param amount cents, or {@link #WITHDRAWN}
 * @param line a number from 1, or {@link #OWN_LINE}
 * @param quantity the MW asked for, or 0
 * @param set a name, or empty
 */
public record BidRow(
        int row,
        int atMs,
        int account,
        int lot,
        long amount,
        long deposit,
        Flaw flaw,
        long line,
        int quantity,
        String set) {
    /** The amount of a withdrawal. */
    public static final long WITHDRAWN = -1;

    /** The line of a row that names none. */
    public static final long OWN_LINE = 0;

    public enum Flaw {
        NONE,
        RESEND,
        BAD_SIGNATURE,
        COPIED,
        UNOPENABLE
    }

    /** What the rows of one bid have in common. Of those, a later row has a higher revision. */
    public record LineId(int account, int lot, long number) {}

    /** What the rows of one set have in common. */
    public record SetId(int account, String name) {}

    public BidRow(int row, int atMs, int account, int lot, long amount, long deposit, Flaw flaw, long line) {
        this(row, atMs, account, lot, amount, deposit, flaw, line, 0, "");
    }

    public boolean inSet() {
        return !set.isEmpty();
    }

    public SetId setId() {
        return new SetId(account, set);
    }

    /** A row that names no line gets a negative number, which no file can name. */
    public LineId lineId() {
        return new LineId(account, lot, line == OWN_LINE ? -row : line);
    }

    public boolean withdraws() {
        return amount == WITHDRAWN;
    }

    /** Whether the client seals and signs it as any bidder would. */
    public boolean ordinary() {
        return flaw == Flaw.NONE || flaw == Flaw.RESEND;
    }

    public boolean saysTheSame(BidRow other) {
        return amount == other.amount && deposit == other.deposit && quantity == other.quantity;
    }

    public long atUs() {
        return atMs * 1000L;
    }
}
