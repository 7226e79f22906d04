package gavel.protocol.bid;

import java.nio.ByteBuffer;

/** What an entry overrides. A sender cannot always read what came before, so it says what it means, and the tally does the rest. */
public sealed interface Scope {
    Scope LINE = Fixed.LINE;
    Scope SWEEP = Fixed.SWEEP;

    /** Whether such an entry is a withdrawal by mark, if its auction's marks end bids. That ends the bid with its mark on whatever line, and no other, and it never lapses. */
    static boolean isByMark(Scope scope, boolean isWithdrawal, long mark) {
        return isWithdrawal && mark != Entries.NO_MARK && scope instanceof Conditional;
    }

    enum Fixed implements Scope {
        /** All earlier entries on its line. */
        LINE,
        /** A withdrawal also ends every earlier bid on its lot, and a commit every earlier bid of its account. A plain bid has no date, and is spared. */
        SWEEP
    }

    /**
     * A change of the bid that has its line in its header and this revision. It acts on the line where that bid is, even if a book that its
     * sender had not seen has {@linkplain Following moved} it. Auctions before {@link gavel.protocol.Edition#V7} take none.
     */
    record Tied(long seen) implements Scope {}

    /**
     * Only auctions before {@link gavel.protocol.Edition#V6} take one: a change of the bid that its sender saw at this revision. It lapses if that bid has since been withdrawn or swept, or
     * has lost its line to one with another mark.
     *
     * @param isSuccessor whether it is about a new bid, given after a conditional withdrawal of that one. Then other conditional
     *     entries and its own mark do not count against it
     */
    record Conditional(long seen, boolean isSuccessor) implements Scope {
        /** Into the header of a change that is in no set. */
        public void writeTo(ByteBuffer header) {
            CurrentLayout.putCondition(header, this);
        }
    }
}
