package gavel.rehearsal.workload;

/** A line of {@code accounts.csv}. */
public record AccountRow(String name, long funds) {}
