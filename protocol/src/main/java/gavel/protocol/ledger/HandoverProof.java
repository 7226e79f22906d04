package gavel.protocol.ledger;

import gavel.protocol.Cluster;
import gavel.protocol.log.Block;
import java.util.Optional;

/**
 * The block that ended a cluster's log. A cluster's id leaves out its addresses, but this block has the whole of the next
 * cluster's file, so no liar can send a client to other hosts.
 */
public record HandoverProof(Block block) {
    /** Throws IllegalArgumentException unless a quorum of {@code from} signed that a handover took effect. */
    public Cluster successor(Cluster from) {
        return block.commit()
                .header()
                .decision()
                .filter(decision -> decision.outcome() instanceof Outcome.Applied && block.verify(from))
                .flatMap(_ -> block.body().order())
                .flatMap(order -> named(order.instruction()))
                .orElseThrow(() ->
                        new IllegalArgumentException("no quorum of cluster " + from.id() + " signed this handover"));
    }

    /** The cluster that clients would follow if this took effect. */
    public static Optional<Cluster> named(Instruction instruction) {
        return switch (instruction) {
            case Instruction.HandOver it -> Optional.of(new Cluster(it.roster(), it.key()));
            case Instruction.HandOverV1 it ->
                Optional.of(new Cluster(it.roster().roster(), it.key()));
            default -> Optional.empty();
        };
    }
}
