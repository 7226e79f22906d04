package gavel.client.trader;

import gavel.protocol.Money;
import gavel.protocol.bid.Line;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a request would do.
 *
 * @param steps in the request's order: one for each row that has no mistake, and for each bid that a book or a lot's withdrawal ends
 * @param mistakes with any, nothing is sent, whatever the consent
 * @param doubt why it may be out of date, if no quorum could be read
 * @param exposure under a credit limit, the most that the bids in this auction could be charged afterwards, if that is known
 */
public record Plan(List<Step> steps, List<String> mistakes, Optional<String> doubt, Optional<Money> exposure) {
    public enum Action {
        PLACE,
        REPLACE,
        /** A replacement with the amount and deposit that the bid has. It is sealed again, and keeps its place in a tie. */
        KEEP,
        WITHDRAW,
        /** It stands already, so it is no new instruction. */
        REPEAT,
        /** A bid that waits is placed again. */
        CARRY,
        /** Nothing is sent for it, as for a bid that is void. */
        LEAVE_OUT
    }

    /**
     * What is done about one bid.
     *
     * @param from the bid as it was when this was planned, if there was one
     * @param latest the slot of the last word on its line then, for {@link Consent#shown}
     * @param amount empty for a withdrawal, and for a bid whose amount cannot be read
     * @param beside the account's other bids on the lot that a new one would stand beside, ten at most
     * @param slips also those that have consent. One without it stops the request, unless the step is left out
     * @param whyLeftOut empty if the request itself left it out
     * @param ranksAnew whether a book moves it unchanged from another line, which costs it its place in a tie
     */
    public record Step(
            Action action,
            String lot,
            String line,
            String reference,
            Optional<OwnBid> from,
            Optional<Digest> latest,
            Optional<Money> amount,
            Optional<Integer> quantity,
            Money deposit,
            List<OwnBid> beside,
            List<Slip> slips,
            Optional<String> whyLeftOut,
            boolean ranksAnew) {
        /** Names its line, for the request that confirms a preview. */
        public BidName name() {
            return BidName.onLine(lot, line);
        }

        /** @param from the bid that it is about */
        static Step on(
                LineView line,
                Action action,
                Optional<Word> from,
                String reference,
                Optional<Ask> ask,
                Money deposit,
                List<Slip> slips) {
            return new Step(
                    action,
                    line.id().lot(),
                    line.id().line().toString(),
                    reference,
                    from.map(line::bid),
                    line.top().map(top -> top.slot),
                    ask.map(Ask::price),
                    ask.flatMap(Ask::quantity),
                    deposit,
                    List.of(),
                    slips,
                    Optional.empty(),
                    false);
        }

        static Step withdrawing(LineView line, String reference) {
            return on(line, Action.WITHDRAW, line.shown(), reference, Optional.empty(), Money.ZERO, List.of());
        }

        LineId id() {
            return new LineId(lot, Line.parse(line));
        }

        Optional<Ask> ask() {
            return amount.map(price -> new Ask(price, quantity));
        }

        Step leftOut(Optional<String> why) {
            return with(Action.LEAVE_OUT, from, beside, slips, why, ranksAnew);
        }

        Step with(Slip slip) {
            return with(
                    action,
                    from,
                    beside,
                    Stream.concat(slips.stream(), Stream.of(slip)).toList(),
                    whyLeftOut,
                    ranksAnew);
        }

        Step placedBeside(List<OwnBid> others) {
            return with(action, from, others, slips, whyLeftOut, ranksAnew);
        }

        Step about(OwnBid bid) {
            return with(action, Optional.of(bid), beside, slips, whyLeftOut, ranksAnew);
        }

        Step rankingAnew() {
            return with(action, from, beside, slips, whyLeftOut, true);
        }

        private Step with(
                Action what,
                Optional<OwnBid> bid,
                List<OwnBid> others,
                List<Slip> all,
                Optional<String> why,
                boolean anew) {
            return new Step(what, lot, line, reference, bid, latest, amount, quantity, deposit, others, all, why, anew);
        }

        @Override
        public String toString() {
            return action + " on " + lot;
        }
    }

    public List<Slip> slips() {
        return steps.stream().flatMap(step -> step.slips().stream()).distinct().toList();
    }
}
