package gavel.client;

import gavel.client.ask.Inquiry;
import gavel.client.net.Call;
import gavel.protocol.Cluster;
import gavel.protocol.Placement;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Finds where accounts live, as the cluster under one {@link Placement}. Auctions and rolls name a placement by its hash, so one
 * validator can supply it. In a cluster that still has its roster's, nothing here asks anything but {@link #present}. Thread-safe.
 */
public final class Placements {
    /** After a shard has failed to answer, the first may be out too. */
    private static final Duration SECOND_LOOK = Duration.ofSeconds(2);

    private final Client client;
    private final Network network;

    Placements(Client client, Network network) {
        this.client = client;
        this.network = network;
    }

    /** The cluster as this auction has it, whose {@link Cluster#shardOf} says where an account bids in it. */
    public CompletableFuture<Cluster> of(AuctionInfo auction) {
        return named(auction.placement());
    }

    /** The same for an auction that it has to look up. No later order can change the answer. */
    public CompletableFuture<Cluster> of(Digest auction) {
        return Futures.then(client.reader().despite(new Doubt()).auction(auction.toString()), this::of);
    }

    /** That of the unsettled auctions and the next, as of some moment after this call. */
    public CompletableFuture<Cluster> present() {
        Inquiry<Replies.Placed> asked =
                new Inquiry<>(client, 0, Call.get(Urls.PLACEMENTS), reply -> reply.as(Replies.Placed.class));
        return Futures.then(asked.agreed(), said -> named(said.placement()));
    }

    /** By an id from a quorum, or from enough validators to include an honest one. */
    public CompletableFuture<Cluster> named(Optional<Digest> id) {
        return network.placed(id).map(CompletableFuture::completedFuture).orElseGet(() -> fetch(id.orElseThrow()));
    }

    /** Takes one that was verified earlier, and kept. */
    public void recall(Placement placement) {
        var _ = network.learn(placement);
    }

    /** Asks, but not for long. It gives the latest that is known then, and does not fail. */
    public CompletableFuture<Cluster> lookAgain() {
        return present()
                .orTimeout(SECOND_LOOK.toMillis(), TimeUnit.MILLISECONDS)
                .handle((_, _) -> network.cluster());
    }

    /** Reads from the account's shard in this auction. */
    public <T> CompletableFuture<T> inShardOf(
            String account, AuctionInfo auction, Function<Integer, CompletableFuture<T>> read) {
        CompletableFuture<Cluster> placed = of(auction);
        return placed.state() == CompletableFuture.State.SUCCESS
                ? read.apply(placed.resultNow().shardOf(account))
                : Futures.then(placed, cluster -> read.apply(cluster.shardOf(account)));
    }

    /** Reads from one of an auction's shards, once its addresses are known. */
    public <T> CompletableFuture<T> inShard(int shard, Digest auction, Supplier<CompletableFuture<T>> read) {
        return shard < network.cluster().shards() ? read.get() : Futures.then(of(auction), _ -> read.get());
    }

    /** Reads by the latest placement that is known. If a shard then says that it is the wrong one, or is gone, it reads by the present one. */
    public <T> CompletableFuture<T> following(Function<Cluster, CompletableFuture<T>> read) {
        Cluster tried = network.cluster();
        CompletableFuture<T> first = read.apply(tried);
        return Futures.orElse(
                first,
                failure -> failure instanceof ClusterException.WrongShard
                        || (tried.shards() > 1 && failure instanceof ClusterException it && !it.isRefusal()),
                () -> Futures.then(
                        lookAgain(), now -> now.placementId().equals(tried.placementId()) ? first : following(read)));
    }

    private CompletableFuture<Cluster> fetch(Digest id) {
        Inquiry<Placement> asked = new Inquiry<>(client, 0, Call.get(Urls.placement(id)), reply -> {
            Placement placement = reply.as(Placement.class);
            return Reader.verified(placement, network.cluster().idOf(placement).equals(id));
        });
        return Futures.map(asked.proven(), network::learn);
    }
}
