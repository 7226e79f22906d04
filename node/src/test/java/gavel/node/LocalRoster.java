package gavel.node;

import gavel.core.Peer;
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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Validators on the loopback, each with its own folder. */
public record LocalRoster(Path folder, Roster roster) {
    public static final SigningKey EXCHANGE = SigningKey.generate(new Random(1));
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    /** Below the ports that the kernel hands to outgoing connections. */
    private static final AtomicInteger NEXT_PORT = new AtomicInteger(new Random().nextInt(5_000, 9_000));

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

    private static int freePort() {
        while (true) {
            try (var socket = new ServerSocket(NEXT_PORT.getAndIncrement(), 1, InetAddress.getLoopbackAddress())) {
                return socket.getLocalPort();
            } catch (BindException _) {
                // Taken; try the next.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
