package gavel.rehearsal.record;

import gavel.wire.Digest;
import org.jspecify.annotations.Nullable;

/**
 * A line of {@code results.csv}: what one validator served for one lot.
 *
 * @param seenUs meaningless if the lot is sealed
 */
public record ResultRow(
        int validator,
        String lot,
        long seenUs,
        Outcome outcome,
        @Nullable Sale sale,
        @Nullable Megawatts megawatts) {
    public enum Outcome {
        SOLD,
        UNSOLD,
        SEALED
    }

    public record Sale(Digest slot, String account, long price) {}

    /** A divisible lot's totals. The price is 0 if nothing is sold. */
    public record Megawatts(long asked, long sold, long price) {}

    public ResultRow(int validator, String lot, long seenUs, Outcome outcome, @Nullable Sale sale) {
        this(validator, lot, seenUs, outcome, sale, null);
    }

    public static ResultRow cleared(int validator, String lot, long seenUs, Megawatts totals) {
        return new ResultRow(validator, lot, seenUs, totals.sold == 0 ? Outcome.UNSOLD : Outcome.SOLD, null, totals);
    }

    public static ResultRow sealed(int validator, String lot) {
        return new ResultRow(validator, lot, 0, Outcome.SEALED, null);
    }

    public static ResultRow opened(int validator, String lot, long seenUs, @Nullable Sale sale) {
        return new ResultRow(validator, lot, seenUs, sale == null ? Outcome.UNSOLD : Outcome.SOLD, sale);
    }
}
