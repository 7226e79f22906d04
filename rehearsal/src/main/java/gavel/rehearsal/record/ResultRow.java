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
        @Nullable Sale sale) {
    public enum Outcome {
        SOLD,
        UNSOLD,
        SEALED
    }

    public record Sale(Digest slot, String account, long price) {}

    public static ResultRow sealed(int validator, String lot) {
        return new ResultRow(validator, lot, 0, Outcome.SEALED, null);
    }

    public static ResultRow opened(int validator, String lot, long seenUs, @Nullable Sale sale) {
        return new ResultRow(validator, lot, seenUs, sale == null ? Outcome.UNSOLD : Outcome.SOLD, sale);
    }
}
