package gavel.core.host;

import gavel.core.message.Message;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells a reply that is on its way over a slow link from one that is not coming. A peer's bulk link keeps its order, so
 * once an echo has come through it, so has every reply that was sent before. Only links within the shard are watched.
 * It is a hint for speed: no safety rule may rest on it.
 */
public final class Congestion {

    /** A link that has carried an echo in this boot. Any other is more likely to be down than full. */
    private static final class Link {
        boolean awaited;

        /** While it is awaited, all that was sent before the first of these has come, and the second is waited for. */
        long pingedNs;

        long measuredNs;
        long echoedNs;
        long tookNs;

        long latelyNs(long nowNs) {
            return nowNs - echoedNs < 2 * tookNs ? tookNs : 0;
        }

        long delayNs(long nowNs) {
            return Math.max(latelyNs(nowNs), awaited ? nowNs - pingedNs : 0);
        }
    }

    private final Self self;
    private final Map<Integer, Link> links = new TreeMap<>();

    public Congestion(Self self) {
        this.self = self;
    }

    /** Pings new peers, and those whose echoes may have been lost. Called a few times a second. */
    public void tick() {
        for (Peer peer : self.others()) {
            Link link = links.get(peer.validator());
            if (link != null && !self.liveness().heardWithin(peer.validator(), Timer.CONGESTED_SILENCE.ns())) {
                link.awaited = false;
            } else if (link == null ? self.liveness().alive(peer.validator()) : link.awaited) {
                self.send(peer, new Message.Ping(self.host().monotonicNs()));
            }
        }
    }

    public void onEcho(int sender, Message.Echo echo) {
        Link link = links.computeIfAbsent(sender, _ -> new Link());
        long nowNs = self.host().monotonicNs();
        if (link.awaited && echo.sentNs() - link.pingedNs >= 0) {
            long tookNs = Math.clamp(nowNs - echo.sentNs(), 0, nowNs - link.pingedNs);
            if (tookNs >= link.latelyNs(nowNs)) {
                link.echoedNs = nowNs;
                link.tookNs = tookNs;
            }
            link.pingedNs = nowNs - tookNs;
            link.awaited = link.pingedNs - link.measuredNs < 0;
        }
    }

    /** A reply from this peer is slow to come. */
    public void measure(Peer peer) {
        Link link = links.get(peer.validator());
        if (peer.shard() == self.shard() && link != null) {
            link.measuredNs = self.host().monotonicNs();
            if (!link.awaited) {
                link.awaited = true;
                link.pingedNs = link.measuredNs;
                self.send(peer, new Message.Ping(link.pingedNs));
            }
        }
    }

    /** Whether what the peer sent before it was last measured has yet to arrive. A liar can keep this true of itself. */
    public boolean isBehind(Peer peer) {
        Link link = links.get(peer.validator());
        return peer.shard() == self.shard() && link != null && link.awaited;
    }

    /** How far behind 2q - n links are, or lately were. One of those is an honest peer's, so liars cannot raise it. */
    public long delayNs() {
        return links.values().stream()
                .map(link -> link.delayNs(self.host().monotonicNs()))
                .sorted(Comparator.reverseOrder())
                .skip(self.cluster().overlap() - 1)
                .findFirst()
                .orElse(0L);
    }
}
