package gavel.oracle.history;

import java.util.Locale;

/**
 * A bid as an answer shows it, or as the tally has it.
 *
 * @param line 0 if it is no number
 * @param deposit 0 for the standard one
 */
public record Shown(String lot, Ask ask, int line, int deposit, State state, String slot) {
    public enum State {
        STANDS,
        UNCONFIRMED,
        WAITING,
        ENDED
    }

    public static int line(String text) {
        return text.matches("[1-9]") ? Integer.parseInt(text) : 0;
    }

    /** As in "north 30". */
    public String words() {
        return lot + " " + ask;
    }

    /** As in "north 30 #2 +45". */
    public String terms() {
        return words() + (line == 0 ? "" : " #" + line) + (deposit == 0 ? "" : " +" + deposit);
    }

    @Override
    public String toString() {
        return terms() + (state == State.STANDS ? "" : " " + state.name().toLowerCase(Locale.ROOT));
    }
}
