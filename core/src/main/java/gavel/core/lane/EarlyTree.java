package gavel.core.lane;

import gavel.core.host.Host;
import gavel.core.host.Threshold;
import gavel.protocol.bid.Entries;
import gavel.wire.MerkleTree;
import org.jspecify.annotations.Nullable;

/** An arriving batch's tree. A worker hashes a large one while it waits for the tick, and the tick never waits for the worker. */
final class EarlyTree {
    private final Entries entries;
    private volatile @Nullable MerkleTree tree;
    private boolean isWithAWorker;

    EarlyTree(Host host, Entries entries) {
        this.entries = entries;
        this.isWithAWorker = entries.count() >= host.threshold(Threshold.WORTH_HASHING_AHEAD);
        if (isWithAWorker) {
            host.work(Host.Priority.URGENT, this::get, _ -> isWithAWorker = false);
        }
    }

    boolean isWithAWorker() {
        return isWithAWorker;
    }

    MerkleTree get() {
        MerkleTree known = tree;
        if (known == null) {
            known = entries.tree();
            tree = known;
        }
        return known;
    }
}
