package gavel.oracle.history;

import java.util.List;

/**
 * What the trader is told, through whichever interface.
 *
 * @param words every note, alert and error
 */
public record Answer(Verdict verdict, List<Shown> bids, String words) {
    /** Of an event, a resend, or a command that names a slot which the trader was never shown. */
    public static final Answer NONE = new Answer(Verdict.NOTHING_SENT, List.of(), "");

    /** In the order of the manual's exit codes. */
    public enum Verdict {
        CONFIRMED,
        FAILED,
        NOTHING_SENT,
        UNCONFIRMED,
        CRASHED
    }
}
