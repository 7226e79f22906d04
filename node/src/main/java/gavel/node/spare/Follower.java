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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the log from the validator's own processes, so that a takeover finds every account in memory. */
final class Follower {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final Duration PERIOD = Duration.ofMillis(250);

    private final int validator;
    private final Lookout lookout;
    private final FollowedLog log;
    private volatile long height;
    private volatile long nextCloseNs;
    private volatile boolean stopped;

    Follower(Cluster cluster, int validator, Lookout lookout, Store store) {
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
        // The first shard's process is the busiest, so it is asked last.
        for (int shard = lookout.shards() - 1; !stopped; ) {
            Peer source = new Peer(validator, shard);
            try {
                long theirs = lookout.health(source).map(Health::logHeight).orElse(0L);
                Optional<PinnedHttp> http = lookout.http(source);
                if (theirs > height && http.isPresent()) {
                    read(http.get(), theirs).forEach(this::apply);
                    failing = false;
                    continue;
                }
                shard = theirs == height ? shard : Math.floorMod(shard - 1, lookout.shards());
            } catch (IOException | IllegalArgumentException e) {
                if (!failing && !stopped) {
                    LOG.warn("cannot read block {} of the log from {}: {}", height + 1, source, e.getMessage());
                }
                failing = true;
                shard = Math.floorMod(shard - 1, lookout.shards());
            }
            try {
                Thread.sleep(PERIOD);
            } catch (InterruptedException _) {
                return;
            }
        }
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
