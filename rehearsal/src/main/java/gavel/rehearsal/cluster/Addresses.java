package gavel.rehearsal.cluster;

import gavel.core.host.Peer;
import gavel.node.NodeConfig;
import gavel.protocol.Roster.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Ways to give each process of a cluster its host and ports. */
public final class Addresses {
    private static final String LOOPBACK = "127.0.0.1";
    // Below the ports that systems give to outgoing connections, or one of those could take a killed validator's.
    private static final int LOWEST_PORT = 10_000;
    private static final int HIGHEST_PORT = 28_000;
    // A process's metrics are by default so far above its own port, so every second stretch is left to them.
    private static final int STRETCH = NodeConfig.METRICS_ABOVE_API;
    private static final int BLOCK = 40;
    private static final Queue<Integer> CLAIMED = new ArrayDeque<>();
    private static final List<ServerSocket> GUARDS = new CopyOnWriteArrayList<>();

    private Addresses() {}

    /** Ports on this machine that nothing listens on now, and that no other rehearsal will take. */
    public static Function<Peer, Endpoint> loopback() {
        return _ -> new Endpoint(LOOPBACK, nextPort(), nextPort());
    }

    /**
     * Deals the processes out to the hosts in turn, all of shard 0 first. A host's first process listens on {@code port}
     * and the next port, and each further one on the two after that.
     */
    public static Function<Peer, Endpoint> spread(List<String> hosts, int port, int validators) {
        return peer -> {
            int index = peer.shard() * validators + peer.validator() - 1;
            int first = port + 2 * (index / hosts.size());
            return new Endpoint(hosts.get(index % hosts.size()), first, first + 1);
        };
    }

    private static synchronized int nextPort() {
        while (true) {
            if (CLAIMED.isEmpty()) {
                int guard = claimBlock();
                IntStream.range(guard + 1, guard + BLOCK).forEach(CLAIMED::add);
            }
            int port = CLAIMED.remove();
            if (isFree(port)) {
                return port;
            }
        }
    }

    /** Claims a block by listening on its first port until this JVM ends, and returns that port. */
    private static int claimBlock() {
        int blocks = (HIGHEST_PORT - LOWEST_PORT) / BLOCK;
        int start = new SecureRandom().nextInt(blocks);
        for (int i = 0; i < blocks; i++) {
            int port = LOWEST_PORT + (start + i) % blocks * BLOCK;
            if ((port - LOWEST_PORT) / STRETCH % 2 == 1) {
                continue;
            }
            try {
                GUARDS.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
                return port;
            } catch (IOException claimed) {
                // Try the next block.
            }
        }
        throw new IllegalStateException("no ports are free from " + LOWEST_PORT + " to " + HIGHEST_PORT);
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException inUse) {
            return false;
        }
    }
}
