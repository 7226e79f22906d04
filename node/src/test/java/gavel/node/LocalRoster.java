package gavel.node;

import gavel.core.host.Peer;
import gavel.crypto.sign.SigningKey;
import gavel.node.keys.KeyCeremony;
import gavel.node.keys.KeyFolder;
import gavel.node.net.Site;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.wire.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;

/** Validators on the loopback, each with its own folder. */
public record LocalRoster(Path folder, Roster roster) {
    public static final SigningKey EXCHANGE = SigningKey.generate(new Random(1));
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    /** Below the ports that the kernel hands to outgoing connections. */
    private static final int LOWEST_PORT = 5_000;

    /** Those of rehearsals, and of the other modules' tests, begin here. */
    private static final int LAST_PORT = 10_000;

    /** A JVM owns a block for as long as it listens on its first port, so test classes can run side by side. */
    private static final int BLOCK = 100;

    private static final List<ServerSocket> GUARDS = new ArrayList<>();
    private static int nextPort = LOWEST_PORT;

    public static LocalRoster create(Path folder, int validators, int threshold, int shards) {
        List<Roster.Member> members = new ArrayList<>();
        for (int validator = 1; validator <= validators; validator++) {
            List<Roster.Endpoint> endpoints = new ArrayList<>();
            for (int shard = 0; shard < shards; shard++) {
                endpoints.add(new Roster.Endpoint("127.0.0.1", freePort(), freePort()));
            }
            members.add(KeyFolder.create(folder.resolve(validator + "/keys")).member("v" + validator, endpoints));
        }
        return new LocalRoster(folder, new Roster("test", 1, threshold, shards, EXCHANGE.verifyingKey(), members));
    }

    public static void await(String what, BooleanSupplier condition) throws InterruptedException {
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new AssertionError("never happened: " + what);
            }
            Thread.sleep(10);
        }
    }

    public NodeConfig config(int validator) {
        Path own = folder.resolve(String.valueOf(validator));
        return new NodeConfig(own.resolve("cluster.json"), own.resolve("keys"), own.resolve("data"), 0);
    }

    public Site site(Peer peer) {
        return new Site(
                roster, peer, KeyFolder.open(config(peer.validator()).keys()).tls(), Digest.ZERO, Optional.empty());
    }

    public FutureTask<Cluster> joinCeremony(int validator) {
        FutureTask<Cluster> task = new FutureTask<>(() -> KeyCeremony.run(config(validator), roster, _ -> {}));
        Thread.ofPlatform().daemon().start(task);
        return task;
    }

    public Cluster holdCeremony() throws Exception {
        List<FutureTask<Cluster>> all = new ArrayList<>();
        for (int validator = 1; validator <= roster.members().size(); validator++) {
            all.add(joinCeremony(validator));
        }
        for (FutureTask<Cluster> task : all) {
            task.get();
        }
        return all.getFirst().get();
    }

    public static synchronized int freePort() {
        while (true) {
            int port = nextPort++;
            if (port >= LAST_PORT) {
                throw new IllegalStateException("no ports are free below " + LAST_PORT);
            }
            boolean guard = port % BLOCK == 0;
            try {
                ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
                if (!guard) {
                    socket.close();
                    return port;
                }
                GUARDS.add(socket);
            } catch (BindException _) {
                nextPort = guard ? port + BLOCK : nextPort;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
