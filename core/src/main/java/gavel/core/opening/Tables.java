package gavel.core.opening;

import gavel.core.host.Store;
import gavel.core.host.Table;
import gavel.crypto.tdh2.Ciphertext;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Combination;
import gavel.protocol.opening.OpenBlinds;
import gavel.protocol.opening.OpenedChunk;
import gavel.protocol.opening.Testimony;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** What an opening stores. */
public final class Tables {
    /** Says that the whole cut was opened here. */
    public record Finished(long closeNs) {}

    public record Reserves(List<Ciphertext> sealed) {}

    public record SharedCount(int owner, int entries) {}

    /** By auction and owner. */
    static final Table<SharedCount> SHARED = new Table<>("opening.shared", SharedCount.class);

    /** By auction and chunk. Each was verified before it was stored. */
    static final Table<Combination> COMBINATIONS = new Table<>("opening.combination", Combination.class);

    /** By auction, chunk and the digest of the claim. Release 1.0 stored none. */
    static final Table<Testimony> TESTIMONIES = new Table<>("opening.testimony", Testimony.class);

    /** By auction. */
    static final Table<OpenBlinds> BLINDS = new Table<>("opening.blinds", OpenBlinds.class);

    /** By auction. */
    static final Table<Finished> FINISHED = new Table<>("opening.finished", Finished.class);

    /** By auction and run. Only shard 0 has them. */
    private static final Table<Reserves> RESERVES = new Table<>("opening.reserves", Reserves.class);

    private static final int RESERVES_IN_RUN = 256;

    private Tables() {}

    /** Writes and asks for a sync: peers and readers are served from the store, which need not show a write before. */
    static <T> void keep(Store store, Table<T> table, T value, Object... key) {
        table.put(store, value, key);
        store.afterSync(() -> {});
    }

    /** The ledger forgets an auction's sealed reserves when it settles, and readers may still want their shares. */
    static void putReserves(Store store, Digest auction, List<Ciphertext> all) {
        for (int first = 0; first < all.size(); first += RESERVES_IN_RUN) {
            Reserves run = new Reserves(all.subList(first, Math.min(first + RESERVES_IN_RUN, all.size())));
            RESERVES.put(store, run, auction, first / RESERVES_IN_RUN);
        }
    }

    static Optional<Ciphertext> reserve(Store store, Digest auction, int lot) {
        return RESERVES.get(store, auction, lot / RESERVES_IN_RUN)
                .map(run -> run.sealed().get(lot % RESERVES_IN_RUN));
    }

    /** Whether the store has these chunks' openings, and so many sealed reserves. */
    public static boolean hasAll(Store store, Digest auction, List<ChunkId> chunks, int reserves) {
        return FINISHED.get(store, auction).isPresent()
                && chunks.stream()
                        .allMatch(chunk -> evidence(store, auction, chunk).isPresent())
                && IntStream.range(0, Math.ceilDiv(reserves, RESERVES_IN_RUN))
                        .allMatch(run -> RESERVES.get(store, auction, run).isPresent());
    }

    /** From now on the auction counts as not opened here, so that a refill opens it again. */
    public static void forgetFinished(Store store, Digest auction) {
        FINISHED.delete(store, auction);
    }

    /** Nothing unless the auction was opened in full here. */
    static Optional<OpenedChunk> evidence(Store store, Digest auction, ChunkId chunk) {
        return FINISHED.get(store, auction)
                .flatMap(_ -> BLINDS.get(store, auction))
                .flatMap(blinds ->
                        COMBINATIONS.get(store, auction, chunk).map(stored -> OpenedChunk.of(stored, blinds)));
    }
}
