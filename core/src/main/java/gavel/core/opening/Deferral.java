package gavel.core.opening;

import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.core.host.Timer;
import gavel.core.lane.ShardLimits;
import gavel.protocol.lane.LaneId;
import gavel.protocol.opening.Heads;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Holds chunks back while later bids may still link to their heads, since a share of such a bid would be wasted. On the
 * standard day that saves six shares in seven: see journal/key-links.md. It bears only on time.
 */
final class Deferral {

    private final Self self;
    private final long closeNs;
    private int addedSinceCount;
    private final NavigableSet<ChunkState> waiting =
            new TreeSet<>(Comparator.<ChunkState>comparingLong(state -> state.source.stampNs())
                    .thenComparing(state -> state.id));

    Deferral(Self self, long closeNs) {
        this.self = self;
        this.closeNs = closeNs;
    }

    /** Takes the chunk and returns true, if waiting is likely to pay. */
    boolean holdBack(ChunkState state, Heads heads) {
        boolean holds = state.expectsLinks(heads) && waiting.add(state);
        addedSinceCount += holds ? state.headCount(heads) : 0;
        return holds;
    }

    void remove(ChunkState state) {
        waiting.remove(state);
    }

    Stream<ChunkState> stream() {
        return waiting.stream();
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /**
     * The chunks that have waited long enough, the oldest first. The wait counts only as far as the bids have been seen.
     * After the close it ends once nearly all have.
     */
    List<ChunkState> takeDue(boolean closed, HeadFinder finder) {
        long seenNs = finder.seenUntilNs();
        boolean all =
                finder.isFinal() || (closed && seenNs > closeNs - Timer.LINK_WAIT.ns() / 2 && !finder.isFarBehind());
        List<ChunkState> due = new ArrayList<>();
        while (!waiting.isEmpty() && (all || isDue(waiting.first().source.stampNs(), seenNs))) {
            due.add(waiting.removeFirst());
        }
        return due;
    }

    /** The oldest chunks, for as long as too many heads are waiting: in all, or for one owner, whose lanes they would stop. */
    List<ChunkState> takeExcess(Heads heads) {
        int mostOfAnOwner = ShardLimits.openableInTimePerOwner(self) / 2;
        if (addedSinceCount <= Math.min(self.host().threshold(Threshold.DEFERRED_HEADS) / 32, mostOfAnOwner / 2)) {
            return List.of();
        }
        addedSinceCount = 0;
        List<ChunkState> due = new ArrayList<>();
        Map<Integer, Integer> byOwner = new HashMap<>();
        int inAll = 0;
        for (ChunkState state : waiting.reversed()) {
            int count = state.headCount(heads);
            inAll += count;
            int ofOwner = byOwner.merge(state.id.lane().map(LaneId::owner).orElse(0), count, Integer::sum);
            if (inAll > self.host().threshold(Threshold.DEFERRED_HEADS) || ofOwner > mostOfAnOwner) {
                due.add(state);
            }
        }
        due.forEach(waiting::remove);
        return due.reversed();
    }

    /**
     * A chunk waits for most of the time that is left until the rush fills the cores. From then on it waits for only a part.
     * A longer wait would save shares, but would leave more of them for the close.
     */
    private boolean isDue(long stampNs, long seenNs) {
        long earlyNs = (closeNs - Timer.FULL_CORES.ns() - stampNs) / 10 * 8;
        long lateNs = (closeNs - Timer.LAST_BIDS.ns() - stampNs) / 10 * 3;
        return seenNs - stampNs >= Math.max(earlyNs, lateNs);
    }
}
