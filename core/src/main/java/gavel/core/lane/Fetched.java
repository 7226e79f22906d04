package gavel.core.lane;

import gavel.core.message.LaneMessage;
import gavel.protocol.Cluster;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.StoredBatch;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A batch that a peer has served, and whose entries match its header. */
public record Fetched(StoredBatch batch, BatchId id, MerkleTree tree) {

    /** The leading batches that match their headers, from the one asked for down. */
    public static Optional<List<Fetched>> chained(Cluster cluster, LaneMessage.Batches reply) {
        List<Fetched> sound = new ArrayList<>();
        Digest expected = reply.asked().digest();
        for (StoredBatch batch : reply.batches()) {
            Fetched next = new Fetched(batch, batch.id(), batch.entries().tree());
            if (!next.id().digest().equals(expected)
                    || !batch.matchesHeader(cluster, next.tree().root())) {
                break;
            }
            sound.add(next);
            expected = batch.header().parent();
        }
        return Optional.of(sound).filter(batches -> !batches.isEmpty());
    }
}
