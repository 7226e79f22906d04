package gavel.core.repair;

import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.lane.Held;
import gavel.core.lane.Lane;
import gavel.core.lane.Replica;
import gavel.core.message.LaneMessage;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StampedBatch;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds each lane that has stopped on certified batches with no record. Its owner may have died just after their
 * receipts went out. They are then not firm until the cut, but their deposits must show as held. Their withdrawals free
 * nothing until a quorum says that it holds their certificate, since the cut could leave them out.
 */
public final class StalledBatches {
    private record Doubtful(int height, List<CheckedBatch> batches, BitSet holders) {}

    private final Self self;
    private final Replica replica;
    private final Consumer<CheckedBatch> onChecked;
    private final Consumer<CheckedBatch> onCertain;
    private final Map<LaneId, Doubtful> doubtful = new TreeMap<>();
    private final Map<LaneId, Integer> firmBefore = new TreeMap<>();
    private final Map<LaneId, Integer> heightsChecked = new TreeMap<>();

    public StalledBatches(
            Self self, Replica replica, Consumer<CheckedBatch> onChecked, Consumer<CheckedBatch> onCertain) {
        this.self = self;
        this.replica = replica;
        this.onChecked = onChecked;
        this.onCertain = onCertain;
    }

    /** Checks, once, what has not become firm since the last call. Call it rarely, so that no live lane pays twice. */
    public void sweep() {
        for (Lane lane : replica.lanes()) {
            int firm = lane.firmHeight();
            int height = Math.min(lane.height(), lane.held());
            int checked = Math.max(firm, heightsChecked.getOrDefault(lane.id(), 0));
            if (Integer.valueOf(firm).equals(firmBefore.put(lane.id(), firm)) && checked < height) {
                heightsChecked.put(lane.id(), height);
                check(lane, checked, height);
            }
        }
    }

    /** Whether the lane has stopped on this batch, or on a later one, and has yet to record it. */
    public boolean has(Held batch) {
        return batch.number() > replica.lane(batch.lane()).firmHeight()
                && batch.number() <= heightsChecked.getOrDefault(batch.lane(), 0);
    }

    /** Only before the close: a certificate that a peer came by after its report may not reach the cut. */
    public void onHave(int sender, LaneMessage.Have have) {
        for (LaneMessage.Height height : have.heights()) {
            Doubtful last = doubtful.get(height.lane());
            if (last != null && height.number() >= last.height()) {
                last.holders().set(sender);
                if (last.holders().cardinality() >= self.cluster().quorum()) {
                    doubtful.remove(height.lane());
                    last.batches().forEach(onCertain);
                }
            }
        }
    }

    private void check(Lane lane, int above, int height) {
        List<StampedBatch> stalled = IntStream.rangeClosed(above + 1, height)
                .mapToObj(number -> lane.certified(number).orElseThrow())
                .filter(batch -> batch.header().count() > 0)
                .map(batch -> new StampedBatch(batch.header(), Long.MAX_VALUE, batch.body()))
                .toList();
        if (!stalled.isEmpty()) {
            self.host().work(Host.Priority.BACKGROUND, () -> CheckedBatch.check(stalled), batches -> {
                BitSet holders = new BitSet();
                holders.set(self.validator());
                Doubtful fresh = new Doubtful(height, batches, holders);
                doubtful.merge(
                        lane.id(),
                        fresh,
                        (earlier, _) -> new Doubtful(
                                Math.max(height, earlier.height()),
                                Stream.concat(earlier.batches().stream(), batches.stream())
                                        .toList(),
                                holders));
                batches.forEach(onChecked);
            });
        }
    }
}
