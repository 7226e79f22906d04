package gavel.oracle.history;

import java.util.List;
import java.util.Optional;

/**
 * A step, and all that came of it.
 *
 * @param standing the bids that would compete if the auction closed now, where the test can see that
 * @param traffic what validators saw from the step's start to its end, but for bytes that look random
 * @param sent whether the command sent an entry that is no part of a book. Of a program that stays up, only a new entry is counted
 */
public record Played(
        Step step,
        Answer answer,
        Optional<List<Shown>> standing,
        List<String> traffic,
        boolean sent,
        long startedNs,
        long endedNs) {
    /** As a line of a transcript, with the rest as its comment. */
    @Override
    public String toString() {
        String told = answer.equals(Answer.NONE)
                ? ""
                : "%s%s %s %s"
                        .formatted(
                                answer.verdict(),
                                answer.exit().isPresent() ? " (" + answer.exit().getAsInt() + ")" : "",
                                answer.bids(),
                                answer.words().strip().replace('\n', ' '));
        return "%-56s // %s%s"
                .formatted(step, standing.map(bids -> "stands " + bids + " ").orElse(""), told)
                .strip();
    }
}
