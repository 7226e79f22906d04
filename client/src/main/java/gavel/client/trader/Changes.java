package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.Times;
import gavel.client.sheet.Mistakes;
import gavel.client.trader.BidStore.Sealed;
import gavel.client.trader.Comparisons.Outcome;
import gavel.client.trader.Revisions.FundsNeeded;
import gavel.client.trader.Revisions.Target;
import gavel.client.trader.Sealing.Step;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Replaces and withdraws bids so that the trader's latest instruction stands. Hold no lock.
 *
 * <p>A change is sent at once, since asking first would delay it, and stop it while the quorum is lost. An old copy of the
 * folder may choose too low a revision, so the folder is compared with the cluster meanwhile, and the change is sealed
 * again if need be. It is confirmed only once it has both a receipt and a whole comparison.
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
        List<Target> bids = find(names, Family::isWithdrawn);
        return change(names, bids, () -> replacing(bids, repricings, force), progress);
    }

    Made withdraw(List<BidName> names, Progress progress) {
        List<Target> bids = find(names, _ -> false);
        return change(names, bids, () -> withdrawing(bids), progress);
    }

    /** The instruction dates from this call, however long it then waits for the cluster. */
    List<Target> find(List<BidName> names, Predicate<Family> isGone) {
        long givenNs = trader.givenNs();
        return finder.find(names, isGone).stream()
                .map(bid -> new Target(bid, givenNs))
                .toList();
    }

    /**
     * Seals again this folder's unconfirmed changes to these bids, where another copy's earlier ones are in their way.
     * A backup may hold a change that the trader has since overridden from the other copy, and that one is given up.
     */
    void overrule(List<Sealed> bids, Progress progress) {
        List<Sealed> stuck = store.locked(() -> stuck(bids));
        if (stuck.isEmpty()) {
            return;
        }
        lookups.receiptsIfAny(store.locked(() -> stuck.stream()
                .flatMap(change -> store.families().of(change).rivals(change).stream())
                .filter(store::isDoubtful)
                .toList()));
        long aheadNs = validatorsAheadNs();
        List<Target> latest = store.locked(() -> givenLast(stuck(stuck), aheadNs));
        List<Target> withdrawals =
                latest.stream().filter(change -> change.bid().isWithdrawal()).toList();
        var _ = change(List.of(), withdrawals, () -> withdrawing(withdrawals), progress);
        List<Target> prices =
                latest.stream().filter(change -> !change.bid().isWithdrawal()).toList();
        List<Repricing> repricings = prices.stream()
                .map(Target::bid)
                .map(change -> new Repricing(
                        BidName.of(change.slot().toString()),
                        change.wish().amount(),
                        change.wish().deposit()))
                .toList();
        var _ = change(List.of(), prices, () -> afterSending(() -> replacing(prices, repricings, true)), progress);
    }

    /**
     * The load without the stored changes that might undo a later one from another copy. That copy never saw them, so its
     * revision may be the lower. They wait for the load's comparison, and one that has been overridden since is given up.
     *
     * @param asked those that the trader has just asked for, which go whatever was done before
     */
    Courier.Load withoutOutdated(Courier.Load load, List<Sealed> asked) {
        Set<Sealed> old = new HashSet<>(load.changes());
        asked.forEach(old::remove);
        old.retainAll(new HashSet<>(load.due()));
        if (old.isEmpty()) {
            return load;
        }
        Set<Sealed> kept = Futures.join(load.compared()).isWhole() ? giveUpOutdated(old) : old;
        List<Sealed> due =
                load.due().stream().filter(entry -> !kept.contains(entry)).toList();
        return new Courier.Load(due, load.held(), load.changes(), load.compared());
    }

    /** Returns those that must not be sent, which are all if the cluster cannot say when the other copy's were made. */
    private Set<Sealed> giveUpOutdated(Set<Sealed> changes) {
        List<Sealed> others =
                store.locked(() -> changes.stream().flatMap(this::foundBeside).toList());
        if (others.isEmpty()) {
            return Set.of();
        }
        long aheadNs;
        try {
            lookups.receipts(
                    store.locked(() -> others.stream().filter(store::isDoubtful).toList()), Progress.NONE);
            aheadNs = validatorsAheadNs();
        } catch (ClusterException _) {
            return changes;
        }
        return store.locked(() -> {
            Set<Sealed> outdated = changes.stream()
                    .filter(change -> !store.families().of(change).isOutranked(change)
                            && cameAfter(foundBeside(change), change, aheadNs))
                    .collect(Collectors.toSet());
            outdated.forEach(store::giveUp);
            return outdated;
        });
    }

    private Stream<Sealed> foundBeside(Sealed change) {
        return store.families().of(change).members().stream().filter(store::isFound);
    }

    /** Whether any of the others got its receipt after the change was given. */
    private boolean cameAfter(Stream<Sealed> others, Sealed change, long aheadNs) {
        long givenNs = store.givenNs(change).orElseThrow();
        return others.flatMap(other -> store.receipt(other).stream())
                .anyMatch(receipt -> receipt.rank().stampNs() > givenNs + aheadNs);
    }

    /** The least difference between the clocks that the time of the question does not explain. */
    private long validatorsAheadNs() {
        long askedNs = System.nanoTime();
        long leastNs = Futures.await(trader.client().reader().clockNs()) - Times.nowNs();
        return Math.clamp(0, leastNs, leastNs + System.nanoTime() - askedNs);
    }

    /** The folder's unconfirmed changes to these bids that a receipt alone would not make stand. Hold the lock. */
    List<Sealed> stuck(List<Sealed> bids) {
        return bids.stream()
                .map(store.families()::of)
                .distinct()
                .flatMap(family -> family.lastUnchecked().stream())
                .filter(change -> !store.isHeld(change) && revisions.fallsShort(change))
                .toList();
    }

    /**
     * Those that were given after all their rivals had receipts. A rival with none yet leaves the question open.
     *
     * @param aheadNs how far the validators' clocks are ahead of this machine's
     */
    private List<Target> givenLast(List<Sealed> changes, long aheadNs) {
        List<Target> latest = new ArrayList<>();
        for (Sealed change : changes) {
            List<Sealed> rivals = store.families().of(change).rivals(change);
            if ((!change.isWithdrawal() && revisions.wouldDouble(change))
                    || cameAfter(rivals.stream(), change, aheadNs)) {
                store.giveUp(change);
            } else if (rivals.stream().map(store::receipt).allMatch(Optional::isPresent)) {
                latest.add(new Target(change, store.givenNs(change).orElseThrow()));
            }
        }
        return latest;
    }

    private Dispatch.Ready withdrawing(List<Target> bids) {
        return dispatch.store(
                dispatch.comparisons().keyOf(bids.getFirst().bid()), () -> plan(bids, revisions.withdrawals(bids)));
    }

    /** Only the account's present key may ask for its funds, so it is not asked unless a deposit rises. */
    private Dispatch.Ready replacing(List<Target> bids, List<Repricing> repricings, boolean force) {
        Terms terms = dispatch.accesses().terms();
        try {
            return dispatch.store(
                    dispatch.comparisons().keyOf(bids.getFirst().bid()),
                    () -> plan(bids, revisions.replacements(terms, OptionalLong.empty(), bids, repricings, force)));
        } catch (FundsNeeded _) {
            return dispatch.store(
                    access -> {
                        OptionalLong freeCents = OptionalLong.of(access.freeCents(trader, store));
                        return plan(bids, revisions.replacements(terms, freeCents, bids, repricings, force));
                    },
                    Stream::of);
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
                bids.stream().map(Target::givenNs).toList(),
                Dispatch.Guard.AFTER_SENDING);
    }

    /** @param names must still mean these bids once the folder has been compared */
    private Made change(List<BidName> names, List<Target> bids, Supplier<Dispatch.Ready> storing, Progress progress) {
        if (bids.isEmpty()) {
            return new Made(List.of(), List.of(), Outcome.WHOLE);
        }
        AuctionStage.requireOpen(stage.lastHeard());
        dispatch.accesses().identify();
        Dispatch.Ready ready = storing.get();
        while (true) {
            List<Sealed> changes = ready.entries().subList(0, bids.size());
            Supplier<Boolean> fallShort =
                    () -> store.locked(() -> changes.stream().anyMatch(revisions::fallsShort));
            Outcome outcome = courier.deliver(ready.load(), fallShort::get, progress);
            if (ready.load().due().isEmpty() && outcome.isWhole()) {
                // No validator saw this instruction, so none could say that the auction is over.
                AuctionStage.requireOpen(stage.update());
            }
            List<Sealed> sent = ready.entries();
            try {
                if (store.locked(() -> isFinished(names, sent, changes))) {
                    return new Made(changes, ready.steps(), outcome);
                }
                ready = afterSending(storing);
            } catch (ClusterException e) {
                if (e.isRefusal()) {
                    giveUpPrices(changes);
                }
                throw e;
            }
        }
    }

    /** The trader is told that the command failed, so nothing may finish its replacements unasked. */
    private void giveUpPrices(List<Sealed> changes) {
        var _ = store.locked(() -> {
            changes.stream()
                    .filter(change -> store.isOwnBid(change) && revisions.fallsShort(change))
                    .forEach(store::giveUp);
            return changes;
        });
    }

    private boolean isFinished(List<BidName> names, List<Sealed> sent, List<Sealed> changes) {
        if (store.foundCount() > 0) {
            var _ = afterSending(() -> finder.inStore(names));
        }
        if (changes.stream().anyMatch(revisions::fallsShort)) {
            return false;
        }
        if (changes.stream().allMatch(change -> store.receipt(change).isPresent())
                && sent.stream().anyMatch(entry -> store.receipt(entry).isEmpty())) {
            throw new ClusterException(false, "an earlier amount may still stand: give the same command again");
        }
        return true;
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
