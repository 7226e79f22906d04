package gavel.node.spare;

import gavel.core.host.Peer;
import gavel.core.host.Store;
import gavel.core.log.FollowedLog;
import gavel.node.watch.Health;
import gavel.node.watch.PinnedHttp;
import gavel.protocol.Cluster;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.protocol.log.Block;
import gavel.protocol.log.Chain;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the log, so that a takeover finds every account in memory. */
final class Follower {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final Duration PERIOD = Duration.ofMillis(250);

    private final Cluster cluster;
    private final int validator;
    private final Lookout lookout;
    private final FollowedLog log;
    private volatile long height;
    private volatile long nextCloseNs;
    private volatile boolean stopped;

    Follower(Cluster cluster, int validator, Lookout lookout, Store store) {
        this.cluster = cluster;
        this.validator = validator;
        this.lookout = lookout;
        this.log = new FollowedLog(cluster, store);
        note();
        Thread.ofPlatform().name("follower").daemon().start(this::follow);
    }

    long height() {
        return height;
    }

    /** Of an unsettled auction, or else the end of time. */
    long nextCloseNs() {
        return nextCloseNs;
    }

    /** Nothing touches the chain or the store after this. */
    synchronized Chain stop() {
        stopped = true;
        return log.chain();
    }

    private void follow() {
        boolean failing = false;
        for (int failures = 0; !stopped; ) {
            List<Health> ahead =
                    sources().stream().filter(it -> it.logHeight() > height).toList();
            if (!ahead.isEmpty()) {
                Health theirs = ahead.get(failures % ahead.size());
                Peer source = new Peer(theirs.validator(), theirs.shard());
                try {
                    List<Block> blocks = read(
                            lookout.http(source).orElseThrow(() -> new IOException("it has fallen silent")),
                            theirs.logHeight());
                    if (!blocks.isEmpty()) {
                        blocks.forEach(this::apply);
                        failing = false;
                        continue;
                    }
                } catch (IOException | IllegalArgumentException e) {
                    if (!failing && !stopped) {
                        LOG.warn("cannot read block {} of the log from {}: {}", height + 1, source, e.getMessage());
                    }
                    failing = true;
                }
                failures++;
            }
            try {
                Thread.sleep(PERIOD);
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    /** The validator's own processes, with the first shard's last, since it is the busiest. Others only if none of those has the log. */
    private List<Health> sources() {
        List<Health> own = IntStream.range(0, lookout.shards())
                .mapToObj(shard -> lookout.health(new Peer(validator, shard)))
                .flatMap(Optional::stream)
                .toList()
                .reversed();
        return own.stream().anyMatch(Health::ready)
                ? own
                : Stream.concat(own.stream(), Vigil.others(cluster, lookout, 0).stream())
                        .toList();
    }

    private List<Block> read(PinnedHttp http, long to) throws IOException {
        return http.getWire(
                        Urls.withEdition(Urls.BLOCKS + "?from=" + (height + 1) + "&to=" + to),
                        lookout.pass(),
                        Replies.Blocks.class)
                .blocks();
    }

    private synchronized void apply(Block block) {
        if (!stopped) {
            log.apply(block);
            note();
        }
    }

    private void note() {
        height = log.chain().height();
        lookout.follow(log.chain().ledger().placements().present().placement());
        nextCloseNs = log.chain().ledger().unsettled().stream()
                .mapToLong(auction -> auction.listing().closeNs())
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
