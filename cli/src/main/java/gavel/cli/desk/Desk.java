package gavel.cli.desk;

import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.QuorumWatch;
import gavel.client.Times;
import gavel.client.former.BidName;
import gavel.client.former.Bids;
import gavel.client.former.CarryOver;
import gavel.client.former.Consent;
import gavel.client.former.OwnBid;
import gavel.client.former.Remarks;
import gavel.client.former.Repricing;
import gavel.client.former.Trader;
import gavel.client.former.UnknownBid;
import gavel.client.sheet.Decimals;
import gavel.client.sheet.Sheet;
import gavel.client.trader.Progress;
import gavel.client.trader.Wish;
import gavel.node.web.Board;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Balance;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/** What the page can ask for. Every rule is the {@link Trader}'s, as on the command line. Its methods block. */
final class Desk {
    /** What needs no validator. */
    record Heard(String account, long clockNs, List<AuctionInfo> auctions, String board) {}

    /** @param handedOverTo the cluster that has the account now, which makes these figures old */
    record Funds(boolean suspended, Money free, Money held, Money charged, Optional<Digest> handedOverTo) {}

    record Overview(Heard heard, Funds funds) {}

    /** The fields of the form, as typed. */
    record Typed(String lot, String amount, String deposit, String reference) {}

    record Replacement(Digest slot, String amount, String deposit) {}

    record Withdrawals(List<Digest> slots) {}

    record Preview(List<Bids.Planned> bids, List<String> ignored, boolean oldCopy) {}

    /**
     * A preview, sent back, so that what is placed is what was shown.
     *
     * @param beside the bids that the trader wants to stand too
     */
    record Confirmed(List<Wish> wishes, List<Digest> beside, boolean oldCopy) {}

    record Offer(int unplaced, List<CarryOver.LeftOut> leftOut) {}

    record ChangePreview(List<Bids.PlannedChange> changes, List<String> ignored) {}

    /** The changes of a preview, sent back. */
    record ConfirmedChanges(List<Bids.PlannedChange> changes) {}

    /** @param unknown the account's bids that its folder lacks */
    record Stored(List<OwnBid> bids, List<UnknownBid> unknown, Remarks remarks) {}

    record Glance(int validator) {}

    record Won(Digest slot, String lot, Money price) {}

    record Sending(int done, int total) {
        static final Sending NOTHING = new Sending(0, 0);
    }

    private final Client client;
    private final Trader trader;
    private final QuorumWatch watch;
    private final Auctions auctions;
    /** Has an auction once for each instruction that is sending many entries to it. */
    private final Queue<Digest> sendingTo = new ConcurrentLinkedQueue<>();

    private volatile long clockAheadNs;
    private volatile Sending sending = Sending.NOTHING;

    Desk(Client client, Trader trader, Auctions auctions) {
        this.client = client;
        this.trader = trader;
        this.auctions = auctions;
        this.watch = new QuorumWatch(client.reader(), client.cluster().shardOf(trader.name()));
        trader.warmUp();
        var _ = client.clock().estimateNs();
    }

    Heard heard() {
        return new Heard(
                trader.name(), Times.nowNs() + clockAheadNs, auctions.heard(), Board.address(client.cluster(), 1));
    }

    Overview overview() {
        CompletableFuture<List<AuctionInfo>> listed = auctions.ask();
        CompletableFuture<Optional<Digest>> successor = client.reader().successor();
        Balance balance = trader.account().balance();
        Funds funds = new Funds(
                balance.suspended(), balance.free(), balance.held(), balance.charged(), Futures.await(successor));
        var _ = Futures.await(listed);
        clockAheadNs = Futures.await(client.reader().clockNs()) - Times.nowNs();
        return new Overview(heard(), funds);
    }

    /** Throws if the auction does not end soon, and the page then asks again. */
    AuctionInfo end(Digest auction) {
        return Futures.await(client.reader().end(auction));
    }

    Pulse pulse(String auctionName) {
        return Pulse.take(client.reader(), watch, client.cluster().shardOf(trader.name()), auctionName);
    }

    /** Not while many entries are being sent there, which would then all go twice. */
    void resend(AuctionInfo auction) {
        if (!sendingTo.contains(auction.id())) {
            trader.bids(auction).resend(Progress.NONE);
        }
    }

    Sending sending() {
        return sending;
    }

    List<String> lots(Digest auction) {
        // A replacement needs the listing too, and should not have to ask for it in an outage.
        bids(auction).getReady();
        return Futures.await(client.reader().listing(auction)).lots().stream()
                .map(Listing.Lot::name)
                .toList();
    }

    /** Needs no validator, so the page can list the bids through any outage. */
    Stored stored(Digest auction) {
        Bids bids = bids(auction);
        return new Stored(bids.stored(), bids.unknownBids(), bids.remarks());
    }

    Stored refresh(Digest auction) {
        Bids bids = bids(auction);
        return new Stored(bids.refresh(Progress.NONE), bids.unknownBids(), bids.remarks());
    }

    /** What it finds shows in {@link #stored}. */
    Glance glance(Digest auction, Glance glance) {
        bids(auction).glance(glance.validator());
        return glance;
    }

    List<Won> winnings(Digest auction) {
        return trader.winnings(auctions.get(auction)).stream()
                .flatMap(lot -> lot.winner().stream().map(offer -> new Won(offer.slot(), lot.lot(), offer.amount())))
                .toList();
    }

    Offer offer(Digest auction) {
        CarryOver carried = carryOver(auction);
        return new Offer(carried.unplaced(), carried.leftOut());
    }

    Preview previewAgain(Digest auction, boolean leftOutToo, boolean force) {
        CarryOver carried = leftOutToo ? bids(auction).carryOverAll() : carryOver(auction);
        return preview(auction, carried.wishes(), List.of(), force);
    }

    Preview preview(Digest auction, Typed typed, boolean force) {
        Wish wish = Wish.of(
                typed.lot().strip(), Decimals.parse(typed.amount()), unlessBlank(typed.deposit()), typed.reference());
        return preview(auction, List.of(wish), List.of(), force);
    }

    Preview preview(Digest auction, String fileName, byte[] file, boolean force) {
        Sheet<Wish> sheet = Wish.FILE.read(fileName, file);
        return preview(auction, sheet.rows(), List.of(), force);
    }

    Bids.Placed place(Digest auction, Confirmed confirmed, boolean force) {
        Consent.Shown shown = new Consent.Shown(Set.copyOf(confirmed.beside()), confirmed.oldCopy());
        Consent consent = new Consent(force, true, Optional.of(shown));
        return sendMany(auction, progress -> bids(auction).place(confirmed.wishes(), consent, progress));
    }

    ChangePreview previewReplacing(Digest auction, String fileName, byte[] file, boolean force) {
        Sheet<Repricing> sheet = Repricing.FILE.read(fileName, file);
        return new ChangePreview(bids(auction).planReplacing(sheet.rows(), force), List.of());
    }

    ChangePreview previewWithdrawing(Digest auction, String fileName, byte[] file) {
        Sheet<BidName> sheet = BidName.FILE.read(fileName, file);
        return new ChangePreview(bids(auction).planWithdrawing(sheet.rows()), List.of());
    }

    List<OwnBid> replaceAll(Digest auction, ConfirmedChanges confirmed, boolean force) {
        return sendMany(auction, progress -> bids(auction).replaceAsPlanned(confirmed.changes(), force, progress));
    }

    /** A withdrawal that is stored but has no receipt is no failure here, since the desk goes on sending it. */
    Stored withdraw(Digest auction, Withdrawals withdrawals) {
        List<BidName> names = withdrawals.slots().stream()
                .map(slot -> BidName.of(slot.toString()))
                .toList();
        var _ = bids(auction).withdraw(names, Progress.NONE);
        return stored(auction);
    }

    Stored withdrawAll(Digest auction, ConfirmedChanges confirmed) {
        var _ = sendMany(auction, progress -> bids(auction).withdrawAsPlanned(confirmed.changes(), progress));
        return stored(auction);
    }

    OwnBid replace(Digest auction, Replacement change, boolean force) {
        return bids(auction)
                .replace(
                        change.slot().toString(),
                        Decimals.parse(change.amount()),
                        unlessBlank(change.deposit()),
                        force);
    }

    private CarryOver carryOver(Digest auction) {
        return bids(auction)
                .carryOver(Optional.empty(), new Consent(false, false))
                .orElse(new CarryOver(List.of(), 0, List.of()));
    }

    private Preview preview(Digest auction, List<Wish> wishes, List<String> ignored, boolean force) {
        Bids bids = bids(auction);
        return new Preview(bids.plan(wishes, force), ignored, bids.isOldCopy());
    }

    private <T> T sendMany(Digest auction, Function<Progress, T> work) {
        sendingTo.add(auction);
        try {
            return work.apply((done, total) -> sending = new Sending(done, total));
        } finally {
            sending = Sending.NOTHING;
            sendingTo.remove(auction);
        }
    }

    private Bids bids(Digest auction) {
        return trader.bids(auctions.get(auction));
    }

    private static Optional<Money> unlessBlank(String typed) {
        return typed.isBlank() ? Optional.empty() : Optional.of(Decimals.parse(typed));
    }
}
