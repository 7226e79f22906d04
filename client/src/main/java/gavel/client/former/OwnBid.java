package gavel.client.former;

import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.api.Reason;
import gavel.protocol.lane.Rank;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import java.util.Locale;
import java.util.Optional;

/**
 * One of a trader's bids as it stands.
 *
 * @param rank present if the trader holds a receipt. For a bid that was changed and came back, it is from its comeback
 * @param refusal why it is {@code REFUSED}
 * @param status its row's, once it is {@code REVEALED}
 * @param pending the trader's latest change to it, while that has neither a receipt nor a refusal
 * @param changeRefusal why the trader's latest change to it was refused, while it still stands
 * @param objection why validators have so far not taken it or its pending change. The reason can pass, so that may yet count
 */
public record OwnBid(
        Digest slot,
        String lot,
        Money amount,
        Money deposit,
        String reference,
        State state,
        Optional<Rank> rank,
        Optional<Reason> refusal,
        Optional<Status> status,
        Optional<Change> pending,
        Optional<Reason> changeRefusal,
        Optional<Reason> objection) {
    public enum Change {
        REPLACEMENT,
        WITHDRAWAL
    }

    public enum State {
        /** It or a change to it is stored, and perhaps sent, but has no receipt, or no quorum has said that the folder is up to date. */
        UNCONFIRMED,
        REFUSED,
        ACKNOWLEDGED,
        /** The replacement has a receipt. */
        REPLACED,
        /** The withdrawal has a receipt. */
        WITHDRAWN,
        REVEALED,
        /** Final: it is not in the revealed set, or the auction was cancelled. */
        EXCLUDED
    }

    /** For people: acknowledged, won, refused: the auction has closed. */
    public String describe() {
        return describe(state, status)
                + refusal.map(reason -> ": " + reason.explanation()).orElse("")
                + describeObjection();
    }

    /** To follow the state. It is empty if there is none. */
    public String describeObjection() {
        return objection
                .map(reason -> ", not taken so far: " + reason.explanation())
                .orElse("");
    }

    static String describe(State state, Optional<Status> status) {
        return status.map(Status::toString).orElse(state.name().toLowerCase(Locale.ROOT));
    }

    @Override
    public String toString() {
        return "the bid in slot " + slot;
    }

    OwnBid as(State other) {
        return new OwnBid(
                slot,
                lot,
                amount,
                deposit,
                reference,
                other,
                rank,
                refusal.filter(_ -> other == State.REFUSED),
                status,
                pending.filter(_ -> other == State.UNCONFIRMED),
                changeRefusal.filter(_ -> other != State.WITHDRAWN && other != State.REPLACED),
                objection.filter(_ -> other == State.UNCONFIRMED));
    }

    OwnBid withChangeRefusal(Optional<Reason> reason) {
        return new OwnBid(
                slot, lot, amount, deposit, reference, state, rank, refusal, status, pending, reason, objection);
    }

    static OwnBid of(BidStore store, BidStore.Sealed bid, boolean cancelled) {
        Family family = store.families().of(bid);
        Optional<Status> status = Optional.empty();
        State state = family.state(bid);
        if (store.verdict(bid).orElse(null) instanceof Note.Revealed revealed) {
            state = State.REVEALED;
            status = Optional.of(revealed.row().status());
        } else if (store.verdict(bid).orElse(null) instanceof Note.Excluded || (cancelled && family.stands(bid))) {
            state = State.EXCLUDED;
        }
        boolean stands = state == State.ACKNOWLEDGED || state == State.UNCONFIRMED;
        boolean competes = stands
                || status.filter(it -> it == Status.WON || it == Status.LOST).isPresent();
        TieRanks ranks = new TieRanks(store);
        Wish wish = bid.wish();
        return new OwnBid(
                bid.slot(),
                wish.lot(),
                wish.amount(),
                bid.deposit(),
                wish.reference(),
                state,
                competes ? ranks.ofStanding(bid) : ranks.own(bid),
                state == State.REFUSED ? store.refusal(bid) : Optional.empty(),
                status,
                family.meant()
                        .filter(change -> stands && family.isOverridden(bid) && store.isUnconfirmed(change))
                        .map(change -> change.isWithdrawal() ? Change.WITHDRAWAL : Change.REPLACEMENT),
                stands && !store.isAffirmation(family.last()) ? store.refusal(family.last()) : Optional.empty(),
                state == State.UNCONFIRMED ? store.objection(family.last()) : Optional.empty());
    }
}
