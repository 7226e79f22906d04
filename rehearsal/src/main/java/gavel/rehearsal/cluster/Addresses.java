package gavel.rehearsal.cluster;

import gavel.core.host.Peer;
import gavel.node.NodeConfig;
import gavel.protocol.Roster.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Collectors;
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

    /** The same, for a cluster that outlives this JVM. While its folder exists, other clusters take its ports last. */
    static Function<Peer, Endpoint> loopbackKeptBy(Path folder) {
        return loopback().andThen(endpoint -> {
            keep(endpoint.peerPort(), folder);
            keep(endpoint.apiPort(), folder);
            return endpoint;
        });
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
        for (int port : blocksInTurn()) {
            try {
                GUARDS.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
                return port;
            } catch (IOException claimed) {
                // Try the next block.
            }
        }
        throw new IllegalStateException("no ports are free from " + LOWEST_PORT + " to " + HIGHEST_PORT);
    }

    /** The blocks' first ports at random, with those that a folder keeps at the end. */
    static List<Integer> blocksInTurn() {
        List<Integer> blocks = IntStream.iterate(LOWEST_PORT, port -> port < HIGHEST_PORT, port -> port + BLOCK)
                .filter(port -> (port - LOWEST_PORT) / STRETCH % 2 == 0)
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(blocks, new SecureRandom());
        List<Integer> kept =
                blocks.stream().filter(block -> Files.exists(keeper(block))).toList();
        blocks.removeAll(kept);
        blocks.addAll(kept);
        return blocks;
    }

    static int blockOf(int port) {
        return port - (port - LOWEST_PORT) % BLOCK;
    }

    private static void keep(int port, Path folder) {
        Path link = keeper(blockOf(port));
        try {
            Files.deleteIfExists(link);
            Files.createSymbolicLink(link, folder.toAbsolutePath());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A link to the folder of the last cluster that kept the block. */
    private static Path keeper(int block) {
        String name = "gavel-ports-" + System.getProperty("user.name") + "-" + block;
        return Path.of(System.getProperty("java.io.tmpdir"), name);
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException inUse) {
            return false;
        }
    }
}
