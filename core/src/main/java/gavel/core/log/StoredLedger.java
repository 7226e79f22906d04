package gavel.core.log;

import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.log.Block;
import gavel.protocol.log.Chain;
import java.util.List;
import java.util.function.Consumer;

/**
 * This process's ledger and the disk behind it. A restart begins at the <i>base</i>, the checkpoint before the latest
 * settlement, and so replays about one auction's blocks however old the cluster is.
 */
final class StoredLedger {
    private final LogArchive archive;
    private final Consumer<Chain> atCheckpoint;
    private final Chain chain;
    private long base;

    /** The chain is new, or has been applying the archive's own blocks. */
    StoredLedger(Chain chain, LogArchive archive, Consumer<Chain> atCheckpoint) {
        this.archive = archive;
        this.atCheckpoint = atCheckpoint;
        this.chain = chain;
        this.base = archive.base();
        archive.replay(chain, () -> atCheckpoint.accept(chain), this::applied);
        keepListings();
    }

    Chain chain() {
        return chain;
    }

    Ledger ledger() {
        return chain.ledger();
    }

    long height() {
        return chain.height();
    }

    long base() {
        return base;
    }

    /** Applies the next block, which has been verified, and returns its size. */
    int apply(Block block) {
        chain.apply(block);
        int bytes = archive.put(block);
        applied();
        return bytes;
    }

    /** Jumps to a later checkpoint, which has been verified with its pages. */
    void install(CertifiedCheckpoint certified, List<byte[]> pages, Snapshot snapshot) {
        chain.restore(certified.checkpoint(), snapshot);
        keepListings();
        archive.put(certified.checkpoint(), pages);
        archive.put(height(), certified.certificate());
        rebase(height());
    }

    /** A snapshot brings listings without their blocks, and a store of version 1 could lose one apart from its block. */
    private void keepListings() {
        ledger().unsettled().stream()
                .filter(auction -> archive.listing(auction.id()).isEmpty())
                .forEach(auction -> archive.put(auction.id(), auction.listing()));
    }

    private void applied() {
        if (ledger().checkpointHeight() == height()) {
            atCheckpoint.accept(chain);
        }
        ledger().lastSettled()
                .flatMap(auction -> ledger().ended(auction.id()))
                .map(Ended::base)
                .filter(height -> height > base && archive.computed(height).isPresent())
                .ifPresent(this::rebase);
    }

    private void rebase(long height) {
        base = height;
        archive.setBase(height);
    }
}
