package gavel.node.spare;

import gavel.core.host.Peer;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * Connects to every process's peer port in turn, and hangs up. A firewall that would defeat a takeover then shows long
 * before one, and tunnels that forget an idle peer are open when they are needed.
 */
final class Rounds implements AutoCloseable {
    private static final Duration NEAR_A_CLOSE = Duration.ofSeconds(20);
    private static final Duration OTHERWISE = Duration.ofMinutes(2);
    private static final int TIMEOUT_MS = 5_000;

    private final Set<Peer> unreached = ConcurrentHashMap.newKeySet();
    private final Thread thread;

    Rounds(Cluster cluster, Vigil.Eyes eyes, BooleanSupplier nearAClose) {
        thread = Thread.startVirtualThread(() -> {
            try {
                for (int next = 0; ; next++) {
                    int processes = cluster.size() * eyes.shards();
                    next %= processes;
                    unreached.removeIf(peer -> peer.shard() >= eyes.shards());
                    Thread.sleep((nearAClose.getAsBoolean() ? NEAR_A_CLOSE : OTHERWISE).dividedBy(processes));
                    Peer peer = new Peer(next % cluster.size() + 1, next / cluster.size());
                    Thread.startVirtualThread(() -> visit(peer, eyes.endpoint(peer)));
                }
            } catch (InterruptedException _) {
                // The spare has a shard, or is stopping.
            }
        });
    }

    /** How many took no connection at their last visit. */
    int unreached() {
        return unreached.size();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void visit(Peer peer, Roster.Endpoint endpoint) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(endpoint.host(), endpoint.peerPort()), TIMEOUT_MS);
            unreached.remove(peer);
        } catch (IOException _) {
            unreached.add(peer);
        }
    }
}
