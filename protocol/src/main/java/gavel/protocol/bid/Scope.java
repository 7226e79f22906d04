package gavel.protocol.bid;

/** What an entry overrides. A sender cannot always read what came before, so it says what it means, and the tally does the rest. */
public sealed interface Scope {
    Scope LINE = Fixed.LINE;
    Scope SWEEP = Fixed.SWEEP;

    enum Fixed implements Scope {
        /** All earlier entries on its line. */
        LINE,
        /** A withdrawal also ends every earlier bid on its lot, and a commit every earlier bid of its account. A plain bid has no date, and is spared. */
        SWEEP
    }

    /**
     * A change of the bid that its sender saw at this revision. It lapses if that bid has since been withdrawn or swept, or
     * has lost its line to one with another mark.
     *
     * @param isSuccessor whether it is about a new bid, given after a conditional withdrawal of that one. Then other conditional
     *     entries and its own mark do not count against it
     */
    record Conditional(long seen, boolean isSuccessor) implements Scope {}
}
