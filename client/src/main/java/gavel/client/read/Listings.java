package gavel.client.read;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Doubt;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.ask.Inquiry;
import gavel.client.net.Call;
import gavel.protocol.Listing;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One client's downloads of listings, and the open auctions that it has checked against them. Thread-safe. */
public final class Listings {
    private static final Shared<Listing, Listing> LISTINGS = new Shared<>(listing -> listing);

    private final Client client;

    /** By auction, and by whether the reader takes a doubt. */
    private final Map<Map.Entry<Digest, Boolean>, CompletableFuture<Listing>> underWay = new ConcurrentHashMap<>();

    /** Open auctions that matched their listings, which are too large to fetch at every poll. */
    private final Set<AuctionInfo> matched = ConcurrentHashMap.newKeySet();

    private volatile Map.@Nullable Entry<Digest, Listing> latestListing;

    public Listings(Client client) {
        this.client = client;
    }

    /**
     * A bid stays sealed until the close that its auction's id hashes, against more liars than can agree on an answer.
     * So an open auction's close is checked against its listing: they could otherwise show a later one.
     */
    public CompletableFuture<AuctionInfo> confirmed(AuctionInfo info, Optional<Doubt> doubt) {
        if (info.stage() != Stage.OPEN || matched.contains(info)) {
            return CompletableFuture.completedFuture(info);
        }
        return Futures.map(of(info.id(), doubt), listing -> {
            if (listing.closeNs() != info.closeNs() || !listing.name().equals(info.name())) {
                throw new ClusterException(
                        false,
                        "%d validators gave a false name or close for auction %s: do not bid, and tell the exchange"
                                .formatted(client.cluster().overlap(), info.id()));
            }
            if (matched.size() > Ledger.MAX_UNSETTLED) {
                matched.clear();
            }
            matched.add(info);
            return info;
        });
    }

    public CompletableFuture<Listing> of(Digest auction, Optional<Doubt> doubt) {
        Map.Entry<Digest, Listing> latest = latestListing;
        if (latest != null && latest.getKey().equals(auction)) {
            return CompletableFuture.completedFuture(latest.getValue());
        }
        var read = Map.entry(auction, doubt.isPresent());
        CompletableFuture<Listing> shared = underWay.computeIfAbsent(read, _ -> download(auction, doubt));
        return shared.whenComplete((listing, error) -> {
                    if (error == null) {
                        latestListing = Map.entry(auction, listing);
                    }
                    underWay.remove(read, shared);
                })
                .copy();
    }

    private CompletableFuture<Listing> download(Digest auction, Optional<Doubt> doubt) {
        return new Inquiry<>(client, 0, Call.get(Urls.listing(auction)), reply -> {
                    Listing listing = reply.as(Listing.class);
                    return LISTINGS.of(Reader.verified(
                            listing, listing.id(client.cluster()).equals(auction)));
                })
                .despite(doubt)
                .proven();
    }

    Set<AuctionInfo> open() {
        return matched;
    }
}
