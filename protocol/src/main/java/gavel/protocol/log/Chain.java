package gavel.protocol.log;

import gavel.protocol.Cluster;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Snapshot;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** A ledger with the digest of the last block applied to it. */
public final class Chain {
    private static final Domain GENESIS = new Domain("genesis");

    private final Ledger ledger;
    private Digest tip;

    public Chain(Cluster cluster) {
        this.ledger = new Ledger(cluster);
        this.tip = GENESIS.hash(cluster.id());
    }

    public Ledger ledger() {
        return ledger;
    }

    public long height() {
        return ledger.height();
    }

    public Digest tip() {
        return tip;
    }

    /** The only header under which this body can come next, or none if it repeats or has an unwanted command. */
    public Optional<BlockHeader> next(Body body, Digest bodyDigest) {
        Set<Digest> subjects = new HashSet<>();
        if (!body.commands().stream().allMatch(command -> ledger.wants(command) && subjects.add(command.subject()))) {
            return Optional.empty();
        }
        Optional<BlockHeader.Decision> decision =
                body.order().map(order -> new BlockHeader.Decision(order.subject(), ledger.judge(order)));
        return Optional.of(new BlockHeader(height() + 1, tip, bodyDigest, decision));
    }

    /** Applies a verified block. It throws, and changes nothing, if the block does not follow from this state. */
    public void apply(Block block) {
        BlockHeader header = block.commit().header();
        if (!next(block.body(), header.commands()).equals(Optional.of(header))) {
            throw new IllegalArgumentException("block " + block.height() + " does not follow block " + height());
        }
        ledger.apply(block.body().commands());
        tip = header.digest();
    }

    /** Jumps to a later, verified checkpoint. */
    public void restore(Checkpoint checkpoint, Snapshot snapshot) {
        ledger.restore(snapshot);
        tip = checkpoint.block();
    }
}
