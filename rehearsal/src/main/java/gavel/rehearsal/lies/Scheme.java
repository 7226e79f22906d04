package gavel.rehearsal.lies;

import java.util.Locale;

/** A way for a {@link Cabal} to be dishonest together. */
public enum Scheme {
    /** All vouch for every signature in every lane, their smuggled forgeries included. */
    FALSE_WORD,
    /** All sign the same wrong amounts for every chunk. */
    FALSE_AMOUNTS,
    /** One withholds its confirmation, and the others confirm in its place, unasked. */
    RELAY,
    /** All claim a backlog and do no work. In turn, each logs its blind and feigns to open every chunk. */
    TAKE_TURNS;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
