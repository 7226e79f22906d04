package gavel.client.trader;

import gavel.client.Futures;
import gavel.client.sheet.Mistakes;
import gavel.client.trader.BidStore.Sealed;
import gavel.client.trader.Sealing.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Takes an instruction to the point of sending: checks it, seals it and stores it, all or nothing. Hold no lock.
 *
 * <p>Sealing is the costly part, so it happens outside the store's lock. If the folder has changed by then, the instruction
 * is checked again under the lock, and only that second check counts.
 */
record Dispatch(Trader trader, Accesses accesses, Lookups lookups, BidStore store, Sealing sealing) {
    /** When an instruction waits for the folder to be compared with the cluster, which goes on while it is sealed. */
    enum Guard {
        NONE,
        BEFORE_STORING,
        AFTER_SENDING
    }

    record Plan(List<Step> steps, Guard guard) {}

    /**
     * @param entries one for each step
     * @param due those to send
     */
    record Ready(CompletableFuture<?> compared, List<Step> steps, List<Sealed> entries, List<Sealed> due) {}

    /** All that a plan depends on, but for the access. */
    private record Basis(long storeChanges, long freeCents) {}

    private record Draft(Access access, Basis basis, Plan plan) {}

    /**
     * @param planner runs under the lock, and throws {@link Mistakes}
     * @param decisive what must have a receipt before the state of a step's entry is sure
     */
    Ready store(Function<Access, Plan> planner, Function<Sealed, Stream<Sealed>> decisive) {
        Draft draft = draft(planner);
        Access access = draft.access();
        CompletableFuture<?> compared = draft.plan().guard() == Guard.NONE
                ? CompletableFuture.completedFuture(null)
                : lookups.comparison(access.key());
        List<Sealed> drafted = sealing.entries(access.key(), draft.plan().steps());
        if (draft.plan().guard() == Guard.BEFORE_STORING) {
            Futures.join(compared);
        }
        return store.locked(() -> {
            List<Step> steps = (basis(access).equals(draft.basis()) ? draft.plan() : planner.apply(access)).steps();
            List<Sealed> entries = steps.equals(draft.plan().steps()) ? drafted : sealing.entries(access.key(), steps);
            List<Sealed> fresh = new ArrayList<>();
            for (int i = 0; i < steps.size(); i++) {
                if (!(steps.get(i) instanceof Sealing.Repeat)) {
                    fresh.add(entries.get(i));
                }
            }
            store.add(fresh);
            return new Ready(
                    compared,
                    steps,
                    entries,
                    store.sending(entries.stream().flatMap(decisive).distinct().toList()));
        });
    }

    /**
     * What the cluster said a while ago may let an entry through, since validators judge it again. It must not refuse one,
     * or answer an instruction that no validator will see.
     */
    private Draft draft(Function<Access, Plan> planner) {
        if (accesses.isRemembered()) {
            try {
                Draft draft = draft(accesses.recent(), planner);
                if (!draft.plan().steps().stream().allMatch(Sealing.Repeat.class::isInstance)) {
                    return draft;
                }
            } catch (Mistakes _) {
                // It is found again below, unless the account has been credited since.
            }
            accesses.forget();
        }
        return draft(accesses.recent(), planner);
    }

    private Draft draft(Access access, Function<Access, Plan> planner) {
        return store.locked(() -> new Draft(access, basis(access), planner.apply(access)));
    }

    private Basis basis(Access access) {
        return new Basis(store.changes(), access.freeCents(trader, store));
    }
}
