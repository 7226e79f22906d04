package gavel.rehearsal.record;

/**
 * A line of {@code reads.csv}: one read of an account's entries from a quorum.
 *
 * @param row the first row of the command that made it
 * @param missing how many of the account's rows had a receipt when it began, and neither it nor an earlier read has shown
 */
public record ReadRow(int row, When when, long sentUs, long answeredUs, Answer answer, int missing) {
    public enum When {
        BEFORE,
        AFTER
    }

    public enum Answer {
        QUORUM,
        TOO_FEW
    }
}
