package gavel.client.former;

import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import java.util.concurrent.atomic.AtomicReference;

/** Follows one auction's stage. It never goes back, though validators that lag may say so. Thread-safe. */
final class AuctionStage {
    private final Reader reader;
    private final AtomicReference<AuctionInfo> heard;

    AuctionStage(Reader reader, AuctionInfo auction) {
        this.reader = reader;
        this.heard = new AtomicReference<>(auction);
    }

    static void requireOpen(AuctionInfo auction) {
        if (auction.stage() != Stage.OPEN) {
            throw new ClusterException(
                    true,
                    auction.name()
                            + auction.reason()
                                    .map(reason -> " was cancelled: " + reason)
                                    .orElse(" has closed. Bids given before may count: 'gavel bid list' shows them"));
        }
    }

    AuctionInfo lastHeard() {
        return heard.get();
    }

    /** Asks the cluster, unless the auction has ended. */
    AuctionInfo update() {
        AuctionInfo last = heard.get();
        if (last.hasEnded()) {
            return last;
        }
        return hear(Futures.await(reader.auction(last.id().toString())));
    }

    AuctionInfo hear(AuctionInfo news) {
        return heard.accumulateAndGet(news, (old, now) -> old.hasEnded() || now.stage() == Stage.OPEN ? old : now);
    }
}
