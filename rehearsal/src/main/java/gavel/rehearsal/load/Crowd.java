package gavel.rehearsal.load;

import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.crypto.group.Group;
import gavel.protocol.Cluster;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.tally.ProvedLot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Readers who all ask for their lots at the close, each through its own client, and each verifying what it gets.
 *
 * @param connections how many each reader opens ahead
 * @param target a reader is in time if it has verified its lots this long after the result was signed
 */
public record Crowd(Cluster cluster, int readers, int lotsEach, int connections, Duration target) {
    /** Hanging up costs as much as reading, and other processes' readers may be waiting for this long. */
    private static final Duration LINGER = Duration.ofSeconds(5);

    private static final Duration GIVE_UP = Duration.ofMinutes(2);
    private static final int DIALLING = 256;

    /**
     * Waits count from the stamp of the result's certificate, which is just before anyone could publish it.
     *
     * @param signedMs from the close to that stamp
     * @param cpuMs what this process spent from the close until its last reader had an answer
     */
    public record Report(
            int readers, int served, int inTime, long signedMs, long medianMs, long p99Ms, long maxMs, long cpuMs) {}

    private record Served(long signedNs, long waitNs) {}

    public Report run(AuctionInfo auction, Consumer<String> note) throws InterruptedException {
        Group.warmUp();
        try (Network network =
                new Network(cluster, Math.max(1, Runtime.getRuntime().availableProcessors() / 4))) {
            List<Client> clients = connect(network);
            CrowdPractice.fetch(clients, auction.id());
            CrowdPractice.verify(cluster, lotsEach);
            SplittableRandom random = new SplittableRandom();
            List<List<Integer>> lots = clients.stream()
                    .map(_ -> random.ints(0, auction.lots())
                            .distinct()
                            .limit(Math.min(lotsEach, auction.lots()))
                            .boxed()
                            .toList())
                    .toList();
            long leftNs = auction.closeNs() - Times.nowNs();
            if (leftNs < 0) {
                throw new IllegalArgumentException("the close came before every reader had connected: start earlier");
            }
            note.accept("%d readers are connected, %d s before the close.".formatted(readers, leftNs / 1_000_000_000));
            TimeUnit.NANOSECONDS.sleep(leftNs);
            Duration cpuBefore = cpu();
            List<CompletableFuture<Optional<Served>>> asked = new ArrayList<>();
            for (int i = 0; i < readers; i++) {
                asked.add(ask(clients.get(i), auction, lots.get(i)));
            }
            List<Served> served =
                    Futures.all(asked).join().stream().flatMap(Optional::stream).toList();
            long cpuMs = cpu().minus(cpuBefore).toMillis();
            if (!served.isEmpty()) {
                TimeUnit.NANOSECONDS.sleep(served.getFirst().signedNs() + LINGER.toNanos() - Times.nowNs());
            }
            clients.forEach(Client::close);
            return report(auction, served, cpuMs);
        }
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }

    private List<Client> connect(Network network) throws InterruptedException {
        Semaphore dialling = new Semaphore(DIALLING);
        List<Client> clients = new ArrayList<>();
        while (clients.size() < readers) {
            dialling.acquire();
            clients.add(network.client(connections));
            var _ = clients.getLast().connect(0).thenRun(dialling::release);
        }
        dialling.acquire(DIALLING);
        return clients;
    }

    private CompletableFuture<Optional<Served>> ask(Client client, AuctionInfo auction, List<Integer> lots) {
        return client.reader()
                .lots(auction.id(), lots)
                .orTimeout(GIVE_UP.toSeconds(), TimeUnit.SECONDS)
                .handle((proved, _) -> Optional.ofNullable(proved).map(this::served));
    }

    private Served served(List<ProvedLot> lots) {
        long signedNs = lots.getFirst().certificate().stampNs(cluster);
        return new Served(signedNs, Times.nowNs() - signedNs);
    }

    private Report report(AuctionInfo auction, List<Served> served, long cpuMs) {
        if (served.isEmpty()) {
            return new Report(readers, 0, 0, 0, 0, 0, 0, cpuMs);
        }
        List<Long> waitsMs =
                served.stream().map(one -> one.waitNs() / 1_000_000).sorted().toList();
        return new Report(
                readers,
                served.size(),
                (int) waitsMs.stream().filter(ms -> ms <= target.toMillis()).count(),
                (served.getFirst().signedNs() - auction.closeNs()) / 1_000_000,
                waitsMs.get(waitsMs.size() / 2),
                waitsMs.get((int) (waitsMs.size() * 0.99)),
                waitsMs.getLast(),
                cpuMs);
    }
}
