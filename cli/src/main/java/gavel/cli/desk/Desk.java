package gavel.cli.desk;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.QuorumWatch;
import gavel.client.sheet.Decimals;
import gavel.client.sheet.Sheet;
import gavel.client.trader.BidName;
import gavel.client.trader.Bids;
import gavel.client.trader.Consent;
import gavel.client.trader.OwnBid;
import gavel.client.trader.Progress;
import gavel.client.trader.Repricing;
import gavel.client.trader.Trader;
import gavel.client.trader.UnknownBid;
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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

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

    record ChangePreview(List<Bids.PlannedChange> changes, List<String> ignored) {}

    /** The changes of a preview, sent back. */
    record ConfirmedChanges(List<ConfirmedChange> changes) {}

    record ConfirmedChange(Digest slot, Optional<Money> to, Optional<Money> newDeposit) {}

    /** @param unknown the account's bids that its folder lacks */
    record Stored(List<OwnBid> bids, List<UnknownBid> unknown) {}

    record Won(Digest slot, String lot, Money price) {}

    record Sending(int done, int total) {
        static final Sending NOTHING = new Sending(0, 0);
    }

    private final Client client;
    private final Trader trader;
    private final QuorumWatch watch;
    /** As last heard, so that listing or placing bids does not first ask 2q - n validators for the stage. */
    private final Map<Digest, AuctionInfo> known = new ConcurrentHashMap<>();

    private final AtomicInteger placing = new AtomicInteger();
    private volatile Sending sending = Sending.NOTHING;

    Desk(Client client, Trader trader) {
        this.client = client;
        this.trader = trader;
        this.watch = new QuorumWatch(client.reader(), client.cluster().shardOf(trader.name()));
        trader.warmUp();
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

    Pulse pulse(String auctionName) {
        return Pulse.take(client.reader(), watch, client.cluster().shardOf(trader.name()), auctionName);
    }

    /** Where a receipt may still be had. None while bids are being placed, which would then all go twice. */
    List<AuctionInfo> unended() {
        return placing.get() > 0
                ? List.of()
                : known.values().stream().filter(auction -> !auction.hasEnded()).toList();
    }

    Sending sending() {
        return sending;
    }

    List<String> lots(Digest auction) {
        return Futures.await(client.reader().listing(auction)).lots().stream()
                .map(Listing.Lot::name)
                .toList();
    }

    /** Needs no validator, so the page can list the bids through any outage. */
    Stored stored(Digest auction) {
        Bids bids = bids(auction);
        return new Stored(bids.stored(), bids.unknownBids());
    }

    Stored refresh(Digest auction) {
        Bids bids = bids(auction);
        return new Stored(bids.refresh(Progress.NONE), bids.unknownBids());
    }

    List<Won> winnings(Digest auction) {
        return trader.winnings(info(auction)).stream()
                .flatMap(lot -> lot.winner().stream().map(offer -> new Won(offer.slot(), lot.lot(), offer.amount())))
                .toList();
    }

    List<Wish> standing(Digest auction) {
        return bids(auction).standing();
    }

    Preview preview(Digest auction, List<Wish> wishes, boolean force) {
        return new Preview(bids(auction).plan(wishes, force), List.of());
    }

    Preview preview(Digest auction, Typed typed, boolean force) {
        Wish wish = Wish.of(
                typed.lot().strip(), Decimals.parse(typed.amount()), unlessBlank(typed.deposit()), typed.reference());
        return preview(auction, List.of(wish), force);
    }

    Preview preview(Digest auction, String fileName, byte[] file, boolean force) {
        Sheet<Wish> sheet = Wish.FILE.read(fileName, file);
        return new Preview(bids(auction).plan(sheet.rows(), force), sheet.ignored());
    }

    Bids.Placed place(Digest auction, Confirmed confirmed, Consent consent) {
        return showingProgress(progress -> bids(auction).place(confirmed.wishes(), consent, progress));
    }

    ChangePreview previewReplacing(Digest auction, String fileName, byte[] file, boolean force) {
        Sheet<Repricing> sheet = Repricing.FILE.read(fileName, file);
        return new ChangePreview(bids(auction).planReplacing(sheet.rows(), force), sheet.ignored());
    }

    ChangePreview previewWithdrawing(Digest auction, String fileName, byte[] file) {
        Sheet<BidName> sheet = BidName.FILE.read(fileName, file);
        return new ChangePreview(bids(auction).planWithdrawing(sheet.rows()), sheet.ignored());
    }

    List<OwnBid> replaceAll(Digest auction, ConfirmedChanges confirmed, boolean force) {
        List<Repricing> repricings = confirmed.changes().stream()
                .map(change -> new Repricing(
                        BidName.of(change.slot().toString()),
                        change.to().orElseThrow(() -> new IllegalArgumentException("a replacement needs an amount")),
                        change.newDeposit()))
                .toList();
        return showingProgress(progress -> bids(auction).replace(repricings, force, progress));
    }

    Bids.Withdrawn withdrawAll(Digest auction, ConfirmedChanges confirmed) {
        List<BidName> names = confirmed.changes().stream()
                .map(change -> BidName.of(change.slot().toString()))
                .toList();
        return showingProgress(progress -> bids(auction).withdraw(names, progress));
    }

    private <T> T showingProgress(Function<Progress, T> work) {
        placing.incrementAndGet();
        try {
            return work.apply((done, total) -> sending = new Sending(done, total));
        } finally {
            sending = Sending.NOTHING;
            placing.decrementAndGet();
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

    /** A withdrawal that is stored but has no receipt is no failure here, since the desk goes on sending it. */
    OwnBid withdraw(Digest auction, Withdrawal change) {
        Bids bids = bids(auction);
        try {
            return bids.withdraw(change.slot().toString());
        } catch (ClusterException e) {
            return bids.stored().stream()
                    .filter(bid -> bid.slot().equals(change.slot())
                            && bid.pending().equals(Optional.of(OwnBid.Change.WITHDRAWAL)))
                    .findAny()
                    .orElseThrow(() -> e);
        }
    }

    private Bids bids(Digest auction) {
        return trader.bids(info(auction));
    }

    private AuctionInfo info(Digest auction) {
        return known.computeIfAbsent(
                auction, id -> Futures.await(client.reader().auction(id.toString())));
    }

    private static Optional<Money> unlessBlank(String typed) {
        return typed.isBlank() ? Optional.empty() : Optional.of(Decimals.parse(typed));
    }
}
