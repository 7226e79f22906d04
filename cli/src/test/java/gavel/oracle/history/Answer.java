package gavel.oracle.history;

import java.util.List;
import java.util.OptionalInt;

/**
 * What the trader is told, through whichever interface.
 *
 * @param words every note, alert and error
 * @param exit the manual's exit code, if the interface tells what it would be
 */
public record Answer(Verdict verdict, List<Shown> bids, String words, OptionalInt exit) {
    /** Of an event or a resend. */
    public static final Answer NONE = new Answer(Verdict.NOTHING_SENT, List.of(), "");

    public Answer(Verdict verdict, List<Shown> bids, String words) {
        this(verdict, bids, words, OptionalInt.empty());
    }

    public static Answer nothingSent(int exit, String words) {
        return new Answer(Verdict.NOTHING_SENT, List.of(), words, OptionalInt.of(exit));
    }

    /** In the order of the manual's exit codes. */
    public enum Verdict {
        CONFIRMED,
        FAILED,
        NOTHING_SENT,
        UNCONFIRMED,
        CRASHED
    }
}
