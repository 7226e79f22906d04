package gavel.node.watch;

import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.ShardTree;
import gavel.core.message.Message;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Whether this process reaches its own validator's processes in the first shard and in the shard above, to which its
 * shard's cut and tally must go. Heartbeats stay within a shard, and an idle log is silent. For the core's thread.
 */
final class Uplinks {
    private static final long PING_NS = Duration.ofSeconds(2).toNanos();
    private static final long SILENT_NS = Duration.ofSeconds(10).toNanos();

    private final Self self;

    /** By shard. Until the first echo is overdue, the start counts as one. */
    private final Map<Integer, Long> echoedNs = new TreeMap<>();

    private long pingAtNs;

    Uplinks(Self self) {
        this.self = self;
        this.pingAtNs = self.host().monotonicNs();
        ShardTree.parent(self).stream()
                .flatMap(parent -> Stream.of(0, parent.shard()))
                .forEach(shard -> echoedNs.put(shard, pingAtNs));
    }

    void tick() {
        long nowNs = self.host().monotonicNs();
        if (nowNs - pingAtNs >= 0) {
            pingAtNs = nowNs + PING_NS;
            echoedNs.keySet().forEach(shard -> self.send(new Peer(self.validator(), shard), new Message.Ping(nowNs)));
        }
    }

    void onEcho(Peer from) {
        if (from.validator() == self.validator()) {
            echoedNs.replace(from.shard(), self.host().monotonicNs());
        }
    }

    List<Integer> unreachedShards() {
        long nowNs = self.host().monotonicNs();
        return echoedNs.entrySet().stream()
                .filter(echo -> nowNs - echo.getValue() > SILENT_NS)
                .map(Map.Entry::getKey)
                .toList();
    }
}
