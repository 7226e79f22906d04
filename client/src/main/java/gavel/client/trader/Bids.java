package gavel.client.trader;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.trader.BidStore.Sealed;
import gavel.client.trader.Sealing.Step;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.file.ReceiptFile;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * One account's bids in one auction. Every entry is on disk before it is sent, and every method is safe to repeat, after
 * a crash too. A bid is named by its reference, its lot or the start of its slot.
 */
public final class Bids {
    static final String NOTHING_SENT = "nothing was sent";

    /**
     * What placing some wishes did.
     *
     * @param bids one for each wish
     * @param repeats how many had been sealed before
     */
    public record Placed(List<OwnBid> bids, int repeats) {}

    /**
     * A wish that has passed the checks.
     *
     * @param repeat it was sealed before, and will not be again
     * @param beside standing bids of other amounts on its lot, ten at most. With any, it needs {@link Consent#further}
     */
    public record Planned(Wish wish, Money deposit, boolean repeat, List<OwnBid> beside) {}

    /**
     * A change that has passed the checks.
     *
     * @param slot the bid's, to name it by when the change is made
     * @param from the amount that stands, unless only another copy of the folder has it
     * @param to empty for a withdrawal
     * @param newDeposit present if it differs from the one that stands
     * @param repeat the change was made before, or changes nothing, and will not be sealed again
     */
    public record PlannedChange(
            Digest slot,
            String lot,
            String reference,
            Optional<Money> from,
            Optional<Money> to,
            Optional<Money> newDeposit,
            boolean repeat) {}

    /**
     * What withdrawing some bids did. One that is not {@code WITHDRAWN} may still count.
     *
     * @param unknown those that only another copy of the folder sealed
     */
    public record Withdrawn(List<OwnBid> bids, List<UnknownBid> unknown) {}

    private final AuctionStage stage;
    private final BidStore store;
    private final Accesses accesses;
    private final Courier courier;
    private final Lookups lookups;
    private final Dispatch dispatch;
    private final Placements placements;
    private final Changes changes;

    Bids(Trader trader, AuctionInfo auction, BidStore store) {
        Client client = trader.client();
        int shard = client.cluster().shardOf(trader.name());
        Bidding bidding = client.bidding(auction.id(), auction.closeNs(), shard);
        this.stage = new AuctionStage(client.reader(), auction);
        this.store = store;
        this.accesses = new Accesses(trader, stage);
        this.courier = new Courier(store, bidding, accesses);
        this.lookups = new Lookups(trader, stage, auction.id(), shard, store, bidding, new NextAnswer<>());
        this.dispatch =
                new Dispatch(trader, accesses, lookups, store, new Sealing(bidding.sealer(), auction.id(), shard));
        this.placements = new Placements(trader, store);
        this.changes = new Changes(trader, store, dispatch, courier);
    }

    /**
     * Starts reading the folder and asking the cluster what the next instruction will need, and returns at once. It is
     * optional, and any trouble shows when that instruction is given.
     */
    public void getReady() {
        var _ = accesses.ask();
        var _ = CompletableFuture.runAsync(
                () -> store.locked(() -> store.families().heldCents()), Thread::startVirtualThread);
    }

    /** Makes every check that {@link #place} would, but reports further bids and does not refuse them. It seals nothing. */
    public List<Planned> plan(List<Wish> wishes, boolean force) {
        Access access = accesses.current();
        if (store.locked(() -> Placements.isGuarded(Repeats.match(store, wishes), force))) {
            Futures.join(lookups.comparison(access.key()));
        }
        return store.locked(() -> {
            List<Repeats.Match> matches = Repeats.match(store, wishes);
            Iterator<Step> steps = placements
                    .plan(access, matches, new Consent(force, true))
                    .steps()
                    .iterator();
            return matches.stream()
                    .map(match -> new Planned(
                            match.wish(), steps.next().deposit(), match.stored().isPresent(), view(match.beside())))
                    .toList();
        });
    }

    /** Places each wish once, with no consent to further bids. */
    public Placed place(List<Wish> wishes, boolean force, Progress progress) {
        return place(wishes, new Consent(force, false), progress);
    }

    /** Places each wish once. If any has a mistake, none is sent. */
    public Placed place(List<Wish> wishes, Consent consent, Progress progress) {
        Dispatch.Ready ready = dispatch.store(
                access -> placements.plan(access, Repeats.match(store, wishes), consent), placements::decisive);
        courier.deliver(ready.due(), progress);
        return new Placed(view(ready.entries()), (int)
                ready.steps().stream().filter(Sealing.Repeat.class::isInstance).count());
    }

    /**
     * Puts a new bid in the place of one, in one step: if the new one is refused, the old one stands. It ranks as new, and
     * overrides every earlier change to the bid, whether or not those arrive.
     *
     * @param deposit empty to keep the old bid's
     */
    public OwnBid replace(String which, Money amount, Optional<Money> deposit, boolean force) {
        return replace(List.of(new Repricing(BidName.of(which), amount, deposit)), force, Progress.NONE)
                .getFirst();
    }

    /** Replaces many bids, and returns the new ones. If any has a mistake, none is sent. */
    public List<OwnBid> replace(List<Repricing> repricings, boolean force, Progress progress) {
        return view(changes.replace(repricings, force, progress));
    }

    /** Makes every check that {@link #replace} would. It seals nothing. */
    public List<PlannedChange> planReplacing(List<Repricing> repricings, boolean force) {
        List<Sealed> bids = changes.find(repricings.stream().map(Repricing::bid).toList());
        Access access = accesses.current();
        return store.locked(() -> planned(bids, changes.replacements(access, bids, repricings, force)));
    }

    /** The same for {@link #withdraw}. */
    public List<PlannedChange> planWithdrawing(List<BidName> names) {
        List<Sealed> bids = changes.find(names);
        return store.locked(() -> planned(bids, changes.withdrawals(bids)));
    }

    /** Withdraws many bids. If any name has a mistake, nothing is sent. */
    public Withdrawn withdraw(List<BidName> names, Progress progress) {
        return withdrawn(changes.withdraw(names, progress));
    }

    /** Withdraws a bid, and with it every replacement that may reach a validator. Throws if it gets no receipt. */
    public Withdrawn withdraw(BidName name) {
        Sealed withdrawal = changes.withdraw(List.of(name), Progress.NONE).getFirst();
        return store.locked(() -> {
            if (store.receipt(withdrawal).isEmpty()) {
                throw store.refusal(withdrawal)
                        .map(reason ->
                                new ClusterException(true, "the withdrawal was refused: " + reason.explanation()))
                        .orElseGet(() -> new ClusterException(false, "the withdrawal has no receipt yet: try again"));
            }
            return withdrawn(List.of(withdrawal));
        });
    }

    /** The same for a bid that this folder sealed. */
    public OwnBid withdraw(String which) {
        if (store.locked(() -> store.families().find(which).latestOwnBid().isEmpty())) {
            throw new IllegalArgumentException(
                    "this bid was sealed in another copy of the folder: withdraw it by a BidName");
        }
        return withdraw(BidName.of(which)).bids().getFirst();
    }

    /** Sends again the latest instruction for each bid, if it has neither a receipt nor a refusal. It seals nothing. */
    public void resend(Progress progress) {
        courier.deliver(
                store.locked(() -> store.families().all().stream()
                        .flatMap(Family::unfinished)
                        .toList()),
                progress);
    }

    /**
     * Every bid that this folder sealed, in that order. It first asks the cluster for the auction's stage, the fate of
     * the bids, and any entries that the folder lacks. It sends nothing.
     */
    public List<OwnBid> refresh(Progress progress) {
        AuctionInfo auction = stage.update();
        lookups.fates(auction, progress);
        lookups.unknownEntries();
        if (auction.stage() == Stage.SETTLED) {
            lookups.fates(auction, Progress.NONE);
        }
        return stored();
    }

    /** The same as the store has them, without the cluster. */
    public List<OwnBid> stored() {
        return view(store::isOwnBid);
    }

    /** The bids that another copy of the folder sealed, as far as the cluster has told of them. It asks nothing. */
    public List<UnknownBid> unknownBids() {
        return view(entry -> store.isFound(entry) && !entry.isWithdrawal()).stream()
                .map(UnknownBid::of)
                .toList();
    }

    /** This folder's bids that were meant to stand, in the order sealed, to place again after a postponement. */
    public List<Wish> standing() {
        return store.locked(() -> store.entries().stream()
                .filter(bid ->
                        store.isOwnBid(bid) && store.families().of(bid).meant().equals(Optional.of(bid)))
                .map(Sealed::wish)
                .map(wish -> Wish.of(wish.lot(), wish.amount(), wish.deposit(), wish.reference()))
                .toList());
    }

    /** The receipt of a bid's latest change: the bid, its replacement or its withdrawal. A slot names its own. */
    public ReceiptFile receipt(String which) {
        return store.locked(() -> {
            Sealed entry = store.families()
                    .bySlot(which)
                    .findFirst()
                    .orElseGet(() -> store.families().find(which).confirmed());
            return new ReceiptFile(
                    entry.slot(),
                    store.receipt(entry)
                            .orElseThrow(() -> new IllegalArgumentException("there is no receipt: the bid is "
                                    + view(entry).describe())));
        });
    }

    void hear(AuctionInfo auction) {
        stage.hear(auction);
    }

    private Withdrawn withdrawn(List<Sealed> withdrawals) {
        return store.locked(() -> {
            Withdrawn all = new Withdrawn(new ArrayList<>(), new ArrayList<>());
            for (Sealed withdrawal : withdrawals) {
                Family family = store.families().of(withdrawal);
                family.latestOwnBid()
                        .ifPresentOrElse(
                                bid -> all.bids().add(view(bid)),
                                () -> all.unknown().add(UnknownBid.of(view(family.latestBid()))));
            }
            return all;
        });
    }

    private List<PlannedChange> planned(List<Sealed> bids, List<Step> steps) {
        Iterator<Step> next = steps.iterator();
        return bids.stream()
                .map(bid -> {
                    Family family = store.families().of(bid);
                    Sealed old = family.latestBid();
                    Step step = next.next();
                    return new PlannedChange(
                            bid.slot(),
                            old.wish().lot(),
                            family.latestOwnBid().orElse(old).wish().reference(),
                            Optional.of(old.wish().amount()).filter(_ -> store.isOwnBid(old)),
                            step.amount(),
                            step.amount().map(_ -> step.deposit()).filter(deposit -> !deposit.equals(old.deposit())),
                            step instanceof Sealing.Repeat);
                })
                .toList();
    }

    private List<OwnBid> view(Predicate<Sealed> test) {
        return store.locked(() -> view(store.entries().stream().filter(test).toList()));
    }

    private List<OwnBid> view(List<Sealed> bids) {
        return store.locked(() -> bids.stream().map(this::view).toList());
    }

    private OwnBid view(Sealed bid) {
        return OwnBid.of(store, bid, stage.lastHeard().stage() == Stage.CANCELLED);
    }
}
