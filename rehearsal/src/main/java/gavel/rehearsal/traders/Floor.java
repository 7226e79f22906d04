package gavel.rehearsal.traders;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Network;
import gavel.client.net.Links;
import gavel.client.policy.Budget;
import gavel.client.trader.Trader;
import gavel.protocol.Cluster;
import gavel.protocol.api.AuctionInfo;
import gavel.rehearsal.record.Effort.Traffic;
import gavel.rehearsal.workload.TraderKind;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import org.slf4j.LoggerFactory;

/**
 * All that a load host's traders share, which is threads and the checks of certificates. Neither spares a validator any work. It
 * counts their traffic. Thread-safe.
 */
final class Floor implements AutoCloseable {
    /** One program's or command's own connections. */
    final class Seat implements AutoCloseable {
        final Client client;
        private final TraderKind kind;
        private final Links links;

        private Seat(TraderKind kind, String account) {
            this.kind = kind;
            client = kind.isCold() ? commands.client(1) : programs.client();
            links = client.links(client.cluster().shardOf(account));
        }

        private Traffic traffic() {
            return new Traffic(links.requests(), links.pings(), links.connections());
        }

        @Override
        public void close() {
            client.close();
            if (seats.remove(this)) {
                ofClosed.merge(kind, traffic(), Traffic::plus);
                for (Budget.Use use : Budget.Use.values()) {
                    spent.merge(use, links.routes().budget().count(use), Long::sum);
                }
            }
        }
    }

    final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    private final String auction;
    private final Network programs;

    /** Apart, since a command's handshakes hold up no real program's receipts. */
    private final Network commands;

    private final Set<Seat> seats = ConcurrentHashMap.newKeySet();
    private final Map<TraderKind, Traffic> ofClosed = new ConcurrentHashMap<>();
    private final Map<Budget.Use, Long> spent = new ConcurrentSkipListMap<>();

    Floor(Cluster cluster, String auction) {
        this.auction = auction;
        int cores = Runtime.getRuntime().availableProcessors();
        programs = new Network(cluster, Math.ceilDiv(cores, 2));
        commands = new Network(cluster, Math.ceilDiv(cores, 4));
    }

    /** By name. Of each network's event loops it has one. */
    Map<String, Executor> sharedThreads() {
        return Map.of(
                "the virtual threads", Thread::startVirtualThread,
                "the common pool", ForkJoinPool.commonPool(),
                "a loop of the programs", programs.client().links(0).loop(),
                "the loop of the commands", commands.client().links(0).loop());
    }

    Seat seat(TraderKind kind, String account) {
        Seat seat = new Seat(kind, account);
        seats.add(seat);
        return seat;
    }

    /** The day's auction, as the trader finds it by its name. */
    AuctionInfo find(Trader trader) {
        return trader.auctionsToBidIn().stream()
                .filter(listed -> listed.name().equals(auction))
                .findFirst()
                .orElseThrow(() -> new ClusterException(false, auction + " is not listed"));
    }

    /** So far. */
    Traffic traffic(TraderKind kind) {
        return seats.stream()
                .filter(seat -> seat.kind == kind)
                .map(Seat::traffic)
                .reduce(ofClosed.getOrDefault(kind, Traffic.NONE), Traffic::plus);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        seats.forEach(Seat::close);
        LoggerFactory.getLogger(Floor.class).info("Beyond their first requests, the traders sent {}", spent);
        programs.close();
        commands.close();
    }
}
