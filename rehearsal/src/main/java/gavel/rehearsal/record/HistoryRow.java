package gavel.rehearsal.record;

import gavel.wire.Digest;

/**
 * A line of {@code history.csv}: what became of one workload row.
 *
 * @param answeredUs meaningless if the answer is unknown
 * @param stampUs meaningless, like {@code order}, unless it {@link #hasReceipt}
 */
public record HistoryRow(
        int row, Digest slot, long sentUs, long answeredUs, Answer answer, String reason, long stampUs, String order) {

    /** The reason of a row whose receipt came only with the result. */
    public static final String FROM_RESULT = "from_result";

    /** The reason of a row that needed no entry, since its trader found that it stood already. */
    public static final String STOOD = "stood";

    public enum Answer {
        ACKNOWLEDGED,
        REFUSED,
        UNKNOWN
    }

    public boolean acknowledgedBeforeResult() {
        return acknowledged() && !reason.equals(FROM_RESULT);
    }

    /** A command shows no receipt of a withdrawal. */
    public boolean hasReceipt() {
        return acknowledged() && !order.isEmpty();
    }

    public boolean acknowledged() {
        return answer == Answer.ACKNOWLEDGED;
    }
}
