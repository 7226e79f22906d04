package gavel.oracle.history;

import java.util.Locale;

/**
 * A bid as an answer shows it, or as the tally has it.
 *
 * @param line 0 for any that histories never name
 */
public record Shown(String lot, Ask ask, int line, State state, String slot) {
    public static final int HIGHEST_LINE = 2;

    public enum State {
        STANDS,
        UNCONFIRMED,
        WAITING,
        ENDED
    }

    public static int line(String text) {
        return text.matches("[1-" + HIGHEST_LINE + "]") ? Integer.parseInt(text) : 0;
    }

    /** As in "north 30". */
    public String words() {
        return lot + " " + ask;
    }

    @Override
    public String toString() {
        return words()
                + (line == 0 ? "" : " #" + line)
                + (state == State.STANDS ? "" : " " + state.name().toLowerCase(Locale.ROOT));
    }
}
