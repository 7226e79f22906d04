package gavel.rehearsal.cluster;

import gavel.core.Peer;
import gavel.protocol.Roster.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.security.SecureRandom;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Ways to give each process of a cluster its host and ports. */
public final class Addresses {
    private static final String LOOPBACK = "127.0.0.1";
    // Below the ports that systems give to outgoing connections, or one of those could take a killed validator's.
    private static final int LOWEST_PORT = 10_000;
    private static final int HIGHEST_PORT = 28_000;

    private Addresses() {}

    /** Ports on this machine that nothing listens on now. */
    public static Function<Peer, Endpoint> loopback() {
        int span = HIGHEST_PORT - LOWEST_PORT;
        int start = new SecureRandom().nextInt(span);
        Iterator<Integer> free = IntStream.range(0, span)
                .map(i -> LOWEST_PORT + (start + i) % span)
                .filter(Addresses::isFree)
                .iterator();
        return _ -> new Endpoint(LOOPBACK, free.next(), free.next());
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

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException inUse) {
            return false;
        }
    }
}
