package gavel.client.trader;

import gavel.client.Moment;
import gavel.wire.Added;
import java.util.Optional;

/**
 * How an instruction came about. Every entry that this folder seals for it has the same {@code given}. It is public only for its
 * encoding.
 *
 * @param unread present while the entry lacks the instruction's date, which {@link Dating} gives it
 */
public record Origin(Moment given, Optional<Unread> unread) {
    /** Of another folder's instruction. */
    static final Origin ELSEWHERE = new Origin(Moment.UNKNOWN, Optional.empty());

    /** What an instruction is meant to override, of the earlier words on its line that its sender has not seen. */
    public enum Reach {
        /** A new bid overrides only withdrawals of other bids. */
        NOTHING,
        /** A change overrides its own bid's amounts, but neither a withdrawal nor a new bid. */
        ITS_BID,
        /** A withdrawal that names a line overrides all. */
        ITS_LINE,
        /** One that names only a lot also sweeps its other lines. */
        ITS_LOT,
        /** As {@link #ITS_BID}, on whichever line it is by then. A bid with no reference was named as its lot's only one. */
        ITS_REFERENCE
    }

    /**
     * What is kept of an instruction that was given without a read.
     *
     * @param dateNs the validators' time when it was given, by the machine's stopwatch. It is 0 if the machine could not tell
     * @param slewNs the machine's {@link gavel.client.Slew} by then
     * @param twins for a new bid whose line the library chose, how many rows of its request had its words. Otherwise 0
     */
    public record Unread(long dateNs, @Added Optional<Long> slewNs, Reach reach, int twins) {
        /** Takes the place of a time that a later reading did not bear out. */
        static final long REFUTED = -1;

        boolean hasEstimate() {
            return dateNs > 0;
        }
    }

    /** Of a word that a read has been seen for, and has not dated. */
    Origin undated(long dateNs, Reach reach) {
        return new Origin(given, Optional.of(new Unread(dateNs, unread.flatMap(Unread::slewNs), reach, 0)));
    }

    Origin dated() {
        return new Origin(given, Optional.empty());
    }
}
