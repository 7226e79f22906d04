package gavel.client.former;

import gavel.client.Times;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** An auction as the folder alone knows it, for when too few validators answer to say which one is meant. */
public final class Offline {
    private final Bids bids;

    /**
     * Throws unless the folder has bids in exactly one auction that fits, and does not know that one to have ended. An ended
     * one that fits counts too, since the instruction may be a repeat of one for it.
     *
     * @param which a name or an id, or empty for any
     */
    public Offline(Trader trader, Optional<String> which) {
        List<Digest> fitting = trader.folder().auctions().stream()
                .filter(id ->
                        which.stream().allMatch(word -> word.equals(id.toString()) || word.equals(name(trader, id))))
                .toList();
        List<Digest> open = fitting.stream()
                .filter(id -> !hasEnded(new BidStore(trader.folder().bids(id))))
                .toList();
        if (open.isEmpty()) {
            throw new IllegalArgumentException("the folder has no bids in such an auction that may be open");
        }
        if (fitting.size() > 1) {
            throw new IllegalArgumentException(open.stream()
                    .map(id -> "--auction " + id + " for " + name(trader, id))
                    .collect(Collectors.joining(" or ", "it could mean several auctions: to store it, give ", "")));
        }
        Digest id = fitting.getFirst();
        // Not one of the trader's own, since its close and stage are made up.
        bids = new Bids(
                trader,
                new AuctionInfo(id, name(trader, id), Times.nowNs(), 0, Stage.OPEN, Optional.empty()),
                trader.store(id));
    }

    private static boolean hasEnded(BidStore store) {
        return store.locked(store::isComplete);
    }

    private static String name(Trader trader, Digest auction) {
        return StoreFiles.nameIn(trader.folder().bids(auction)).orElse(auction.toString());
    }

    public boolean hasBidOn(String lot) {
        return bids.stored().stream().anyMatch(bid -> bid.lot().equals(lot));
    }

    /** Stores them as unconfirmed, and sends nothing. {@link Bids#resend} finishes them, and a postponement respects them. */
    public void withdraw(List<BidName> names) {
        bids.storeWithdrawals(names);
    }
}
