package gavel.rehearsal.workload;

/**
 * A line of {@code bids.csv}.
 *
 * @param row counted from 1
 * @param account a position in {@link Workload#accounts()}
 * @param lot a position in {@link Workload#lots()}
 * @param target the earlier row of the same account that this one replaces or withdraws, or 0
 */
public record BidRow(
        int row, int atMs, int account, int lot, long amount, long deposit, Flaw flaw, Kind kind, int target) {

    public enum Kind {
        BID,
        REPLACE,
        WITHDRAW
    }

    public enum Flaw {
        NONE,
        RESEND,
        BAD_SIGNATURE,
        COPIED,
        UNOPENABLE
    }

    /** Whether the client seals and signs it as any bidder would. */
    public boolean ordinary() {
        return flaw == Flaw.NONE || flaw == Flaw.RESEND;
    }

    public long atUs() {
        return atMs * 1000L;
    }
}
