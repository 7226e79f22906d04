package gavel.client.former;

import gavel.client.ClusterException;
import gavel.client.former.BidStore.Sealed;
import gavel.client.former.Comparisons.Outcome;
import gavel.client.former.Dispatch.Guard;
import gavel.client.former.Sealing.Step;
import gavel.client.sheet.Mistakes;
import gavel.client.trader.Progress;
import gavel.client.trader.Wish;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Places each wish once. Hold no lock. */
record Placements(
        Trader trader,
        BidStore store,
        Dispatch dispatch,
        Courier courier,
        Changes changes,
        Leftovers leftovers,
        Views views) {
    /** Makes every check, but reports further bids and does not refuse them. */
    List<Bids.Planned> preview(List<Wish> wishes, boolean force) {
        Access access = dispatch.accesses().current();
        Comparisons comparisons = dispatch.comparisons();
        comparisons.use(access.key());
        Outcome outcome = comparisons.briefly(comparisons.next());
        if (!force && !comparisons.wasWhole()) {
            outcome.require();
        }
        return dispatch.checked(access, current -> preview(current, wishes, force));
    }

    private List<Bids.Planned> preview(Access access, List<Wish> wishes, boolean force) {
        return store.locked(() -> {
            List<Repeats.Match> matches = Repeats.match(store, wishes);
            Iterator<Step> steps = plan(access, matches, new Consent(force, true), trader.given())
                    .steps()
                    .iterator();
            return matches.stream()
                    .map(match -> new Bids.Planned(
                            match.wish(),
                            steps.next().deposit(),
                            !match.adds(),
                            views.of(match.beside().stream()
                                    .filter(store::isOwnBid)
                                    .toList()),
                            match.beside().stream()
                                    .filter(store::isFound)
                                    .map(bid -> UnknownBid.of(views.of(bid)))
                                    .toList()))
                    .toList();
        });
    }

    Bids.Placed place(List<Wish> wishes, Consent consent, Progress progress) {
        Moment given = trader.given();
        Dispatch.Ready ready =
                dispatch.store(access -> plan(access, Repeats.match(store, wishes), consent, given), this::decisive);
        int repeats = (int)
                ready.steps().stream().filter(Sealing.Repeat.class::isInstance).count();
        Courier.Load load =
                repeats > 0 && !ready.load().due().isEmpty() ? leftovers.withoutDoubles(ready.load()) : ready.load();
        Outcome outcome = courier.deliver(leftovers.withoutOutdated(load, ready.entries()), () -> false, progress);
        if (repeats > 0 || !ready.load().changes().isEmpty()) {
            leftovers.overrule(ready.entries(), progress);
        }
        if (outcome.isWhole() && !consent.coversEverything()) {
            changes.shutOutWithdrawn(ready.entries());
        }
        return store.locked(() -> {
            List<Sealed> kept = load.held().stream().filter(store::mayDouble).toList();
            if (!kept.stream().allMatch(store::wasNeverSent)) {
                throw new ClusterException(
                        false,
                        ("%d of the bids have no receipt and may still count, but are held back, since this folder has proved to be an old copy. "
                                        + "See 'gavel bid list', and withdraw them or give them again")
                                .formatted(kept.size()));
            }
            if (!kept.isEmpty()) {
                throw new ClusterException(
                        true,
                        ("%d of the bids are stored and were not sent, since this folder has proved to be an old copy. "
                                        + "See 'gavel bid list', and withdraw them or give them again")
                                .formatted(kept.size()));
            }
            Iterator<Step> steps = ready.steps().iterator();
            List<OwnBid> bids = ready.entries().stream()
                    .map(bid -> views.asFarAsSure(bid, !(steps.next() instanceof Sealing.Repeat) || outcome.isWhole()))
                    .toList();
            return new Bids.Placed(bids, repeats, outcome.doubt());
        });
    }

    /** One step for each match. It throws {@link Mistakes}. Hold the lock. */
    private Dispatch.Plan plan(Access access, List<Repeats.Match> matches, Consent consent, Moment given) {
        List<String> mistakes = Repeats.mistakes(store, matches, consent);
        List<Step> steps = new ArrayList<>();
        List<Integer> adding = new ArrayList<>();
        List<Long> depositsCents = new ArrayList<>();
        for (Repeats.Match match : matches) {
            if (match.adds()) {
                adding.add(steps.size());
            }
            if (match.stored().isEmpty()) {
                access.terms()
                        .check(
                                match.wish(),
                                access.account().balance().deposit(),
                                match.displaces()
                                        .map(family -> changes.revisions().next(family, given)),
                                consent.force(),
                                mistakes)
                        .ifPresent(bid -> {
                            steps.add(bid);
                            depositsCents.add(bid.deposit().cents());
                        });
            } else {
                Sealed bid = match.stored().get();
                steps.add(new Sealing.Repeat(bid));
                if (store.families().isRefused(bid)) {
                    depositsCents.add(Math.max(
                            0, bid.deposit().cents() - store.families().of(bid).heldCents()));
                }
            }
        }
        Terms.checkFunds(depositsCents, access.freeCents(trader, store), mistakes);
        Mistakes.throwIfAny(Bids.NOTHING_SENT, mistakes);
        return new Dispatch.Plan(steps, adding, List.of(), guard(matches, consent));
    }

    /** A repeat is stored already, and is sent even without a quorum. But another copy may have changed it. */
    private static Guard guard(List<Repeats.Match> matches, Consent consent) {
        if (matches.stream().noneMatch(Repeats.Match::adds)) {
            return Guard.AFTER_SENDING;
        }
        if (!consent.coversOldCopy()) {
            return Guard.BEFORE_STORING;
        }
        boolean allNew = matches.stream()
                .allMatch(match -> match.stored().isEmpty() && match.displaces().equals(Optional.empty()));
        return allNew && consent.coversEverything() ? Guard.NONE : Guard.BEFORE_STORING_FORCED;
    }

    /** What must have a receipt before the bid's state is sure: the bid itself, or the change to it that is in doubt. */
    private Stream<Sealed> decisive(Sealed bid) {
        Family family = store.families().of(bid);
        if (!family.isOverridden(bid)) {
            return Stream.of(bid);
        }
        return family.stands(bid) ? family.unfinished() : Stream.empty();
    }
}
