package gavel.core.room;

import java.util.Comparator;

/** Who sent an entry. A forger can name any account, but cannot share its connection. */
public record Source(long connection, int account) implements Comparable<Source> {
    /** A sender chooses the account, and so the hash code. Among equal ones a map can still search by this. */
    private static final Comparator<Source> ORDER =
            Comparator.comparingLong(Source::connection).thenComparingInt(Source::account);

    @Override
    public int compareTo(Source other) {
        return ORDER.compare(this, other);
    }
}
