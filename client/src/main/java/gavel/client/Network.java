package gavel.client;

import gavel.client.net.Dialer;
import gavel.client.net.Reputation;
import gavel.protocol.Cluster;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A process's access to one cluster: its threads, the certificates it has verified, and which validators it has found
 * silent. Make one, and any number of {@link Client}s from it. Thread-safe.
 */
public final class Network implements AutoCloseable {
    private static final int HOME_AND_STANDBY = 2;

    private final Cluster cluster;
    private final Dialer dialer;
    private final Certificates certificates;
    private final List<Reputation> reputations;

    /** One event loop, which carries some tens of thousands of bids a second. */
    public Network(Cluster cluster) {
        this(cluster, 1);
    }

    public Network(Cluster cluster, int threads) {
        this.cluster = cluster;
        this.dialer = new Dialer(cluster, threads);
        this.certificates = new Certificates(cluster, Math.max(1, threads / 2));
        this.reputations = IntStream.range(0, cluster.shards())
                .mapToObj(_ -> new Reputation(cluster.size(), cluster.quorum(), System::nanoTime))
                .toList();
    }

    /** Loads the native TLS library, which takes a while. A short-lived program can do it early, on another thread. */
    public static void preload() {
        Dialer.tlsEngine();
    }

    public Cluster cluster() {
        return cluster;
    }

    /** A client for one account. It keeps two connections, and opens more for a burst or when those fail it. */
    public Client client() {
        return client(HOME_AND_STANDBY);
    }

    /** A client that keeps connections to so many validators in each shard. All of them suits one for many accounts. */
    public Client client(int connections) {
        if (connections < 1) {
            throw new IllegalArgumentException("a client needs a connection, not " + connections);
        }
        return new Client(this, dialer.nextLoop(), Math.min(connections, cluster.size()));
    }

    /** Ends every connection. Futures that are still open never complete. */
    @Override
    public void close() {
        dialer.close();
        certificates.close();
    }

    Dialer dialer() {
        return dialer;
    }

    Certificates certificates() {
        return certificates;
    }

    Reputation reputation(int shard) {
        return reputations.get(shard);
    }
}
