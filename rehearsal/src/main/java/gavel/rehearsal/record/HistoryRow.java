package gavel.rehearsal.record;

import gavel.wire.Digest;

/**
 * A line of {@code history.csv}: what became of one workload row.
 *
 * @param answeredUs meaningless if the answer is unknown
 * @param stampUs meaningless, like {@code order}, unless the answer is acknowledged
 */
public record HistoryRow(
        int row, Digest slot, long sentUs, long answeredUs, Answer answer, String reason, long stampUs, String order) {

    /** The reason of a row whose receipt came only with the result. */
    public static final String FROM_RESULT = "from_result";

    public enum Answer {
        ACKNOWLEDGED,
        REFUSED,
        UNKNOWN
    }

    public boolean acknowledgedBeforeResult() {
        return acknowledged() && !reason.equals(FROM_RESULT);
    }

    public boolean acknowledged() {
        return answer == Answer.ACKNOWLEDGED;
    }
}
