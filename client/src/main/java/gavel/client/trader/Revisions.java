package gavel.client.trader;

import gavel.client.Times;
import gavel.client.sheet.Mistakes;
import gavel.client.trader.BidStore.Sealed;
import gavel.client.trader.Sealing.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Works out what must be sealed for a change to override all else that the store knows of its bid. Hold the store's lock. */
record Revisions(BidStore store) {
    /** @param givenNs when the trader asked for the change, by this machine's clock */
    record Target(Sealed bid, long givenNs) {}

    /** Ends a plan that was tried without the account's funds, and needs them. */
    static final class FundsNeeded extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /**
     * One step for each bid. It throws {@link Mistakes}.
     *
     * @param freeCents if it is empty and a deposit rises, it throws {@link FundsNeeded}
     */
    List<Step> replacements(
            Terms terms, OptionalLong freeCents, List<Target> bids, List<Repricing> repricings, boolean force) {
        List<String> mistakes = new ArrayList<>();
        List<Step> steps = new ArrayList<>();
        // Replacements arrive in any order, so one that lowers its deposit cannot pay for one that raises it.
        List<Long> raisesCents = new ArrayList<>();
        for (int i = 0; i < bids.size(); i++) {
            Family family = store.families().of(bids.get(i).bid());
            Repricing repricing = repricings.get(i);
            Sealed old = family.latestBid();
            Sealed last = family.last();
            if (isOvertaken(bids.get(i))) {
                steps.add(new Sealing.Overtaken(family.lastGiven().orElseThrow()));
            } else if (family.isWithdrawn() || wouldDouble(old)) {
                mistakes.add(repricing.bid().mistake("the bid is withdrawn: place a new one, with another reference"));
            } else if (isOutdated(family, repricing)) {
                mistakes.add(
                        "the bid on " + old.wish().lot() + " has been changed since the preview: preview it again");
            } else if (store.isOwnBid(last)
                    && family.prevails(last)
                    && last.wish().amount().equals(repricing.amount())
                    && last.deposit().equals(repricing.deposit().orElse(old.deposit()))) {
                steps.add(new Sealing.Repeat(last));
                raisesCents.add(Math.max(0, last.deposit().cents() - family.heldCents()));
            } else {
                Wish wish = new Wish(
                        old.wish().lot(),
                        repricing.amount(),
                        repricing.deposit().or(old.wish()::deposit),
                        family.latestOwnBid().orElse(old).wish().reference(),
                        repricing.bid().row());
                terms.check(wish, Optional.of(old.deposit()), Optional.of(family.nextChange()), force, mistakes)
                        .ifPresent(bid -> {
                            steps.add(bid);
                            raisesCents.add(Math.max(0, bid.deposit().cents() - family.heldCents()));
                        });
            }
        }
        if (raisesCents.stream().anyMatch(cents -> cents > 0)) {
            Terms.checkFunds(raisesCents, freeCents.orElseThrow(FundsNeeded::new), mistakes);
        }
        Mistakes.throwIfAny(Bids.NOTHING_SENT, mistakes);
        return steps;
    }

    /** Whether the folder has made another change than this one since its preview. */
    private boolean isOutdated(Family family, Repricing repricing) {
        return repricing.shown().stream()
                .flatMap(shown -> family.members().stream()
                        .dropWhile(entry -> !entry.slot().equals(shown))
                        .skip(1))
                .filter(entry -> !store.isFound(entry))
                .anyMatch(
                        entry -> entry.isWithdrawal() || !entry.wish().amount().equals(repricing.amount()));
    }

    /** One step for each bid. */
    List<Step> withdrawals(List<Target> bids) {
        return bids.stream().map(this::withdrawal).toList();
    }

    private Step withdrawal(Target target) {
        Family family = store.families().of(target.bid());
        if (isOvertaken(target)) {
            return new Sealing.Overtaken(family.lastGiven().orElseThrow());
        }
        return isWithdrawal(family.last()) && family.prevails(family.last())
                ? new Sealing.Repeat(family.last())
                : new Sealing.Withdrawal(family.latestBid(), family.nextChange());
    }

    /** Whether a later change was stored while this one waited. A time in the future only shows that the clock was set back. */
    private boolean isOvertaken(Target target) {
        return store.families()
                .of(target.bid())
                .lastGiven()
                .flatMap(store::givenNs)
                .filter(atNs -> atNs > target.givenNs() && atNs <= Times.nowNs())
                .isPresent();
    }

    /** What else must arrive for a bid's last change to stand alone. Only folders of older releases lead to any. */
    Stream<Step> tidying(Sealed bid) {
        Family family = store.families().of(bid);
        Stream<Step> sidelines = family.sidelines().stream()
                .map(entry -> isWithdrawal(entry)
                        ? new Sealing.Repeat(entry)
                        : new Sealing.Withdrawal(family.latestBid(), Family.after(entry)));
        return family.last().revision() > 0 || !family.last().isWithdrawal()
                ? sidelines
                : Stream.concat(
                        sidelines, family.ends().filter(Sealed::isWithdrawal).map(Sealing.Repeat::new));
    }

    /** Whether this is the folder's latest change to its bid, and would not stand alone even with a receipt. */
    boolean fallsShort(Sealed change) {
        Family family = store.families().of(change);
        return !family.isFollowedHere(change)
                && (!family.prevails(change) || family.sidelines().stream().anyMatch(entry -> !isWithdrawal(entry)));
    }

    /** Whether replacing this bid would bring it back after another copy withdrew it, beside one that stands on its lot. */
    boolean wouldDouble(Sealed bid) {
        Families families = store.families();
        Family family = families.of(bid);
        return store.foundCount() > 0
                && family.isWithdrawnElsewhere()
                && families.onLot(bid.wish().lot()).stream()
                        .anyMatch(other -> !families.of(other).equals(family) && families.stands(other));
    }

    /** Another copy's withdrawal is relied on only with its receipt. */
    private boolean isWithdrawal(Sealed entry) {
        return entry.isWithdrawal() && !(store.isFound(entry) && store.isDoubtful(entry));
    }
}
