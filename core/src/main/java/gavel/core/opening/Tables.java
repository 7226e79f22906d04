package gavel.core.opening;

import gavel.core.Table;
import gavel.protocol.opening.Combination;

/** What an opening stores. */
public final class Tables {
    /** Says that the whole cut was opened here. */
    public record Finished(long closeNs) {}

    /** By auction and chunk. Each was verified before it was stored. */
    static final Table<Combination> COMBINATIONS = new Table<>("opening.combination", Combination.class);

    /** By auction. */
    static final Table<Finished> FINISHED = new Table<>("opening.finished", Finished.class);

    private Tables() {}
}
