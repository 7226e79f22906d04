package gavel.rehearsal.record;

import gavel.wire.Digest;

/** A line of {@code revealed.csv}: one slot of the revealed set. */
public record RevealedRow(
        String lot, Digest slot, String account, long amount, long deposit, long stampUs, String order, Status status) {
    /** The amount of a bid that was not opened. */
    public static final long UNOPENED = -1;

    public enum Status {
        BAD_SIGNATURE,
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
