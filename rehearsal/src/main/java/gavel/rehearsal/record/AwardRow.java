package gavel.rehearsal.record;

import gavel.wire.Digest;
import java.util.List;

/** A line of {@code awards.csv}: when an account's trader had its verified awards, and the charge and winning slots in them. */
public record AwardRow(String account, long seenUs, long charge, List<Digest> slots) {}
