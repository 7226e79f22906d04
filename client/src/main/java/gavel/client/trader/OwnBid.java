package gavel.client.trader;

import gavel.protocol.Money;
import gavel.protocol.api.Reason;
import gavel.protocol.lane.Rank;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import java.util.Locale;
import java.util.Optional;

/**
 * One of a trader's bids.
 *
 * @param line with the lot, it names the bid through all its changes
 * @param amount empty if it was sealed elsewhere, by a write-only program or under a key that the folder lacks
 * @param quantity the MW that it asks for. It is present on a divisible lot wherever the amount is
 * @param filled the MW that it won, once it is {@code REVEALED}
 * @param reference empty also if only another folder has the text. It still finds the bid
 * @param rank present if the trader holds a receipt
 * @param status its row's, once it is {@code REVEALED}
 * @param reason why it is {@code REFUSED}, or why validators have not taken it so far
 * @param change a later instruction for it that has no receipt
 * @param remark for people: what the state alone does not tell
 */
public record OwnBid(
        Digest slot,
        String lot,
        String line,
        Optional<Money> amount,
        Optional<Integer> quantity,
        Optional<Integer> filled,
        Money deposit,
        String reference,
        State state,
        Optional<Rank> rank,
        Optional<Status> status,
        Optional<Reason> reason,
        Optional<Change> change,
        Optional<String> remark) {

    public enum State {
        /** It, or a change to it, may or may not count. */
        UNCONFIRMED,
        REFUSED,
        ACKNOWLEDGED,
        REPLACED,
        WITHDRAWN,
        /** Its listing was cancelled. It counts only if it is placed again. */
        WAITING,
        REVEALED,
        /** Final: it does not count. */
        EXCLUDED
    }

    /**
     * A replacement or a withdrawal that has no receipt.
     *
     * @param amount a replacement's, if it can be read
     * @param failed it never counts. Otherwise it is pending
     * @param reason why it was refused, or has not been taken so far
     * @param inSet whether it is part of a book or another set, which may put another step on the line
     */
    public record Change(
            boolean withdrawal,
            Optional<Money> amount,
            Optional<Integer> quantity,
            boolean failed,
            Optional<Reason> reason,
            Digest slot,
            boolean inSet) {}

    /** Names its line. */
    public BidName name() {
        return BidName.onLine(lot, line);
    }

    /** For people: acknowledged, won, refused: the auction has closed. */
    public String describe() {
        return status.map(Status::toString).orElse(state.name().toLowerCase(Locale.ROOT))
                + reason.map(why -> (state == State.REFUSED ? ": " : ", not taken so far: ") + why.explanation())
                        .orElse("");
    }

    Optional<Ask> ask() {
        return amount.map(price -> new Ask(price, quantity));
    }

    /** For a request, which may have the text of a reference that the folder lacks. */
    OwnBid answering(String text, boolean unconfirmed) {
        return new OwnBid(
                slot,
                lot,
                line,
                amount,
                quantity,
                filled,
                deposit,
                reference.isEmpty() ? text : reference,
                unconfirmed ? State.UNCONFIRMED : state,
                rank,
                status,
                reason,
                change,
                remark);
    }

    /** The same once a revocation or a suspension has ended it, unless the trader had. */
    OwnBid barred() {
        if (state != State.ACKNOWLEDGED && state != State.UNCONFIRMED) {
            return this;
        }
        return new OwnBid(
                slot,
                lot,
                line,
                amount,
                quantity,
                filled,
                deposit,
                reference,
                State.EXCLUDED,
                Optional.empty(),
                status,
                Optional.empty(),
                Optional.empty(),
                Optional.of(View.BARRED));
    }

    @Override
    public String toString() {
        return "the bid in slot " + slot;
    }
}
