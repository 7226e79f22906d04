package gavel.cli.desk;

import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.sheet.Decimals;
import gavel.client.sheet.Sheet;
import gavel.client.trader.Bids;
import gavel.client.trader.OwnBid;
import gavel.client.trader.Progress;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.node.web.Board;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Balance;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** What the page can ask for. Every rule is the {@link Trader}'s, as on the command line. Its methods block. */
final class Desk {
    record Overview(
            String account,
            boolean suspended,
            Money free,
            Money held,
            Money charged,
            long clockNs,
            List<AuctionInfo> auctions,
            String board) {}

    /** The fields of the form, as typed. */
    record Typed(String lot, String amount, String deposit, String reference) {}

    record Replacement(Digest slot, String amount, String deposit) {}

    record Withdrawal(Digest slot) {}

    record Preview(List<Bids.Planned> bids, List<String> ignored) {}

    /** The wishes of a preview, sent back, so that what is placed is what was shown. */
    record Confirmed(List<Wish> wishes) {}

    record Sending(int done, int total) {
        static final Sending NOTHING = new Sending(0, 0);
    }

    private final Client client;
    private final Trader trader;
    /** As last heard, so that listing or placing bids does not first ask 2q - n validators for the stage. */
    private final Map<Digest, AuctionInfo> known = new ConcurrentHashMap<>();

    private volatile Sending sending = Sending.NOTHING;

    Desk(Client client, Trader trader) {
        this.client = client;
        this.trader = trader;
    }

    Overview overview() {
        CompletableFuture<List<AuctionInfo>> asked = client.reader().auctions();
        Balance balance = trader.account().balance();
        List<AuctionInfo> auctions = Futures.await(asked);
        auctions.forEach(auction -> known.put(auction.id(), auction));
        return new Overview(
                trader.name(),
                balance.suspended(),
                balance.free(),
                balance.held(),
                balance.charged(),
                Futures.await(client.reader().clockNs()),
                auctions,
                Board.address(client.cluster(), 1));
    }

    /** Throws if the auction does not end soon, and the page then asks again. */
    AuctionInfo end(Digest auction) {
        return Futures.await(client.reader().end(auction));
    }

    Sending sending() {
        return sending;
    }

    List<String> lots(Digest auction) {
        return Futures.await(client.reader().listing(auction)).lots().stream()
                .map(Listing.Lot::name)
                .toList();
    }

    List<OwnBid> ownBids(Digest auction) {
        return bids(auction).refresh(Progress.NONE);
    }

    Preview preview(Digest auction, Typed typed, boolean force) {
        Wish wish = Wish.of(
                typed.lot().strip(), Decimals.parse(typed.amount()), unlessBlank(typed.deposit()), typed.reference());
        return new Preview(bids(auction).plan(List.of(wish), force), List.of());
    }

    Preview preview(Digest auction, String fileName, byte[] file, boolean force) {
        Sheet<Wish> sheet = Wish.FILE.read(fileName, file);
        return new Preview(bids(auction).plan(sheet.rows(), force), sheet.ignored());
    }

    Bids.Placed place(Digest auction, Confirmed confirmed, boolean force) {
        try {
            return bids(auction).place(confirmed.wishes(), force, (done, total) -> sending = new Sending(done, total));
        } finally {
            sending = Sending.NOTHING;
        }
    }

    OwnBid replace(Digest auction, Replacement change, boolean force) {
        return bids(auction)
                .replace(
                        change.slot().toString(),
                        Decimals.parse(change.amount()),
                        unlessBlank(change.deposit()),
                        force);
    }

    OwnBid withdraw(Digest auction, Withdrawal change) {
        return bids(auction).withdraw(change.slot().toString());
    }

    private Bids bids(Digest auction) {
        return trader.bids(known.computeIfAbsent(
                auction, id -> Futures.await(client.reader().auction(id.toString()))));
    }

    private static Optional<Money> unlessBlank(String typed) {
        return typed.isBlank() ? Optional.empty() : Optional.of(Decimals.parse(typed));
    }
}
