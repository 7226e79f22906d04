package gavel.core.lane;

import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchBody;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StoredBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Stores the headers of each lane's older certified batches a second time, in runs, so that a start need not read their
 * entries. The store keeps a prefix of its writes, so whatever a run names is there.
 */
final class HeaderIndex {
    private final Self self;
    private final LaneStore disk;

    /** Each lane's last batch that is in a run. */
    private final Map<LaneId, Integer> covered = new HashMap<>();

    HeaderIndex(Self self, LaneStore disk) {
        this.self = self;
        this.disk = disk;
    }

    /** Visits the batches in an owner's runs, which have their entries on disk, and then all its others. */
    void load(int owner, Consumer<Held> indexed, Consumer<StoredBatch> others) {
        disk.scanHeaders(
                owner,
                run -> run.forEach(head -> {
                    BatchHeader header = head.header();
                    BatchId id = new BatchId(header.lane(), header.number(), head.digest());
                    covered.put(id.lane(), id.number());
                    indexed.accept(
                            new Held(id, header, BatchBody.onDisk(header, disk.entriesOf(id)), head.withdrawals()));
                }));
        disk.scanBatchesAbove(owner, covered, others);
    }

    /**
     * Clients may still wait for a lane's last batches, so a start reads those whole and no run has them.
     *
     * @param lane its tip must have been saved
     */
    void extend(Lane lane) {
        int length = self.host().threshold(Threshold.HEADERS_IN_A_RUN);
        int last = Math.min(lane.held(), lane.height() - self.host().threshold(Threshold.BATCHES_IN_FLIGHT) - 1);
        for (int first = covered.getOrDefault(lane.id(), 0) + 1; first + length - 1 <= last; first += length) {
            List<LaneStore.Head> run = IntStream.range(first, first + length)
                    .mapToObj(number -> lane.certified(number).orElseThrow())
                    .map(batch -> new LaneStore.Head(batch.header(), batch.id().digest(), batch.withdrawals()))
                    .toList();
            // A batch of 1.2.0 has another kind of digest, and carries certificates that a start must read.
            if (!Batch.id(run.getFirst().header())
                    .digest()
                    .equals(run.getFirst().digest())) {
                return;
            }
            disk.putHeaders(run);
            covered.put(lane.id(), first + length - 1);
        }
    }
}
