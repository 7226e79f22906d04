package gavel.client;

import gavel.client.bidding.Certificates;
import gavel.client.bidding.Flaws;
import gavel.client.net.Dialer;
import gavel.protocol.Cluster;

/**
 * A process's access to one cluster: its threads and the certificates it has verified. Make one, and any number of
 * {@link Client}s from it. Each client judges the validators by itself. Thread-safe.
 */
public final class Network implements AutoCloseable {
    private static final int HOME_AND_STANDBY = 2;

    private final Cluster cluster;
    private final Dialer dialer;
    private final Certificates certificates;
    private final Flaws flaws;

    /** One event loop, which carries some tens of thousands of bids a second. */
    public Network(Cluster cluster) {
        this(cluster, 1);
    }

    public Network(Cluster cluster, int threads) {
        this.cluster = cluster;
        this.dialer = new Dialer(cluster, threads);
        this.certificates = new Certificates(cluster, Math.max(1, threads / 2));
        this.flaws = new Flaws(cluster);
    }

    /**
     * Loads the native TLS library and the event loops' classes, which takes a while. A short-lived program can do it
     * early, on another thread.
     */
    public static void preload() {
        Dialer.preload();
    }

    public Cluster cluster() {
        return cluster;
    }

    /** A client for one account. It keeps two connections, and opens more as a close nears, or for a burst. */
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
        flaws.close();
    }

    Dialer dialer() {
        return dialer;
    }

    Flaws flaws() {
        return flaws;
    }

    Certificates certificates() {
        return certificates;
    }
}
