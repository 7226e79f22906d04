package gavel.rehearsal.workload;

/** A line of {@code lots.csv}. */
public record LotRow(String name, long reserve) {}
