package gavel.rehearsal.record;

import gavel.wire.Digest;

/** A line of {@code revealed.csv}: one slot of the revealed set. */
public record RevealedRow(
        String lot,
        Digest slot,
        String account,
        long amount,
        long deposit,
        long stampUs,
        String order,
        Status status,
        int quantity,
        int filled) {
    /** The amount of a bid that was not opened. */
    public static final long UNOPENED = -1;

    /** In place of the MW won, on a lot that is sold whole. */
    public static final int WHOLE = -1;

    public RevealedRow(
            String lot,
            Digest slot,
            String account,
            long amount,
            long deposit,
            long stampUs,
            String order,
            Status status) {
        this(lot, slot, account, amount, deposit, stampUs, order, status, 0, WHOLE);
    }

    public enum Status {
        BAD_SIGNATURE,
        INCOMPLETE,
        UNFUNDED,
        WITHDRAWN,
        APPLIED,
        VOID,
        UNOPENABLE,
        OVER_DEPOSIT,
        WON,
        LOST
    }
}
