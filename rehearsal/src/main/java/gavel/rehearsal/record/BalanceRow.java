package gavel.rehearsal.record;

/** A line of {@code balances.csv}. */
public record BalanceRow(String account, long free, long held, long charged) {}
