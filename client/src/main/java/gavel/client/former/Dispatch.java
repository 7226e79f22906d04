package gavel.client.former;

import gavel.client.Futures;
import gavel.client.former.BidStore.Sealed;
import gavel.client.former.Comparisons.Outcome;
import gavel.client.former.Sealing.Step;
import gavel.client.sheet.Mistakes;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.api.AccountInfo;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Takes an instruction to the point of sending: checks it, seals it and stores it, all or nothing. Hold no lock.
 *
 * <p>Sealing is the costly part, so it happens outside the store's lock. If the folder has changed by then, the instruction
 * is checked again under the lock, and only that second check counts.
 */
record Dispatch(Trader trader, Accesses accesses, Comparisons comparisons, BidStore store, Sealing sealing) {
    /** When an instruction waits for the folder to be compared with the cluster, which goes on while it is sealed. */
    enum Guard {
        /** It says nothing of earlier bids, and the trader has allowed whatever another copy may have placed. */
        NONE,
        /** It adds bids, which another copy may have placed. */
        BEFORE_STORING,
        /** The same, but only another copy's bid on the same lot is in the way. */
        BEFORE_STORING_FORCED,
        AFTER_SENDING
    }

    /**
     * @param adding the positions of the steps that add a bid
     * @param given when the trader asked for each of the first steps, if they are changes
     */
    record Plan(List<Step> steps, List<Integer> adding, List<Moment> given, Guard guard) {}

    /** @param entries one for each step */
    record Ready(List<Step> steps, List<Sealed> entries, Courier.Load load) {}

    /** All that a plan depends on, but for the access. */
    private record Basis(long storeChanges, long freeCents) {}

    private record Draft(SigningKey key, Supplier<Plan> planner, LongSupplier freeCents, Basis basis, Plan plan) {}

    /**
     * @param planner runs under the lock, and throws {@link Mistakes}
     * @param decisive what must have a receipt before the state of a step's entry is sure
     */
    Ready store(Function<Access, Plan> planner, Function<Sealed, Stream<Sealed>> decisive) {
        return store(draft(planner), decisive);
    }

    /** The same for changes that take no further funds. They wait for no validator. */
    Ready store(SigningKey key, Supplier<Plan> planner) {
        return store(draft(key, planner, () -> 0), Stream::of);
    }

    private Ready store(Draft draft, Function<Sealed, Stream<Sealed>> decisive) {
        Guard guard = draft.plan().guard();
        comparisons.use(draft.key());
        CompletableFuture<Outcome> compared =
                guard == Guard.NONE ? CompletableFuture.completedFuture(Outcome.WHOLE) : comparisons.next();
        List<Sealed> drafted = sealing.entries(draft.key(), draft.plan().steps());
        boolean cleared = isCleared(guard, compared);
        return store.locked(() -> {
            Plan plan = basis(draft.freeCents()).equals(draft.basis())
                    ? draft.plan()
                    : draft.planner().get();
            List<Step> steps = plan.steps();
            List<Sealed> entries = steps.equals(draft.plan().steps()) ? drafted : sealing.entries(draft.key(), steps);
            List<Sealed> fresh = new ArrayList<>();
            for (int i = 0; i < steps.size(); i++) {
                if (!(steps.get(i) instanceof Sealing.Stored)) {
                    fresh.add(entries.get(i));
                }
            }
            store.add(fresh);
            for (int i = 0; i < steps.size(); i++) {
                Sealed entry = entries.get(i);
                if (i < plan.given().size() && !(steps.get(i) instanceof Sealing.Overtaken)) {
                    store.given(entry, plan.given().get(i));
                } else if (!(steps.get(i) instanceof Sealing.Stored)
                        && entry.original().isPresent()) {
                    store.given(entry, trader.given());
                }
            }
            List<Sealed> added = plan.adding().stream().map(entries::get).toList();
            if (cleared || guard == Guard.NONE) {
                store.release(added);
            } else {
                store.hold(added, guard != Guard.BEFORE_STORING);
            }
            return new Ready(
                    steps,
                    entries,
                    Courier.Load.of(
                            store, entries.stream().flatMap(decisive).distinct().toList(), compared));
        });
    }

    /** Whether the comparison lets new bids go at once. A running program, or a forced command, may store them without. */
    private boolean isCleared(Guard guard, CompletableFuture<Outcome> compared) {
        if (guard != Guard.BEFORE_STORING && guard != Guard.BEFORE_STORING_FORCED) {
            return false;
        }
        Outcome outcome = comparisons.briefly(compared);
        if (outcome.isRefused() || (guard == Guard.BEFORE_STORING && !comparisons.wasWhole())) {
            outcome.require();
        }
        return outcome.isWhole();
    }

    /**
     * What the cluster said a while ago may let an entry through, since validators judge it again. It must not refuse one,
     * or answer an instruction that no validator will see.
     */
    private Draft draft(Function<Access, Plan> planner) {
        if (accesses.isRemembered()) {
            try {
                Access access = accesses.recent();
                Draft draft = draft(access, planner);
                // Another copy may have spent elsewhere what a withdrawal that was found since has freed.
                if (access.finds() == trader.finds()
                        && !draft.plan().steps().stream().allMatch(Sealing.Stored.class::isInstance)) {
                    return draft;
                }
            } catch (Mistakes _) {
                // It is found again below, unless the account has been credited since.
            }
            accesses.forget();
        }
        return checked(accesses.recent(), access -> draft(access, planner));
    }

    /**
     * Runs a check, and lets its {@link Mistakes} stand only after a comparison: the bids that are in the way, or that hold
     * the funds here or in another auction, may have been withdrawn from another copy of the folder.
     */
    <T> T checked(Access access, Function<Access, T> check) {
        try {
            return check.apply(access);
        } catch (Mistakes _) {
            comparisons.use(access.key());
            comparisons.beforeRefusing();
            for (AccountInfo.Admission admission : access.account().admissions()) {
                Digest auction = admission.auction();
                if (trader.folder().auctions().contains(auction) && trader.heldCents(auction) > 0) {
                    Comparisons theirs = trader.bids(
                                    Futures.await(trader.client().reader().auction(auction.toString())))
                            .comparisons();
                    if (!theirs.equals(comparisons)) {
                        theirs.beforeRefusing();
                    }
                }
            }
            return check.apply(accesses.current());
        }
    }

    private Draft draft(Access access, Function<Access, Plan> planner) {
        return draft(access.key(), () -> planner.apply(access), () -> access.freeCents(trader, store));
    }

    private Draft draft(SigningKey key, Supplier<Plan> planner, LongSupplier freeCents) {
        return store.locked(() -> new Draft(key, planner, freeCents, basis(freeCents), planner.get()));
    }

    private Basis basis(LongSupplier freeCents) {
        return new Basis(store.changes(), freeCents.getAsLong());
    }
}
