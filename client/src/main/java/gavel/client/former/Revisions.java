package gavel.client.former;

import gavel.client.Times;
import gavel.client.former.BidStore.Sealed;
import gavel.client.former.Sealing.Step;
import gavel.client.sheet.Mistakes;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Change;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Works out what must be sealed for a change to override all else that the store knows of its bid. Hold the store's lock. */
record Revisions(BidStore store) {
    /**
     * @param given when the trader asked for the change
     * @param renews whether the same instruction, if it is stored from an earlier time, is sealed anew. Another copy may have
     *     made a change in between, and have yet to send it
     */
    record Target(Sealed bid, Moment given, boolean renews) {
        Target(Sealed bid, Moment given) {
            this(bid, given, false);
        }

        Target or(Optional<Long> presentAheadNs) {
            return new Target(bid, given.or(presentAheadNs), renews);
        }

        Target renewing() {
            return new Target(bid, given, true);
        }
    }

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
        // Rises that the folder counts as held, and that are checked only now.
        long uncheckedCents = 0;
        for (int i = 0; i < bids.size(); i++) {
            Family family = store.families().of(bids.get(i).bid());
            Repricing repricing = repricings.get(i);
            Sealed old = family.latestBid();
            Sealed last = family.last();
            Sealed meant = store.affirmed(last);
            boolean same = store.isOwnBid(meant)
                    && meant.wish().amount().equals(repricing.amount())
                    && meant.deposit().equals(repricing.deposit().orElse(old.deposit()));
            Optional<Sealed> later = overtaker(bids.get(i));
            Optional<String> outdated =
                    repricing.shown().flatMap(shown -> outdated(family, shown, Optional.of(repricing.amount())));
            if (later.isPresent()) {
                steps.add(new Sealing.Overtaken(later.get()));
            } else if (family.isWithdrawn() || Family.isLastPossible(last) || wouldDouble(old)) {
                mistakes.add(repricing.bid().mistake("the bid is withdrawn: place a new one, with another reference"));
            } else if (store.mayDouble(old)) {
                mistakes.add(
                        repricing
                                .bid()
                                .mistake(
                                        "the bid is held back, since another copy of the folder may have placed one on its lot: withdraw it"));
            } else if (outdated.isPresent()) {
                mistakes.add(outdated.get());
            } else if (same && store.isOwnBid(last) && isRepeatable(last, bids.get(i))) {
                steps.add(new Sealing.Repeat(last));
                raisesCents.add(Math.max(0, last.deposit().cents() - family.heldCents()));
            } else if (last.revision() >= Change.MAX_REVISION - 1) {
                mistakes.add(repricing
                        .bid()
                        .mistake("the bid has been changed too often: withdraw it, and place a new one"));
            } else if (same && store.receipt(meant).isPresent() && family.prevails(last)) {
                steps.add(
                        new Sealing.Affirmation(meant, next(family, bids.get(i).given())));
                raisesCents.add(Math.max(0, meant.deposit().cents() - family.heldCents()));
            } else {
                Optional<Money> unseen = family.unseenDeposit(last);
                long heldCents = unseen.map(Money::cents).orElse(family.heldCents());
                uncheckedCents += family.heldCents() - heldCents;
                Wish wish = new Wish(
                        old.wish().lot(),
                        repricing.amount(),
                        repricing
                                .deposit()
                                .or(() -> unseen.filter(deposit -> deposit.compareTo(repricing.amount()) > 0))
                                .or(old.wish()::deposit),
                        family.latestOwnBid().orElse(old).wish().reference(),
                        repricing.bid().row());
                terms.check(
                                wish,
                                Optional.of(old.deposit()),
                                Optional.of(next(family, bids.get(i).given())),
                                force,
                                mistakes)
                        .ifPresent(bid -> {
                            steps.add(bid);
                            raisesCents.add(Math.max(0, bid.deposit().cents() - heldCents));
                        });
            }
        }
        if (raisesCents.stream().anyMatch(cents -> cents > 0)) {
            Terms.checkFunds(raisesCents, freeCents.orElseThrow(FundsNeeded::new) + uncheckedCents, mistakes);
        }
        Mistakes.throwIfAny(Bids.NOTHING_SENT, mistakes);
        return steps;
    }

    /** Nothing sends one that was given up, so asking for the same again is a new change. */
    private boolean isRepeatable(Sealed last, Target target) {
        return store.families().of(last).prevails(last)
                && !store.isGivenUp(last)
                && !isOvertakenByEarlier(last)
                && !(target.renews() && last.revision() < target.given().revision());
    }

    /**
     * The mistake, if any copy has made another change since the preview than the one that it showed.
     *
     * @param to empty for a withdrawal
     */
    Optional<String> outdated(Family family, Digest shown, Optional<Money> to) {
        return family.changesAfter(shown)
                .filter(entry -> to.isEmpty()
                        ? !entry.isWithdrawal()
                        : !store.isOwnBid(entry) || !entry.wish().amount().equals(to.get()))
                .findFirst()
                .map(entry -> "the bid on " + entry.wish().lot() + " has a change that the preview did not show");
    }

    /** One step for each bid. */
    List<Step> withdrawals(List<Target> bids) {
        return bids.stream().map(this::withdrawal).toList();
    }

    private Step withdrawal(Target target) {
        Family family = store.families().of(target.bid());
        Optional<Sealed> later = overtaker(target);
        if (later.isPresent()) {
            return new Sealing.Overtaken(later.get());
        }
        return isWithdrawal(family.last()) && isRepeatable(family.last(), target)
                ? new Sealing.Repeat(family.last())
                : new Sealing.Withdrawal(family.latestBid(), next(family, target.given()));
    }

    /** The same for {@link Family#unwanted} replacements. Only another copy's later replacement overtakes these. */
    List<Step> withdrawalsOver(List<Target> changes) {
        return changes.stream()
                .map(target -> {
                    Sealed theirs =
                            store.families().of(target.bid()).foundChanges().getLast();
                    return theirs.isWithdrawal()
                            ? withdrawal(new Target(
                                    target.bid(), new Moment(target.given().localNs(), Optional.empty())))
                            : new Sealing.Overtaken(theirs);
                })
                .toList();
    }

    /** One step for each of these withdrawn bids, which puts it beyond any replacement. */
    List<Step> lastPossible(List<Target> bids) {
        return bids.stream()
                .map(target -> store.families().of(target.bid()))
                .<Step>map(family -> Family.isLastPossible(family.last())
                        ? new Sealing.Repeat(family.last())
                        : new Sealing.Withdrawal(
                                family.latestBid(),
                                new Change(family.nextChange().original(), Change.MAX_REVISION)))
                .toList();
    }

    /**
     * It outranks what the folder knows of and, by the time in its revision, what another copy may have left on its way.
     * Validators take an undated change's stamp for its date.
     */
    Change next(Family family, Moment given) {
        return family.nextChange()
                .at(family.members().stream()
                        .filter(entry -> entry.original().isPresent() && !Change.isDate(entry.revision()))
                        .flatMap(change -> store.receipt(change).stream())
                        .mapToLong(receipt -> receipt.rank().stampNs())
                        .reduce(given.clusterNs(), Math::max));
    }

    /** The last of these changes of another copy's that got its receipt after that moment, and may have been given after it. */
    Optional<Sealed> lastAfter(List<Sealed> others, Moment given) {
        return others.reversed().stream()
                .filter(other -> !given.isAfterDateOf(other)
                        && store.receipt(other)
                                .filter(receipt -> receipt.rank().stampNs() > given.clusterNs())
                                .isPresent())
                .findFirst();
    }

    /** Whether only its receipt, which it lacks so far, can show that it was not given after that moment. */
    boolean isUndated(Sealed other, Moment given) {
        return store.isDoubtful(other) && !given.isAfterDateOf(other);
    }

    /** Whether it is unconfirmed, and another copy has made a change that may be later, whatever their revisions. */
    boolean mayBeOutdated(Sealed change) {
        Moment given = store.given(change).orElse(Moment.UNKNOWN);
        return store.isUnconfirmed(change)
                && !store.isFound(change)
                && store.families().of(change).foundSince(change).stream()
                        .anyMatch(other ->
                                !given.isAfterDateOf(other) && !(other.isWithdrawal() && change.isWithdrawal()));
    }

    /**
     * A later change that was made while this one waited, here or in another copy. A time in the future only shows that the
     * clock was set back.
     */
    private Optional<Sealed> overtaker(Target target) {
        Family family = store.families().of(target.bid());
        Moment given = target.given();
        return family.lastGiven()
                .filter(change -> {
                    long atNs = store.given(change).orElseThrow().localNs();
                    return atNs > given.localNs() && atNs <= Times.nowNs();
                })
                .or(() -> given.aheadNs().flatMap(_ -> lastAfter(family.foundChanges(), given)));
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
                && (!family.prevails(change)
                        || isOvertakenByEarlier(change)
                        || family.sidelines().stream().anyMatch(entry -> !isWithdrawal(entry)));
    }

    /** If validators call it overtaken, the undated changes that the folder had before it. They take such a one's stamp for its date. */
    Stream<Sealed> undatedBefore(Sealed change) {
        if (!store.objection(change).equals(Optional.of(Reason.OVERTAKEN))) {
            return Stream.empty();
        }
        return store.families().onLot(change.wish().lot()).stream()
                .takeWhile(entry -> !entry.equals(change))
                .filter(entry -> entry.original().equals(change.original()) && !Change.isDate(entry.revision()));
    }

    private boolean isOvertakenByEarlier(Sealed change) {
        return undatedBefore(change)
                .flatMap(earlier -> store.receipt(earlier).stream())
                .anyMatch(receipt -> Change.revisionAt(receipt.rank().stampNs()) > change.revision());
    }

    /** Whether it overrides all else as it is, and waits only for a check of the funds. */
    boolean lacksOnlyFunds(Sealed change) {
        Family family = store.families().of(change);
        return family.overridesAll(change) && family.unseenDeposit(change).isPresent();
    }

    /** What asks for this stored replacement again. If it only kept the deposit that its folder knew, it names none. */
    Repricing again(Sealed change) {
        boolean kept = lacksOnlyFunds(change)
                && store.families()
                        .of(change)
                        .ownBids()
                        .anyMatch(other ->
                                !other.equals(change) && other.deposit().equals(change.deposit()));
        return new Repricing(
                BidName.of(change.slot().toString()),
                change.wish().amount(),
                Optional.of(change.deposit()).filter(_ -> !kept));
    }

    /** Whether replacing this bid would bring it back after another copy withdrew it, beside one that stands on its lot. */
    boolean wouldDouble(Sealed bid) {
        Family family = store.families().of(bid);
        return store.foundCount() > 0 && family.isWithdrawnElsewhere() && family.hasNeighbour();
    }

    /** Another copy's withdrawal is relied on only with its receipt. */
    private boolean isWithdrawal(Sealed entry) {
        return entry.isWithdrawal() && !(store.isFound(entry) && store.isDoubtful(entry));
    }
}
