package gavel.client.former;

import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.former.BidStore.Sealed;
import gavel.client.former.Revisions.Target;
import gavel.client.trader.Progress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finishes the changes that a folder holds unconfirmed, or gives them up where the trader has since said otherwise from
 * another copy. Another copy's change with no receipt yet may be earlier or later, and leaves that open. Hold no lock.
 */
record Leftovers(Trader trader, BidStore store, Revisions revisions, Changes changes, Lookups lookups) {
    /** Whether {@link #overrule} has anything to do. Hold the lock. */
    boolean areStuck(List<Sealed> bids) {
        return !stuck(bids).isEmpty() || !changes.unwanted(bids).isEmpty();
    }

    /** Seals again this folder's unconfirmed changes to these bids, where another copy's earlier ones are in their way. */
    void overrule(List<Sealed> bids, Progress progress) {
        changes.withdrawUnwanted(bids, progress);
        List<Sealed> stuck = store.locked(() -> stuck(bids));
        if (stuck.isEmpty()) {
            return;
        }
        lookups.receiptsIfAny(store.locked(() -> stuck.stream()
                .flatMap(change -> store.families().of(change).rivals(change).stream())
                .filter(store::isDoubtful)
                .toList()));
        Optional<Long> aheadNs = aheadNs();
        sealAgain(store.locked(() -> givenLast(stuck(stuck), aheadNs)), progress);
    }

    /** One that cannot be stops no other. If it lacks only funds it stays unconfirmed, and otherwise it is given up, which throws. */
    private void sealAgain(List<Target> latest, Progress progress) {
        try {
            changes.sealAgain(latest, progress);
        } catch (ClusterException e) {
            if (!e.isRefusal()) {
                throw e;
            }
            AuctionStage.requireOpen(changes.stage().lastHeard());
            if (latest.size() == 1) {
                Sealed change = latest.getFirst().bid();
                if (store.locked(() -> revisions.lacksOnlyFunds(change))) {
                    return;
                }
                changes.giveUpPrices(List.of(change), progress);
                throw e;
            }
            try {
                sealAgain(latest.subList(0, latest.size() / 2), progress);
            } finally {
                sealAgain(latest.subList(latest.size() / 2, latest.size()), progress);
            }
        }
    }

    /**
     * The load without the stored changes that might undo a later one from another copy. They wait for the load's
     * comparison, and one that has been overridden since is given up. If no quorum answers, those go that can do no harm.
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
        boolean whole = Futures.join(load.compared()).isWhole();
        Set<Sealed> kept = giveUpOutdated(old);
        if (!whole) {
            kept.addAll(store.locked(
                    () -> old.stream().filter(this::needsComparison).toList()));
        }
        List<Sealed> due =
                load.due().stream().filter(entry -> !kept.contains(entry)).toList();
        return new Courier.Load(due, load.held(), load.changes(), load.compared());
    }

    /** Waits for the load's comparison, and holds back the bids on whose lots another copy has bid since their first try. */
    Courier.Load withoutDoubles(Courier.Load load) {
        var _ = Futures.join(load.compared());
        return store.locked(() -> new Courier.Load(
                load.due().stream().filter(entry -> !store.isHeld(entry)).toList(),
                Stream.concat(load.held().stream(), load.due().stream().filter(store::isHeld))
                        .toList(),
                load.changes(),
                load.compared()));
    }

    /** A withdrawal never costs money, and a revision that is no higher than its time yields to any later one. */
    private boolean needsComparison(Sealed change) {
        return !change.isWithdrawal()
                && change.revision() > store.given(change).orElseThrow().revision();
    }

    /** Returns those that must not be sent, as when the cluster cannot say when the other copy's were made. */
    private Set<Sealed> giveUpOutdated(Set<Sealed> all) {
        List<Sealed> old = store.locked(() -> all.stream()
                .filter(change ->
                        !store.families().of(change).foundSince(change).isEmpty())
                .toList());
        List<Sealed> others = store.locked(() -> old.stream()
                .flatMap(change -> store.families().of(change).foundSince(change).stream())
                .toList());
        if (others.isEmpty()) {
            return new HashSet<>();
        }
        Optional<Long> aheadNs;
        try {
            lookups.receipts(
                    store.locked(() -> others.stream().filter(store::isDoubtful).toList()), Progress.NONE);
            aheadNs = aheadNs();
        } catch (ClusterException _) {
            return new HashSet<>(old);
        }
        return store.locked(() -> {
            Set<Sealed> kept = new HashSet<>();
            for (Sealed change : old) {
                Family family = store.families().of(change);
                List<Sealed> unseen = family.foundSince(change);
                Moment given = given(change, aheadNs);
                if (family.isOutranked(change)) {
                    continue;
                }
                if (revisions.lastAfter(unseen, given).isPresent()) {
                    store.giveUp(change);
                    kept.add(change);
                } else if (family.doubles(change)
                        || unseen.stream().anyMatch(other -> revisions.isUndated(other, given))) {
                    kept.add(change);
                }
            }
            return kept;
        });
    }

    /** The folder's unconfirmed changes to these bids that a receipt alone would not make stand. Hold the lock. */
    private List<Sealed> stuck(List<Sealed> bids) {
        return bids.stream()
                .map(store.families()::of)
                .distinct()
                .flatMap(family -> family.lastUnchecked().stream())
                .filter(change -> !store.isHeld(change) && revisions.fallsShort(change))
                .toList();
    }

    /** Those that were given after all their rivals had receipts. */
    private List<Target> givenLast(List<Sealed> stuck, Optional<Long> aheadNs) {
        List<Target> latest = new ArrayList<>();
        for (Sealed change : stuck) {
            Family family = store.families().of(change);
            List<Sealed> rivals = family.rivals(change);
            Moment given = given(change, aheadNs);
            if ((!change.isWithdrawal() && (revisions.wouldDouble(change) || Family.isLastPossible(family.last())))
                    || revisions.lastAfter(rivals, given).isPresent()) {
                store.giveUp(change);
            } else if (rivals.stream().map(store::receipt).allMatch(Optional::isPresent)) {
                latest.add(new Target(change, given));
            }
        }
        return latest;
    }

    private Moment given(Sealed change, Optional<Long> presentAheadNs) {
        return store.given(change).orElseThrow().or(presentAheadNs);
    }

    private Optional<Long> aheadNs() {
        return Optional.of(Futures.await(trader.client().clock().estimateNs()) - gavel.client.Times.nowNs());
    }
}
