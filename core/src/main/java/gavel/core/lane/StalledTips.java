package gavel.core.lane;

import gavel.core.Host;
import gavel.core.Self;
import gavel.core.message.LaneMessage;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StampedBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Finds each lane that has stopped on a certified batch with entries. Its owner may have died just after giving out the
 * next certificate as receipts. The batch is then not firm here until the cut, but its deposits must show as held. Its
 * withdrawals free nothing until a quorum says that it holds the certificate, since the cut could leave them out.
 */
final class StalledTips {
    private record Doubtful(CheckedBatch tip, BitSet holders) {}

    private final Self self;
    private final Replica replica;
    private final Consumer<CheckedBatch> onChecked;
    private final Consumer<CheckedBatch> onCertain;
    private final Map<LaneId, Doubtful> doubtful = new TreeMap<>();
    private final Map<LaneId, Integer> heightsBefore = new TreeMap<>();
    private final Map<LaneId, Integer> heightsChecked = new TreeMap<>();

    StalledTips(Self self, Replica replica, Consumer<CheckedBatch> onChecked, Consumer<CheckedBatch> onCertain) {
        this.self = self;
        this.replica = replica;
        this.onChecked = onChecked;
        this.onCertain = onCertain;
    }

    /** Checks, once, each tip that has not moved since the last call. Call it rarely, so that no live lane pays twice. */
    void sweep() {
        List<StampedBatch> stalled = new ArrayList<>();
        for (Lane lane : replica.lanes()) {
            int height = lane.height();
            boolean still = Integer.valueOf(height).equals(heightsBefore.put(lane.id(), height));
            if (still && heightsChecked.getOrDefault(lane.id(), 0) < height) {
                lane.tip().filter(tip -> tip.entries().count() > 0).ifPresent(tip -> {
                    heightsChecked.put(lane.id(), height);
                    stalled.add(tip);
                });
            }
        }
        if (!stalled.isEmpty()) {
            self.host()
                    .work(
                            Host.Priority.BACKGROUND,
                            () -> CheckedBatch.check(stalled),
                            all -> all.forEach(this::checked));
        }
    }

    /** Only before the close: a certificate that a peer came by after its report may not reach the cut. */
    void onHave(int sender, LaneMessage.Have have) {
        for (LaneMessage.Height height : have.heights()) {
            Doubtful last = doubtful.get(height.lane());
            if (last != null && height.number() >= last.tip().batch().header().number()) {
                last.holders().set(sender);
                if (last.holders().cardinality() >= self.cluster().quorum()) {
                    doubtful.remove(height.lane());
                    onCertain.accept(last.tip());
                }
            }
        }
    }

    private void checked(CheckedBatch tip) {
        BitSet holders = new BitSet();
        holders.set(self.validator());
        doubtful.put(tip.batch().header().lane(), new Doubtful(tip, holders));
        onChecked.accept(tip);
    }
}
