package gavel.protocol.log;

import gavel.protocol.Cluster;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Snapshot;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * A stretch of the log that proves a ledger's state to someone with only the cluster file.
 *
 * @param base where it starts, unless that is the empty ledger
 * @param pages the base's snapshot
 */
public record History(Optional<CertifiedCheckpoint> base, List<byte[]> pages, List<Block> blocks) {
    /**
     * Verifies all of it, and returns the ledger after its last block. If that block settled an auction,
     * {@link Ledger#lastSettled} has the cuts, funds and result. It throws IllegalArgumentException naming any fault.
     */
    public Ledger replay(Cluster cluster) {
        return replay(cluster, (_, _) -> {});
    }

    /** The same, and shows {@code visitor} each block with the ledger that follows it. */
    public Ledger replay(Cluster cluster, BiConsumer<Block, Ledger> visitor) {
        Chain chain = new Chain(cluster);
        base.ifPresent(certified -> {
            Checkpoint checkpoint = certified.checkpoint();
            require(certified.verify(cluster), "the checkpoint's certificate does not verify");
            require(pages.size() == checkpoint.pages().size(), "the snapshot has the wrong number of pages");
            for (int page = 0; page < pages.size(); page++) {
                require(checkpoint.hasPage(page, pages.get(page)), "page " + page + " of the snapshot was changed");
            }
            chain.restore(checkpoint, Snapshot.of(pages));
        });
        for (Block block : blocks) {
            require(block.verify(cluster), "block " + block.height() + " does not match its certificate");
            chain.apply(block);
            visitor.accept(block, chain.ledger());
        }
        return chain.ledger();
    }

    private static void require(boolean condition, String fault) {
        if (!condition) {
            throw new IllegalArgumentException(fault);
        }
    }
}
