package gavel.client.former;

import gavel.client.former.BidStore.Sealed;
import gavel.protocol.api.Reason;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What the states of an auction's bids do not tell.
 *
 * @param withdrawals one for each bid whose latest change from this folder is a withdrawal
 * @param replaced the bids that a replacement put out, which the result calls withdrawn too
 * @param heldBack the bids that are not sent, since another copy of the folder may have placed them
 * @param unaffirmed the bids whose amount was asked for again, if that is not confirmed
 */
public record Remarks(
        List<Withdrawal> withdrawals,
        List<Digest> replaced,
        List<Digest> heldBack,
        List<Retry> retries,
        List<Unaffirmed> unaffirmed) {
    /** A bid, and why the request for its amount has not been taken so far. */
    public record Unaffirmed(Digest slot, Optional<Reason> objection) {}

    /** A replacement that was sealed anew and left out, with an earlier try of it that counts or may count. */
    public record Retry(Digest slot, Digest earlier) {}

    /**
     * A bid's withdrawal, as it stands.
     *
     * @param bids the slots of the bid and of all its changes
     * @param reason why it failed, or has not been taken so far
     */
    public record Withdrawal(List<Digest> bids, State state, Optional<Reason> reason) {}

    public enum State {
        PENDING,
        /** This very withdrawal has a receipt, or a later one of another copy has, and no form of the bid is left. */
        CONFIRMED,
        FAILED
    }

    private static final Set<Status> PUT_OUT = Set.of(Status.WITHDRAWN, Status.VOID, Status.UNFUNDED);

    /** Hold the lock. */
    static Remarks of(BidStore store) {
        Remarks all = new Remarks(
                new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (Family family : store.families().all()) {
            List<Sealed> members = family.members();
            Optional<Sealed> last = members.reversed().stream()
                    .filter(entry -> !store.isFound(entry))
                    .findFirst();
            last.filter(change ->
                            !change.isWithdrawal() && !family.bestTry(change).equals(change))
                    .ifPresent(change -> all.retries.add(new Retry(
                            change.slot(),
                            store.affirmed(family.bestTry(change)).slot())));
            last.filter(change -> store.isAffirmation(change)
                            && (store.receipt(change).isEmpty() || store.isUnchecked(change)))
                    .ifPresent(change -> all.unaffirmed.add(
                            new Unaffirmed(store.affirmed(change).slot(), store.objection(change))));
            last.filter(Sealed::isWithdrawal)
                    .map(family::bestTry)
                    .ifPresent(withdrawal -> all.withdrawals.add(new Withdrawal(
                            members.stream().map(Sealed::slot).toList(),
                            state(store, family, withdrawal),
                            store.refusal(withdrawal).or(() -> store.objection(withdrawal)))));
            boolean bidFollows = false;
            for (Sealed bid : members.reversed()) {
                Optional<Status> status =
                        status(store, bid).filter(_ -> bid.entry().isSealed(0));
                if (bidFollows && status.equals(Optional.of(Status.WITHDRAWN))) {
                    all.replaced.add(bid.slot());
                }
                bidFollows |= status.isPresent();
            }
        }
        store.held().stream()
                .filter(bid -> store.mayDouble(bid) && !store.families().of(bid).isOverridden(bid))
                .forEach(bid -> all.heldBack.add(bid.slot()));
        return all;
    }

    private static State state(BidStore store, Family family, Sealed withdrawal) {
        if (status(store, withdrawal).isPresent()) {
            boolean left = family.members().stream()
                    .filter(entry -> !entry.isWithdrawal())
                    .flatMap(bid -> status(store, bid).stream())
                    .anyMatch(status -> !PUT_OUT.contains(status));
            return left ? State.FAILED : State.CONFIRMED;
        }
        if (store.verdict(withdrawal).isPresent()) {
            return State.FAILED;
        }
        if (store.isGivenUp(withdrawal)) {
            Sealed theirs = family.foundChanges().getLast();
            return theirs.isWithdrawal() && store.receipt(theirs).isPresent() ? State.CONFIRMED : State.FAILED;
        }
        if (store.isUnconfirmed(withdrawal) || family.unfinished().findAny().isPresent()) {
            return State.PENDING;
        }
        return family.isWithdrawn() ? State.CONFIRMED : State.FAILED;
    }

    private static Optional<Status> status(BidStore store, Sealed entry) {
        return store.verdict(entry).orElse(null) instanceof Note.Revealed revealed
                ? Optional.of(revealed.row().status())
                : Optional.empty();
    }
}
