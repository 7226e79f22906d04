package gavel.cli.rehearsal;

import static gavel.cli.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.clock.Times;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.message.Message;
import gavel.node.net.SocketWatcher;
import gavel.node.watch.Health;
import gavel.node.watch.Probe;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.rehearsal.cluster.EmbeddedCluster;
import gavel.rehearsal.lies.ForwardingHost;
import gavel.rehearsal.load.Observer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ClusterUpTest {
    private static final int LAST = 4;

    private final AtomicInteger hosts = new AtomicInteger();
    private volatile long lastIsAheadNs;

    @Test
    void itDoesNotWaitForAProcessThatHasSealedEarly(@TempDir Path dir) throws Exception {
        try (EmbeddedCluster running =
                        new EmbeddedCluster(dir, LAST, 3, this::withClock, SocketWatcher.NONE, (_, _) -> true);
                Observer observer = new Observer(running.folder().cluster())) {
            Cluster cluster = running.folder().cluster();
            Listing listing = new Listing(
                    "day", Times.nowNs() + Duration.ofHours(1).toNanos(), List.of(Listing.Lot.named("north")));
            observer.client()
                    .exchange(running.folder().exchange())
                    .list(listing, List.of(Money.ZERO))
                    .join();
            lastIsAheadNs = Duration.ofHours(2).toNanos();
            eventually(() -> assertThat(Probe.health(cluster, new Peer(LAST, 0)).flatMap(Health::sealedEarly))
                    .contains("day"));

            Readiness readiness = new Readiness(cluster, observer::allReady);
            eventually(() -> assertThat(readiness.getAsBoolean()).isTrue());
            assertThat(readiness.down()).extracting(Health::validator).containsExactly(LAST);
        }
    }

    private Host withClock(Host real) {
        return hosts.incrementAndGet() < LAST
                ? real
                : new ForwardingHost(real) {
                    @Override
                    public long wallNs() {
                        return host.wallNs() + lastIsAheadNs;
                    }

                    @Override
                    public void send(List<Peer> to, Message message) {
                        host.send(to, message);
                    }
                };
    }
}
