package gavel.core;

import java.util.Locale;

/** Which alternative design runs, for comparison only. None but {@link #NONE} is safe. */
public enum Prototype {
    NONE,
    /** Plain shares are made during bidding and withheld until the close entry. */
    AHEAD,
    /** The key shares themselves are released at the close entry. The standing key stands in for a one-use key. */
    ONE_USE,
    /** Every bid is forwarded to the log's leader, whose chain of batches is the only one. */
    LEADER;

    public static final Prototype CHOSEN =
            valueOf(System.getenv().getOrDefault("GAVEL_PROTOTYPE", "none").toUpperCase(Locale.ROOT));

    public boolean on() {
        return this == CHOSEN;
    }

    public static boolean unblinded() {
        return AHEAD.on() || ONE_USE.on();
    }
}
