package gavel.client;

import gavel.client.bidding.Certificates;
import gavel.client.bidding.Flaws;
import gavel.client.net.Dialer;
import gavel.protocol.Cluster;
import gavel.protocol.Placement;
import gavel.wire.Digest;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A process's access to one cluster: its threads and the certificates it has verified. Make one, and any number of
 * {@link Client}s from it. Each client judges the validators by itself. Thread-safe.
 */
public final class Network implements AutoCloseable {
    private static final int HOME_AND_STANDBY = 2;

    private final Map<Optional<Digest>, Cluster> placed = new ConcurrentHashMap<>();
    private volatile Cluster cluster;
    private final Dialer dialer;
    private final Certificates certificates;
    private final Flaws flaws;

    /** One event loop, which carries some tens of thousands of bids a second. */
    public Network(Cluster cluster) {
        this(cluster, 1);
    }

    public Network(Cluster cluster, int threads) {
        this.cluster = cluster.atFirst();
        placed.put(Optional.empty(), this.cluster);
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

    /** Under the latest placement that any of its clients has met. {@link Placements} finds an auction's, or the present one. */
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

    Optional<Cluster> placed(Optional<Digest> id) {
        return Optional.ofNullable(placed.get(id));
    }

    /** Takes a verified placement, and gives the cluster under it. */
    synchronized Cluster learn(Placement placement) {
        Cluster under = cluster.under(placement);
        dialer.moves().learn(placement);
        cluster = placement.number() > cluster.placement().number() ? under : under.under(cluster.placement());
        placed.put(under.placementId(), under);
        return under;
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
