package gavel.rehearsal.load;

import gavel.core.host.Peer;
import gavel.node.net.HttpDialer;
import gavel.protocol.Cluster;
import gavel.protocol.api.Urls;
import gavel.rehearsal.workload.Fault;
import gavel.wire.Digest;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/**
 * One load host's part of the faults that clients with no account do. They go only to the rehearsal's own validators,
 * whose keys are pinned. They speak HTTP/2, which costs a validator most. A connection that is closed is dialled again at once.
 */
public final class Strangers implements AutoCloseable {
    private static final int READS_DEEP = 100;
    private static final int HANDSHAKES = 64;
    private static final Duration DRIP_EVERY = Duration.ofSeconds(3);
    private static final Duration AFTER_REFUSAL = Duration.ofMillis(50);

    private record Target(Fault.Action action, Peer peer) {}

    private final Cluster cluster;
    private final Digest auction;
    private final Digest earlier;
    private final int host;
    private final int hosts;
    private final HttpDialer dialer;
    private final Map<Target, Throng> throngs = new HashMap<>();
    private final LongAdder opened = new LongAdder();
    private final LongAdder failed = new LongAdder();
    private final LongAdder displaced = new LongAdder();
    private final LongAdder readsServed = new LongAdder();
    private final LongAdder readsRefused = new LongAdder();

    /**
     * Takes part {@code host} of {@code hosts}, counted from 0.
     *
     * @param earlier the auction whose shares are read
     */
    public Strangers(Cluster cluster, Digest auction, Digest earlier, int host, int hosts) {
        this.cluster = cluster;
        this.auction = auction;
        this.earlier = earlier;
        this.host = host;
        this.hosts = hosts;
        this.dialer = new HttpDialer(
                cluster.roster(), Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 8));
    }

    /** Does the strangers' faults at their times, and returns after the last. */
    public void follow(List<Fault> faults, DayClock clock) throws InterruptedException {
        for (Fault fault : faults) {
            if (fault.action().isByStrangers()) {
                clock.sleepUntilMs(fault.atMs());
                long part = Math.ceilDiv(fault.number() - host, hosts);
                for (int validator : fault.validators()) {
                    for (int shard = 0; shard < cluster.shards(); shard++) {
                        throngs.computeIfAbsent(new Target(fault.action(), new Peer(validator, shard)), Throng::new)
                                .resize(part);
                    }
                }
            }
        }
    }

    public String summary() {
        return "Strangers opened %,d connections, failed to open %,d and lost %,d. Of their reads of shares, %,d were served and %,d not."
                .formatted(opened.sum(), failed.sum(), displaced.sum(), readsServed.sum(), readsRefused.sum());
    }

    @Override
    public void close() {
        dialer.close();
    }

    /** The connections of one kind to one process. They belong to one loop. */
    private final class Throng {
        private final Target target;
        private final Context loop = dialer.nextLoop();
        private final Set<HttpClientConnection> open = new HashSet<>();
        private long wanted;
        private int dialling;

        Throng(Target target) {
            this.target = target;
        }

        void resize(long connections) {
            loop.runOnContext(_ -> {
                wanted = connections;
                for (HttpClientConnection spare : open.stream().skip(wanted).toList()) {
                    open.remove(spare);
                    spare.close();
                }
                fill();
            });
        }

        private void fill() {
            while (dialling < HANDSHAKES && open.size() + dialling < wanted) {
                dialling++;
                dialer.dial(target.peer())
                        .onSuccess(connection -> {
                            dialling--;
                            adopt(connection);
                            fill();
                        })
                        .onFailure(_ -> later(AFTER_REFUSAL, () -> {
                            failed.increment();
                            dialling--;
                            fill();
                        }));
            }
        }

        private void adopt(HttpClientConnection connection) {
            if (open.size() >= wanted) {
                connection.close();
                return;
            }
            opened.increment();
            open.add(connection);
            connection.closeHandler(_ -> {
                if (open.remove(connection)) {
                    displaced.increment();
                    fill();
                }
            });
            if (target.action() == Fault.Action.REDIAL) {
                connection.close();
            } else if (target.action() == Fault.Action.DRIP) {
                request(connection, HttpMethod.POST, Urls.entries(auction))
                        .onSuccess(request -> drip(connection, request.setChunked(true)));
            } else if (target.action() == Fault.Action.READ_SHARES) {
                for (int i = 0; i < READS_DEEP; i++) {
                    read(connection);
                }
            }
        }

        private void drip(HttpClientConnection connection, HttpClientRequest request) {
            if (open.contains(connection)) {
                request.write(Buffer.buffer(new byte[1]));
                later(DRIP_EVERY, () -> drip(connection, request));
            }
        }

        /** It asks for JSON, which costs a validator most. */
        private void read(HttpClientConnection connection) {
            if (open.contains(connection)) {
                request(connection, HttpMethod.GET, Urls.shares(earlier, 0))
                        .compose(HttpClientRequest::send)
                        .compose(reply -> reply.exceptionHandler(_ -> {}).end().map(reply.statusCode()))
                        .onSuccess(status -> {
                            (status == 200 ? readsServed : readsRefused).increment();
                            read(connection);
                        });
            }
        }

        private static Future<HttpClientRequest> request(
                HttpClientConnection connection, HttpMethod method, String url) {
            return connection
                    .request(new RequestOptions().setMethod(method).setURI(url))
                    .map(request -> request.exceptionHandler(_ -> {}));
        }

        private void later(Duration delay, Runnable action) {
            loop.owner().setTimer(delay.toMillis(), _ -> action.run());
        }
    }
}
