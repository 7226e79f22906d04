package gavel.rehearsal.load;

import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.clock.Times;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.rehearsal.workload.LotRow;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A small auction before the day, so that there are shares to read during it. Nothing is sold, and no money moves. */
public final class EarlierAuction {
    private static final String NAME = "earlier";
    private static final LotRow LOT = new LotRow("unsold", 1);
    /** As many as a lot of the standard day has. */
    private static final int BIDS_IN_A_SHARD = 750;

    private static final Duration BIDDING = Duration.ofSeconds(6);

    private EarlierAuction() {}

    /** Returns once it has a result. One account of each shard bids. */
    public static void hold(Observer observer, SigningKey exchange, Traders traders, int accounts) {
        Client client = observer.client();
        Cluster cluster = client.cluster();
        Map<Integer, Sealer.Bidder> byShard = new HashMap<>();
        for (int account = 0; account < accounts && byShard.size() < cluster.shards(); account++) {
            byShard.putIfAbsent(traders.bidder(account).shard(), traders.bidder(account));
        }
        Listing listing = new Listing(NAME, Times.nowNs() + BIDDING.toNanos(), List.of(Listing.Lot.named(LOT.name())));
        Digest auction = listing.id(cluster);
        observer.list(exchange, listing, List.of(LOT));
        SecureRandom random = new SecureRandom();
        byShard.forEach((shard, bidder) -> {
            var bidding = client.bidding(auction, listing.closeNs(), shard);
            Supplier<Sealer.Value> draft =
                    () -> Sealer.Value.onNewLine(bidder, 0, Revision.EARLIEST, Money.ZERO, Money.ZERO, random);
            var _ = bidding.send(bidding.sealer()
                    .seal(Stream.generate(draft).limit(BIDS_IN_A_SHARD).toList(), random));
        });
        Futures.await(client.reader().result(auction));
    }

    public static Digest id(Observer observer) {
        return Futures.await(observer.client().reader().auction(NAME)).id();
    }
}
