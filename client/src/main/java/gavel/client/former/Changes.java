package gavel.client.former;

import gavel.client.ClusterClock;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.former.BidStore.Sealed;
import gavel.client.former.Comparisons.Outcome;
import gavel.client.former.Revisions.FundsNeeded;
import gavel.client.former.Revisions.Target;
import gavel.client.former.Sealing.Step;
import gavel.client.sheet.Mistakes;
import gavel.client.trader.Progress;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Replaces and withdraws bids so that the trader's latest instruction stands. Hold no lock.
 *
 * <p>Unless it answers a preview, a change is sent at once, since asking first would delay it, and stop it while the quorum is lost. Its revision
 * follows the clock, and may still be too low beside another copy's. So the folder is compared with the cluster meanwhile,
 * and the change is sealed again if need be. It is confirmed only once it has both a receipt and a whole comparison.
 */
record Changes(
        Trader trader,
        AuctionStage stage,
        BidStore store,
        BidFinder finder,
        Revisions revisions,
        Dispatch dispatch,
        Courier courier,
        Lookups lookups) {
    /** @param changes one for each bid, whatever came of it, and the step behind each */
    record Made(List<Sealed> changes, List<Step> steps, Outcome comparison) {
        boolean isOvertaken(int position) {
            return steps.get(position) instanceof Sealing.Overtaken;
        }
    }

    Made replace(List<Repricing> repricings, boolean force, Progress progress) {
        List<BidName> names = repricings.stream().map(Repricing::bid).toList();
        return replace(names, find(names, Family::isWithdrawn), repricings, force, progress);
    }

    Made replaceAsPlanned(List<Bids.PlannedChange> plan, List<Repricing> repricings, boolean force, Progress progress) {
        return replace(List.of(), findAsPlanned(plan), repricings, force, progress);
    }

    Made withdrawAsPlanned(List<Bids.PlannedChange> plan, Progress progress) {
        return change(List.of(), renewing(findAsPlanned(plan)), this::withdrawing, progress);
    }

    /**
     * Throws {@link Mistakes} if a bid is no longer as the plan showed it. A bid that was shown as standing is withdrawn at
     * any price. It compares only briefly, since nothing is stored yet.
     */
    private List<Target> findAsPlanned(List<Bids.PlannedChange> plan) {
        List<Target> bids = find(
                plan.stream()
                        .map(change -> BidName.of(change.slot().toString()))
                        .toList(),
                _ -> false);
        int[] checked = IntStream.range(0, plan.size())
                .filter(i -> plan.get(i).to().isPresent() || plan.get(i).repeat())
                .toArray();
        if (checked.length > 0) {
            var _ = Comparisons.atMostBriefly(dispatch.comparisons().next());
        }
        List<String> mistakes = store.locked(() -> IntStream.of(checked)
                .mapToObj(i -> revisions.outdated(
                        store.families().of(bids.get(i).bid()),
                        plan.get(i).slot(),
                        plan.get(i).to()))
                .flatMap(Optional::stream)
                .toList());
        Mistakes.throwIfAny(Bids.NOTHING_SENT, mistakes);
        return bids;
    }

    private Made replace(
            List<BidName> names, List<Target> found, List<Repricing> repricings, boolean force, Progress progress) {
        askForReceipts(found, repricings);
        Made made = change(names, renewing(found), bids -> replacing(bids, repricings, force), progress);
        return withinFunds(made, found, repricings, progress);
    }

    private Made withinFunds(Made made, List<Target> bids, List<Repricing> repricings, Progress progress) {
        return new InheritedDeposits(trader, store, dispatch)
                .fit(
                        made,
                        repricings,
                        lighter -> change(
                                List.of(),
                                bids,
                                again -> afterSending(() -> replacing(again, lighter, true)),
                                progress));
    }

    /** The same for stored changes that have just been sent and compared. */
    void keepWithinFunds(List<Sealed> sent, Progress progress) {
        List<Target> bids = store.locked(() -> sent.stream()
                .filter(change -> store.isOwnBid(change)
                        && !store.isUnchecked(change)
                        && store.receipt(change).isPresent()
                        && store.families().of(change).last().equals(change))
                .map(change -> new Target(change, store.given(change).orElseThrow()))
                .toList());
        List<Sealed> changes = bids.stream().map(Target::bid).toList();
        List<Repricing> repricings = changes.stream()
                .map(change -> new Repricing(
                        BidName.of(change.slot().toString()), change.wish().amount(), Optional.empty()))
                .toList();
        Made made = new Made(
                changes, changes.stream().<Step>map(Sealing.Repeat::new).toList(), Outcome.WHOLE);
        var _ = withinFunds(made, bids, repricings, progress);
    }

    /** Of the bids in doubt that these repeat. One that did arrive then keeps its rank, if that is heard at once. */
    private void askForReceipts(List<Target> bids, List<Repricing> repricings) {
        List<Sealed> doubtful = store.locked(() -> IntStream.range(0, bids.size())
                .filter(i -> store.isOwnBid(bids.get(i).bid())
                        && bids.get(i)
                                .bid()
                                .wish()
                                .amount()
                                .equals(repricings.get(i).amount())
                        && !store.isAffirmation(bids.get(i).bid())
                        && !store.isHeld(bids.get(i).bid())
                        && store.isDoubtful(bids.get(i).bid()))
                .mapToObj(i -> bids.get(i).bid())
                .toList());
        if (!doubtful.isEmpty()) {
            lookups.receiptsSoon(doubtful);
        }
    }

    private static List<Target> renewing(List<Target> bids) {
        return bids.stream().map(Target::renewing).toList();
    }

    Made withdraw(List<BidName> names, Progress progress) {
        return change(names, renewing(find(names, _ -> false)), this::withdrawing, progress);
    }

    /** Goes by the folder alone, and sends nothing. */
    void storeWithdrawals(List<BidName> names) {
        Moment given = trader.given();
        List<Target> bids = finder.inStore(names).stream()
                .map(bid -> new Target(bid, given, true))
                .toList();
        if (!bids.isEmpty()) {
            var _ = withdrawing(bids);
        }
    }

    /** The instruction dates from this call, however long it then waits for the cluster. */
    List<Target> find(List<BidName> names, Predicate<Family> isGone) {
        Moment given = trader.given();
        return finder.find(names, isGone).stream()
                .map(bid -> new Target(bid, given))
                .toList();
    }

    /** Seals these stored changes again, above their rivals. */
    void sealAgain(List<Target> changes, Progress progress) {
        List<Target> withdrawals =
                changes.stream().filter(change -> change.bid().isWithdrawal()).toList();
        var _ = change(List.of(), withdrawals, this::withdrawing, progress);
        List<Target> prices =
                changes.stream().filter(change -> !change.bid().isWithdrawal()).toList();
        List<Repricing> repricings = store.locked(
                () -> prices.stream().map(Target::bid).map(revisions::again).toList());
        var _ = change(List.of(), prices, bids -> afterSending(() -> replacing(bids, repricings, true)), progress);
    }

    /** Repeats another copy's withdrawal of these bids, above each {@link Family#unwanted} replacement. */
    void withdrawUnwanted(List<Sealed> bids, Progress progress) {
        List<Target> unwanted = store.locked(() -> unwanted(bids).stream()
                .map(change -> new Target(change, store.given(change).orElseThrow()))
                .toList());
        var _ = change(
                List.of(), unwanted, targets -> storing(targets, () -> revisions.withdrawalsOver(targets)), progress);
    }

    /** Hold the lock. */
    List<Sealed> unwanted(List<Sealed> bids) {
        return store.foundCount() == 0
                ? List.of()
                : bids.stream()
                        .map(store.families()::of)
                        .distinct()
                        .flatMap(family -> family.unwanted().stream())
                        .toList();
    }

    /**
     * Withdraws for good each withdrawn bid on a lot where one of these now has a receipt. An old copy of the folder sends
     * its replacement before it has compared, and would otherwise bring that bid back beside the new one. The folder must
     * just have been compared.
     */
    void shutOutWithdrawn(List<Sealed> bids) {
        Moment now = trader.given();
        List<Target> withdrawn = store.locked(() -> bids.stream()
                .filter(bid -> store.isOwnBid(bid)
                        && store.receipt(bid).isPresent()
                        && store.families().stands(bid))
                .map(bid -> bid.wish().lot())
                .distinct()
                .flatMap(lot -> store.families().onLot(lot).stream())
                .filter(Sealed::isWithdrawal)
                .map(store.families()::of)
                .distinct()
                .filter(family -> family.isWithdrawn() && !Family.isLastPossible(family.last()))
                .map(family -> new Target(family.last(), now))
                .toList());
        try {
            var _ = change(
                    List.of(),
                    withdrawn,
                    targets -> storing(targets, () -> revisions.lastPossible(targets)),
                    Progress.NONE);
        } catch (ClusterException | UncheckedIOException _) {
            // The new bids stand all the same, and an old copy that does bring one back withdraws it once it has
            // compared.
        }
    }

    private Dispatch.Ready withdrawing(List<Target> bids) {
        return storing(bids, () -> revisions.withdrawals(bids));
    }

    /** For changes that take no further funds. */
    private Dispatch.Ready storing(List<Target> bids, Supplier<List<Step>> steps) {
        return dispatch.store(dispatch.comparisons().keyOf(bids.getFirst().bid()), () -> plan(bids, steps.get()));
    }

    /** Only the account's present key may ask for its funds, so it is not asked unless a deposit rises. */
    private Dispatch.Ready replacing(List<Target> bids, List<Repricing> repricings, boolean force) {
        Terms terms = dispatch.accesses().terms();
        try {
            return storing(bids, () -> revisions.replacements(terms, OptionalLong.empty(), bids, repricings, force));
        } catch (FundsNeeded _) {
            requireAccess(bids);
            return dispatch.store(
                    access -> {
                        OptionalLong freeCents = OptionalLong.of(access.freeCents(trader, store));
                        return plan(bids, revisions.replacements(terms, freeCents, bids, repricings, force));
                    },
                    Stream::of);
        }
    }

    /** A bare refusal would read as if the replacements that these bids have so far could not count. */
    private void requireAccess(List<Target> bids) {
        try {
            var _ = dispatch.accesses().recent();
        } catch (ClusterException e) {
            boolean sent = store.locked(() -> bids.stream()
                    .flatMap(bid -> store.families().of(bid.bid()).lastUnchecked().stream())
                    .anyMatch(change -> store.isOwnBid(change) && !store.isLeftOut(change)));
            throw sent && e.isRefusal()
                    ? new ClusterException(
                            true,
                            "what was sent may count, but its funds could not be checked (" + e.getMessage()
                                    + "). See 'gavel bid list'")
                    : e;
        }
    }

    /** What {@link #replace} would seal for these bids. */
    List<Step> previewReplacing(List<Target> bids, List<Repricing> repricings, boolean force) {
        Terms terms = dispatch.accesses().terms();
        try {
            return store.locked(() -> revisions.replacements(terms, OptionalLong.empty(), bids, repricings, force));
        } catch (FundsNeeded _) {
            return dispatch.checked(
                    dispatch.accesses().current(),
                    access -> store.locked(() -> revisions.replacements(
                            terms, OptionalLong.of(access.freeCents(trader, store)), bids, repricings, force)));
        }
    }

    private Dispatch.Plan plan(List<Target> bids, List<Step> steps) {
        return new Dispatch.Plan(
                Stream.concat(steps.stream(), bids.stream().map(Target::bid).flatMap(revisions::tidying))
                        .toList(),
                List.of(),
                bids.stream().map(Target::given).toList(),
                Dispatch.Guard.AFTER_SENDING);
    }

    /** @param names must still mean these bids once the folder has been compared */
    private Made change(
            List<BidName> names,
            List<Target> asked,
            Function<List<Target>, Dispatch.Ready> storing,
            Progress progress) {
        if (asked.isEmpty()) {
            return new Made(List.of(), List.of(), Outcome.WHOLE);
        }
        AuctionStage.requireOpen(stage.lastHeard());
        dispatch.accesses().identify();
        ClusterClock clock = trader.client().clock();
        List<Target> bids = dated(
                asked,
                Futures.join(clock.estimateNs()
                        .handle((ns, _) -> Optional.ofNullable(ns).map(it -> it - gavel.client.Times.nowNs()))
                        .completeOnTimeout(Optional.empty(), 250, java.util.concurrent.TimeUnit.MILLISECONDS)));
        Dispatch.Ready ready = storing.apply(bids);
        while (true) {
            List<Sealed> entries = ready.entries();
            List<Step> steps = ready.steps();
            List<Sealed> changes = IntStream.range(0, bids.size())
                    .filter(i -> !(steps.get(i) instanceof Sealing.Overtaken))
                    .mapToObj(entries::get)
                    .toList();
            Supplier<Boolean> fallShort =
                    () -> store.locked(() -> changes.stream().anyMatch(revisions::fallsShort));
            Outcome outcome = courier.deliver(ready.load(), fallShort::get, progress);
            if (ready.load().due().isEmpty() && outcome.isWhole()) {
                // No validator saw this instruction, so none could say that the auction is over.
                AuctionStage.requireOpen(stage.update());
            }
            try {
                if (store.locked(() -> isFinished(names, entries, bids.size(), changes))) {
                    return new Made(orEarlierTries(entries.subList(0, bids.size()), outcome), steps, outcome);
                }
                List<Target> again =
                        dated(bids, Optional.of(Futures.await(clock.estimateNs()) - gavel.client.Times.nowNs()));
                ready = afterSending(() -> storing.apply(again));
            } catch (ClusterException e) {
                if (e.isRefusal()) {
                    giveUpPrices(changes, progress);
                }
                throw e;
            }
        }
    }

    /** In place of each that was sealed anew and then refused, an earlier try that counts or may count. */
    private List<Sealed> orEarlierTries(List<Sealed> changes, Outcome comparison) {
        List<Sealed> all = store.locked(() -> changes.stream()
                .filter(store::isLeftOut)
                .flatMap(change -> store.families().of(change).earlierTries(change).stream())
                .toList());
        if (all.isEmpty()) {
            return changes;
        }
        lookups.receiptsIfAny(
                store.locked(() -> all.stream().filter(store::isDoubtful).toList()));
        return store.locked(() -> {
            var _ = store.check(comparison.isWhole() ? all : List.of());
            return changes.stream()
                    .map(change -> store.families().of(change).bestTry(change))
                    .toList();
        });
    }

    private static List<Target> dated(List<Target> bids, Optional<Long> aheadNs) {
        return bids.stream().map(bid -> bid.or(aheadNs)).toList();
    }

    /**
     * The trader is told that the command failed, so nothing may finish its replacements unasked. One that lacks only funds
     * may have been taken, and stays unconfirmed.
     */
    void giveUpPrices(List<Sealed> changes, Progress progress) {
        withdrawUnwanted(changes, progress);
        var _ = store.locked(() -> {
            changes.stream()
                    .filter(change ->
                            store.isOwnBid(change) && revisions.fallsShort(change) && !revisions.lacksOnlyFunds(change))
                    .forEach(store::giveUp);
            return changes;
        });
    }

    private boolean isFinished(List<BidName> names, List<Sealed> sent, int asked, List<Sealed> changes) {
        if (store.foundCount() > 0) {
            var _ = afterSending(() -> finder.inStore(names));
        }
        if (changes.stream().anyMatch(this::mayBeOvertaken)) {
            throw new ClusterException(
                    false,
                    "another copy of the folder has a change on its way that may be later: give the command again");
        }
        if (changes.stream().anyMatch(revisions::fallsShort)) {
            return false;
        }
        if (sent.stream().limit(asked).allMatch(change -> store.receipt(change).isPresent())
                && sent.stream().anyMatch(entry -> store.receipt(entry).isEmpty())) {
            throw new ClusterException(false, "an earlier amount may still stand: give the same command again");
        }
        return true;
    }

    /** Whether a rival has no stamp yet to say when it was made, and its revision allows that it was later. */
    private boolean mayBeOvertaken(Sealed change) {
        return revisions.fallsShort(change)
                && store.given(change).stream()
                        .anyMatch(given -> store.families().of(change).rivals(change).stream()
                                .anyMatch(rival -> store.isDoubtful(rival)
                                        && !Family.isLastPossible(rival)
                                        && rival.revision() > given.revision()));
    }

    /** The words of {@link Mistakes} would say that nothing was sent. */
    private static <T> T afterSending(Supplier<T> work) {
        try {
            return work.get();
        } catch (Mistakes e) {
            throw new ClusterException(
                    true,
                    "what was sent may not all stand, since another copy of the folder had made changes too ("
                            + e.all().getFirst() + "): put that right, and give the command again");
        }
    }
}
