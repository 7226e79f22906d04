package gavel.core.host;

/**
 * Where the core reports its work, for the metrics. It gets only counts, so it can tell nothing of an account, a lot or an
 * amount, and it gives nothing back, so nothing can depend on it. Any thread may call it.
 */
public interface Meter {
    Meter NONE = new Meter() {};

    /** Times one auction's ticks. It has its own clock, since a simulated day is charged for each reading of the host's. */
    interface Stopwatch {
        /** A tick begins. */
        default void start() {}

        /** This step has ended. */
        default void lap(TickStep step) {}
    }

    default Stopwatch stopwatch() {
        return new Stopwatch() {};
    }

    default void mark(Mark mark) {}

    default void repeated(Repeat kind) {}

    /** So many entries are refused as {@code busy}. */
    default void busy(Busy cause, int entries) {}

    /** This process has put so many entries in a batch of its own lane. */
    default void proposed(int entries) {}

    /** A tick has had something to say. */
    default void ticked() {}
}
