package gavel.cli.desk;

import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Trader;
import gavel.protocol.Cluster;
import gavel.protocol.api.AuctionInfo;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The clusters that have handed over. Each keeps its own auctions, and may have been stopped. Thread-safe. */
final class PastClusters implements AutoCloseable {
    /** The longest that a stopped cluster holds up a new desk. */
    private static final int PATIENCE_S = 3;

    private static final class Past {
        final Network network;
        final Client client;
        final Trader trader;
        final CompletableFuture<Boolean> tried;
        private CompletableFuture<?> heard;

        Past(Cluster cluster, AccountFolder folder) {
            network = new Network(cluster);
            client = network.client();
            trader = new Trader(client, folder);
            heard = ask();
            tried = heard.handle((_, _) -> true).completeOnTimeout(true, PATIENCE_S, TimeUnit.SECONDS);
        }

        /** Completes once the folder has the cluster's auctions, which can no longer change. */
        synchronized CompletableFuture<?> hear() {
            if (heard.isCompletedExceptionally()) {
                heard = ask();
            }
            return heard;
        }

        /** They all have ended, so any other stage that the folder remembers is out of date. */
        List<AuctionInfo> known() {
            return trader.knownAuctions().stream().filter(AuctionInfo::hasEnded).toList();
        }

        private CompletableFuture<?> ask() {
            return CompletableFuture.supplyAsync(trader::auctions, Thread::startVirtualThread);
        }
    }

    private final List<Past> clusters;

    PastClusters(List<Cluster> oldestFirst, AccountFolder folder) {
        clusters =
                oldestFirst.stream().map(cluster -> new Past(cluster, folder)).toList();
    }

    /** Asks those that have yet to answer. It waits only for the first try, and briefly. */
    void hear() {
        for (Past past : clusters) {
            past.tried.join();
            var _ = past.hear();
        }
    }

    /** Their auctions as the folder has heard them, oldest first. */
    List<AuctionInfo> known() {
        return clusters.stream().flatMap(past -> past.known().stream()).toList();
    }

    Optional<Located> known(Digest id) {
        return clusters.stream()
                .flatMap(past -> Located.among(past.known(), id, past.client, past.trader).stream())
                .findFirst();
    }

    /** Throws if a cluster that may have the auction does not answer. */
    Optional<Located> find(Digest id) {
        for (Past past : clusters.reversed()) {
            if (known(id).isEmpty()) {
                Futures.join(past.hear());
            }
        }
        return known(id);
    }

    @Override
    public void close() {
        clusters.forEach(past -> past.network.close());
    }
}
