package gavel.client.trader;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import gavel.protocol.lane.Receipt;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;

/**
 * What came of a direct instruction. It rests on receipts, which do not say what stands: another machine may have given a later one.
 *
 * @param rows one for each entry, in the instruction's order. A book has one, for its commit
 * @param overridesBeforeNs a saved row overrides all that was given for its line before this time of the validators'
 * @param fundsAsOfNs present under a credit limit, where a receipt says nothing of the funds. The alerts leave out what other machines
 *     have bid since that time, which is 0 if the folder has not read all their bids
 * @param alerts what the trader has to put right, as far as the folder knows, such as a cancellation or overspending
 */
public record Saved(List<Row> rows, long overridesBeforeNs, Optional<Long> fundsAsOfNs, List<String> alerts) {
    public enum Verdict {
        /** It has a verified receipt, so it will be opened with the rest. */
        SAVED,
        /** It is stored, and may or may not count. The same instruction is safe to give again. */
        UNCONFIRMED,
        /** It never counts in this listing. */
        REFUSED,
        /** The listing was cancelled, so it does not count. This folder's {@link Request.Again} takes a single row for its line's last word. */
        WAITING
    }

    /**
     * What came of one row.
     *
     * @param lot empty for a book
     * @param line empty for a book, and for the withdrawal of a whole lot
     * @param why for people, unless it is saved
     */
    public record Row(
            String lot,
            String line,
            Digest slot,
            Verdict verdict,
            @JsonIgnore Optional<Receipt> receipt,
            Optional<String> why) {}

    /** It is {@code CONFIRMED} only if every row is saved and there is no alert. */
    @JsonProperty
    public Outcome.Conclusion conclusion() {
        if (rows.stream().anyMatch(row -> row.verdict() == Verdict.UNCONFIRMED)) {
            return Outcome.Conclusion.UNCONFIRMED;
        }
        return alerts.isEmpty() && rows.stream().allMatch(row -> row.verdict() == Verdict.SAVED)
                ? Outcome.Conclusion.CONFIRMED
                : Outcome.Conclusion.NEEDS_ATTENTION;
    }
}
