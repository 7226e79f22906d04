package gavel.core.opening;

import gavel.core.Store;
import gavel.core.Table;
import gavel.protocol.opening.Combination;
import gavel.protocol.opening.OpenedChunk;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;

/** What an opening stores. */
public final class Tables {
    /** Says that the whole cut was opened here. */
    public record Finished(long closeNs) {}

    /** By auction and chunk. Each was verified before it was stored. */
    static final Table<Combination> COMBINATIONS = new Table<>("opening.combination", Combination.class);

    /** By auction. */
    static final Table<Finished> FINISHED = new Table<>("opening.finished", Finished.class);

    private Tables() {}

    /** The proof of every chunk, or of none if the auction was not opened in full here. */
    static List<OpenedChunk> evidence(Store store, Digest auction) {
        List<OpenedChunk> chunks = new ArrayList<>();
        if (FINISHED.get(store, auction).isPresent()) {
            COMBINATIONS.scan(store, combination -> chunks.add(new OpenedChunk(combination)), auction);
        }
        return chunks;
    }
}
