package gavel.core.intake;

import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.LaneMessage;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Keeps the queues of a shard abreast in an overload, so that together they act as one. Each lane whose queue is long
 * tells the others how long its head has waited. The shard's <i>front</i> is the oldest head, leaving out as many as a quorum
 * can do without, so liars and slow machines cannot hold it back. A lane that is ahead of the front waits, which leaves the
 * shard's capacity to older entries. One that is behind passes its oldest entries to another.
 */
public final class Abreast {
    /** Both times are by this process's clock. */
    private record Head(long arrivedNs, boolean halted, long heardNs) {}

    private final Self self;
    private final Digest auction;

    /** By validator. It is empty on a calm day. */
    private final Map<Integer, Head> heads = new TreeMap<>();

    /** Empty while it is the present. */
    private OptionalLong frontNs = OptionalLong.empty();

    private boolean toldOfTrouble;

    public Abreast(Self self, Digest auction) {
        this.self = self;
        this.auction = auction;
    }

    public void onQueued(int sender, LaneMessage.Queued queued) {
        long nowNs = self.host().monotonicNs();
        long waitedNs = Math.clamp(queued.waitedNs(), 0, Timer.LONGEST_BACKLOG.ns());
        if (isTrouble(waitedNs, queued.halted())) {
            heads.put(sender, new Head(nowNs - waitedNs, queued.halted(), nowNs));
        } else {
            heads.remove(sender);
        }
        findFront();
    }

    /** Tells the peers of a long wait or a halt, and once of its end. Call it in every tick. */
    void tell(long waitedNs, boolean halted) {
        if (isTrouble(waitedNs, halted) || toldOfTrouble) {
            self.broadcast(new LaneMessage.Queued(auction, waitedNs, halted));
        }
        toldOfTrouble = isTrouble(waitedNs, halted);
        if (!heads.isEmpty()) {
            findFront();
        }
    }

    /** The latest arrival that this lane may take now. */
    long latestNs() {
        return frontNs() + Timer.QUEUE_LEAD.ns();
    }

    /** What arrived by then has been left behind. */
    long earliestNs() {
        return frontNs() - 2 * Timer.QUEUE_LEAD.ns();
    }

    /** A validator whose lane moves and is not behind, drawn at random. */
    OptionalInt helper() {
        List<Integer> able = self.liveness().living().stream()
                .filter(other -> other != self.validator() && self.liveness().voting(other))
                .filter(other -> (self.strain().laggards() >> (other - 1) & 1) == 0)
                .filter(other -> {
                    Head head = heads.get(other);
                    return head == null || (!head.halted() && head.arrivedNs() - frontNs() >= 0);
                })
                .toList();
        return able.isEmpty()
                ? OptionalInt.empty()
                : OptionalInt.of(able.get(self.host().random().nextInt(able.size())));
    }

    private long frontNs() {
        return frontNs.orElseGet(self.host()::monotonicNs);
    }

    private void findFront() {
        long nowNs = self.host().monotonicNs();
        heads.values().removeIf(head -> nowNs - head.heardNs() > Timer.SILENCE.ns());
        frontNs = heads.values().stream()
                .mapToLong(head -> head.arrivedNs() - nowNs)
                .sorted()
                .skip(self.cluster().size() - self.cluster().quorum())
                .map(fromNowNs -> nowNs + fromNowNs)
                .findFirst();
    }

    private static boolean isTrouble(long waitedNs, boolean halted) {
        return halted || waitedNs > Timer.QUEUE_LEAD.ns();
    }
}
