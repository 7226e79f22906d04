package gavel.client.former;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.Times;
import gavel.client.former.BidStore.Sealed;
import gavel.client.former.Revisions.Target;
import gavel.client.former.Sealing.Step;
import gavel.client.trader.Progress;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.file.Evidence;
import gavel.protocol.file.ReceiptFile;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
     * @param doubt why the states of those may be out of date, if no quorum could say. None is then {@code ACKNOWLEDGED}
     */
    public record Placed(List<OwnBid> bids, int repeats, Optional<String> doubt) {}

    /**
     * A wish that has passed the checks.
     *
     * @param repeat it was given before, and sending it adds no bid. One that was refused or held back is no repeat
     * @param beside other standing bids on its lot, ten at most. With any, it needs {@link Consent#further}
     * @param besideUnknown the same for those that another copy of the folder sealed
     */
    public record Planned(
            Wish wish, Money deposit, boolean repeat, List<OwnBid> beside, List<UnknownBid> besideUnknown) {}

    /**
     * A change that has passed the checks.
     *
     * @param slot the bid's, to name it by when the change is made
     * @param from the amount that stands, unless only another copy of the folder has it
     * @param to empty for a withdrawal
     * @param newDeposit present if it differs from the one that stands
     * @param repeat a quorum has shown that the change was made before, or changes nothing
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
     * What withdrawing some bids did. Each is {@code WITHDRAWN} if its withdrawal is confirmed, and may otherwise count.
     *
     * @param unknown those whose amount only another copy of the folder has
     */
    public record Withdrawn(List<OwnBid> bids, List<UnknownBid> unknown) {}

    private final AuctionStage stage;
    private final BidStore store;
    private final Views views;
    private final Accesses accesses;
    private final Lookups lookups;
    private final Comparisons comparisons;
    private final Courier courier;
    private final BidFinder finder;
    private final Changes changes;
    private final Leftovers leftovers;
    private final Placements placements;
    private final Postponement postponement;

    Bids(Trader trader, AuctionInfo auction, BidStore store) {
        Client client = trader.client();
        int shard = client.cluster().shardOf(trader.name());
        Bidding bidding = client.bidding(auction.id(), auction.closeNs(), shard);
        this.stage = new AuctionStage(client.reader(), auction);
        this.store = store;
        store.name(auction.name());
        this.views = new Views(store, stage);
        this.accesses = new Accesses(trader, stage);
        this.lookups = new Lookups(trader, auction.id(), shard, store, bidding);
        this.comparisons = new Comparisons(trader, stage, store, lookups);
        this.courier = new Courier(store, bidding, accesses, comparisons, lookups, stage);
        this.finder = new BidFinder(store, comparisons);
        Dispatch dispatch =
                new Dispatch(trader, accesses, comparisons, store, new Sealing(bidding.sealer(), auction.id(), shard));
        Revisions revisions = views.revisions();
        this.changes = new Changes(trader, stage, store, finder, revisions, dispatch, courier, lookups);
        this.leftovers = new Leftovers(trader, store, revisions, changes, lookups);
        this.placements = new Placements(trader, store, dispatch, courier, changes, leftovers, views);
        this.postponement = new Postponement(trader, stage, accesses, comparisons, views);
    }

    /**
     * Starts reading the folder and asking the cluster what the next instruction will need, and returns at once. It is
     * optional, and any trouble shows when that instruction is given.
     */
    public void getReady() {
        var _ = accesses.ask();
        var _ = postponement.earlier();
        var _ = CompletableFuture.runAsync(
                () -> store.locked(() -> store.families().heldCents()), Thread::startVirtualThread);
    }

    /** Makes every check that {@link #place} would, but reports further bids and does not refuse them. It seals nothing. */
    public List<Planned> plan(List<Wish> wishes, boolean force) {
        List<Optional<OwnBid>> takenBack = takenBack(wishes, new Consent(force, false));
        Iterator<Planned> rest =
                placements.preview(without(wishes, takenBack), force).iterator();
        return IntStream.range(0, wishes.size())
                .mapToObj(i -> takenBack
                        .get(i)
                        .map(bid -> new Planned(wishes.get(i), bid.deposit(), true, List.of(), List.of()))
                        .orElseGet(rest::next))
                .toList();
    }

    /** Places each wish once, with no consent to further bids. */
    public Placed place(List<Wish> wishes, boolean force, Progress progress) {
        return place(wishes, new Consent(force, false), progress);
    }

    /**
     * Places each wish once. If any has a mistake, none is sent. One that was withdrawn or replaced stays so, also if that
     * was before a postponement.
     */
    public Placed place(List<Wish> wishes, Consent consent, Progress progress) {
        List<Optional<OwnBid>> takenBack = takenBack(wishes, consent);
        Placed placed = placements.place(without(wishes, takenBack), consent, progress);
        Iterator<OwnBid> rest = placed.bids().iterator();
        return new Placed(
                takenBack.stream().map(bid -> bid.orElseGet(rest::next)).toList(),
                placed.repeats() + wishes.size() - placed.bids().size(),
                placed.doubt());
    }

    /**
     * What to place here after a postponement: the trader's last word on each bid in the latest cancelled listing that has
     * any of the account's. It seals nothing. Without {@link Consent#force}, a quorum must show that the folder lacks nothing.
     *
     * @param from a cancelled auction's name or id, or else those of this one's name since it was last held
     * @return empty if the account had no bid there
     */
    public Optional<CarryOver> carryOver(Optional<String> from, Consent consent) {
        return postponement.carryOver(from, consent);
    }

    /** The same with each bid that only the trader's consent keeps out, for a {@link #plan} to warn of. */
    public CarryOver carryOverAll() {
        return postponement.carryOverAll();
    }

    /**
     * Puts a new bid in the place of one, in one step: if the new one is refused, the old one stands. It ranks as new, and
     * overrides every earlier change to the bid, whether or not those arrive. If a later change is stored while it waits for
     * the cluster, it is never sealed, and is returned as replaced or withdrawn with a slot of zero.
     *
     * @param deposit empty to keep the old bid's
     */
    public OwnBid replace(String which, Money amount, Optional<Money> deposit, boolean force) {
        return replace(List.of(new Repricing(BidName.of(which), amount, deposit)), force, Progress.NONE)
                .getFirst();
    }

    /** Replaces many bids, and returns the new ones. If any has a mistake, none is sent. */
    public List<OwnBid> replace(List<Repricing> repricings, boolean force, Progress progress) {
        return replaced(repricings, changes.replace(repricings, force, progress));
    }

    private List<OwnBid> replaced(List<Repricing> repricings, Changes.Made made) {
        return store.locked(() -> IntStream.range(0, repricings.size())
                .mapToObj(i -> made.isOvertaken(i)
                        ? Views.overtaken(repricings.get(i), made.changes().get(i))
                        : views.answer(made.changes().get(i), made.comparison().isWhole()))
                .toList());
    }

    /**
     * Makes every change of a plan, repeats too. It compares for up to a second, and sends none if any copy of the folder is
     * then known to have changed one of the bids since.
     */
    public List<OwnBid> replaceAsPlanned(List<PlannedChange> plan, boolean force, Progress progress) {
        List<Repricing> repricings = plan.stream().map(Repricing::of).toList();
        return replaced(repricings, changes.replaceAsPlanned(plan, repricings, force, progress));
    }

    /** The same for a plan of withdrawals, which is out of date only if a bid that it showed as withdrawn has come back. */
    public Withdrawn withdrawAsPlanned(List<PlannedChange> plan, Progress progress) {
        return withdrawn(changes.withdrawAsPlanned(plan, progress));
    }

    /** Makes every check that {@link #replace} would. It seals nothing. */
    public List<PlannedChange> planReplacing(List<Repricing> repricings, boolean force) {
        boolean compared = compareToPlan();
        List<Target> bids = changes.find(repricings.stream().map(Repricing::bid).toList(), Family::isWithdrawn);
        List<Step> steps = changes.previewReplacing(bids, repricings, force);
        return store.locked(() -> planned(bids, steps, compared));
    }

    /** The same for {@link #withdraw}. */
    public List<PlannedChange> planWithdrawing(List<BidName> names) {
        boolean compared = compareToPlan();
        List<Target> bids = changes.find(names, _ -> false);
        return store.locked(() -> planned(bids, changes.revisions().withdrawals(bids), compared));
    }

    /** Whether the auction lists a lot of this name. */
    public boolean hasLot(String name) {
        return Futures.await(accesses.askTerms()).hasLot(name);
    }

    /** Withdraws many bids. If any name has a mistake, nothing is sent. */
    public Withdrawn withdraw(List<BidName> names, Progress progress) {
        return withdrawn(changes.withdraw(names, progress));
    }

    /** Withdraws a bid, and with it every replacement that may reach a validator. Throws unless that is confirmed. */
    public Withdrawn withdraw(BidName name) {
        Changes.Made made = changes.withdraw(List.of(name), Progress.NONE);
        Sealed withdrawal = made.changes().getFirst();
        return store.locked(() -> {
            if (!withdrawal.isWithdrawal()) {
                throw new ClusterException(
                        true, "the bid was not withdrawn, since it was replaced after that was asked");
            }
            if (store.receipt(withdrawal).isEmpty()) {
                throw store.refusal(withdrawal)
                        .map(reason ->
                                new ClusterException(true, "the withdrawal was refused: " + reason.explanation()))
                        .orElseGet(() -> new ClusterException(false, "the withdrawal has no receipt yet: try again"));
            }
            made.comparison().require();
            return withdrawn(made);
        });
    }

    /** The same for a bid that this folder sealed. */
    public OwnBid withdraw(String which) {
        Sealed bid = finder.find(List.of(BidName.of(which)), _ -> false).getFirst();
        if (store.locked(() -> store.families().of(bid).latestOwnBid().isEmpty())) {
            throw new IllegalArgumentException(
                    "this bid was sealed in another copy of the folder: withdraw it by a BidName");
        }
        return withdraw(BidName.of(which)).bids().getFirst();
    }

    /** Whether {@link #resend} has anything to do. It asks nothing. */
    public boolean hasUnfinished() {
        return store.locked(() -> !unfinished().isEmpty() || leftovers.areStuck(store.entries()));
    }

    /**
     * Finishes the latest instruction for each bid, if it is neither confirmed nor refused. A change is sealed again if
     * another copy of the folder had made one before it. Once bidding has closed, it only asks as {@link #refresh} does.
     */
    public void resend(Progress progress) {
        if (!hasUnfinished()) {
            return;
        }
        AuctionInfo auction = Times.nowNs() < stage.lastHeard().closeNs() ? stage.lastHeard() : stage.update();
        if (auction.stage() != Stage.OPEN) {
            var _ = refresh(progress);
            return;
        }
        Courier.Load stored = store.locked(() -> Courier.Load.of(store, unfinished(), comparisons.next()));
        Courier.Load load = leftovers.withoutDoubles(stored);
        Comparisons.Outcome outcome =
                courier.deliver(leftovers.withoutOutdated(load, List.of()), () -> false, progress);
        leftovers.overrule(store.locked(store::entries), progress);
        if (outcome.isWhole()) {
            changes.shutOutWithdrawn(
                    Stream.concat(load.due().stream(), load.held().stream()).toList());
            changes.keepWithinFunds(load.changes(), progress);
        }
    }

    /**
     * Every bid that this folder sealed, in that order. It first asks the cluster for the auction's stage, any entries that
     * the folder lacks, and the fate of the bids, and throws if one of those fails. It sends nothing.
     */
    public List<OwnBid> refresh(Progress progress) {
        AuctionInfo auction = stage.update();
        List<Sealed> given = store.locked(store::entries);
        Comparisons.Outcome outcome = comparisons.now();
        lookups.fates(auction, progress);
        outcome.require();
        var _ = store.locked(() -> store.check(given));
        return stored();
    }

    /**
     * Asks one validator for entries that the folder lacks, and compares with a quorum if it has any. That is cheap enough to
     * do every few seconds, but proves nothing if there are none.
     */
    public void glance(int validator) {
        comparisons.glance(validator);
    }

    /** Every bid that this folder sealed, as the store has them, without the cluster. */
    public List<OwnBid> stored() {
        return views.where(store::isOwnBid);
    }

    /** The bids that another copy of the folder sealed, as far as the cluster has told of them. It asks nothing. */
    public List<UnknownBid> unknownBids() {
        return views.where(entry -> store.isFound(entry) && !entry.isWithdrawal()).stream()
                .map(UnknownBid::of)
                .toList();
    }

    /** Whether the cluster has told of entries that the folder lacks. It asks nothing. */
    public boolean isOldCopy() {
        return store.locked(() -> store.foundCount() > 0);
    }

    /** As the store has them, without the cluster. */
    public Remarks remarks() {
        return store.locked(() -> Remarks.of(store));
    }

    /**
     * The receipt of a bid's latest change: the bid, its replacement or its withdrawal. A slot names its own. If that was
     * lost, then after the settlement it is the proof of its row.
     */
    public Evidence evidence(String which) {
        return new Proofs(store, stage, comparisons, lookups, views).of(which);
    }

    /** The same, but it throws if the receipt was lost. */
    public ReceiptFile receipt(String which) {
        if (evidence(which) instanceof ReceiptFile receipt) {
            return receipt;
        }
        throw new IllegalArgumentException("the receipt was lost, and the proof of the row serves in its place");
    }

    void storeWithdrawals(List<BidName> names) {
        changes.storeWithdrawals(names);
    }

    void hear(AuctionInfo auction) {
        stage.hear(auction);
    }

    Views views() {
        return views;
    }

    Comparisons comparisons() {
        return comparisons;
    }

    /** A held bid that has proved to be a possible double waits for the trader. */
    private List<Sealed> unfinished() {
        return store.families().all().stream()
                .flatMap(Family::unfinished)
                .filter(entry -> !store.mayDouble(entry))
                .toList();
    }

    private List<Optional<OwnBid>> takenBack(List<Wish> wishes, Consent consent) {
        AuctionStage.requireOpen(stage.lastHeard());
        var _ = accesses.ask();
        return postponement.takenBack(wishes, consent);
    }

    private static List<Wish> without(List<Wish> wishes, List<Optional<OwnBid>> takenBack) {
        return IntStream.range(0, wishes.size())
                .filter(i -> takenBack.get(i).isEmpty())
                .mapToObj(wishes::get)
                .toList();
    }

    /** A preview shows what stands as far as it can be known at once. The change itself is compared again. */
    private boolean compareToPlan() {
        AuctionStage.requireOpen(stage.lastHeard());
        return comparisons.briefly(comparisons.next()).isWhole();
    }

    /** Goes by each withdrawal itself, since the folder's own bid may have been overridden whatever came of that. */
    private Withdrawn withdrawn(Changes.Made made) {
        return store.locked(() -> {
            Withdrawn all = new Withdrawn(new ArrayList<>(), new ArrayList<>());
            for (Sealed withdrawal : made.changes()) {
                Family family = store.families().of(withdrawal);
                boolean done = withdrawal.isWithdrawal()
                        && made.comparison().isWhole()
                        && store.receipt(withdrawal).isPresent()
                        && !store.isUnchecked(withdrawal);
                Sealed bid = family.latestOwnBid().filter(_ -> done).orElse(family.latestBid());
                OwnBid view = views.of(bid);
                if (done
                        || (withdrawal.isWithdrawal()
                                && store.refusal(withdrawal).isEmpty())) {
                    view = view.as(done ? OwnBid.State.WITHDRAWN : OwnBid.State.UNCONFIRMED);
                }
                if (store.isOwnBid(bid)) {
                    all.bids().add(view);
                } else {
                    all.unknown().add(UnknownBid.of(view));
                }
            }
            return all;
        });
    }

    private List<PlannedChange> planned(List<Target> bids, List<Step> steps, boolean compared) {
        Iterator<Step> next = steps.iterator();
        return bids.stream()
                .map(Target::bid)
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
                            compared && (step instanceof Sealing.Repeat || step instanceof Sealing.Affirmation));
                })
                .toList();
    }
}
