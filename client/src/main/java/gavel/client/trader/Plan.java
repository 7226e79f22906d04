package gavel.client.trader;

import gavel.protocol.Money;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a request would do.
 *
 * @param steps one for each row of the request, in its order, but for rows that have a mistake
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
        /** It was given before and is still the last word, so it adds no bid. */
        REPEAT,
        /** It was given before, and the bid has since been replaced or withdrawn. That stays so. */
        PASS_OVER,
        /** A bid that waits is placed again. */
        CARRY,
        /** Nothing is sent for it, as for a bid that is void or has changed since a preview. */
        LEAVE_OUT
    }

    /**
     * What is done about one bid.
     *
     * @param from the bid as it was when this was planned, if there was one
     * @param latest the slot of the last word on its line then, for {@link Repricing#ifLatest}
     * @param amount empty for a withdrawal, and for a bid whose amount cannot be read
     * @param beside the account's other bids on the lot that a new one would stand beside, ten at most
     * @param slips also those that have consent. One without it stops the request, unless the step is left out
     * @param whyLeftOut empty if the request itself left it out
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
            Optional<String> whyLeftOut) {
        /** Names this very bid, for the request that confirms a preview. */
        public BidName name() {
            return from.map(OwnBid::name).orElseGet(() -> BidName.onLine(lot, line));
        }

        Optional<Ask> ask() {
            return amount.map(price -> new Ask(price, quantity));
        }

        Step leftOut(Optional<String> why) {
            return new Step(
                    Action.LEAVE_OUT,
                    lot,
                    line,
                    reference,
                    from,
                    latest,
                    amount,
                    quantity,
                    deposit,
                    beside,
                    slips,
                    why);
        }

        Step with(Slip slip) {
            List<Slip> all = Stream.concat(slips.stream(), Stream.of(slip)).toList();
            return new Step(
                    action, lot, line, reference, from, latest, amount, quantity, deposit, beside, all, whyLeftOut);
        }

        /** @param overrides whether the line has a bid that the new one puts out */
        Step placedBeside(List<OwnBid> others, boolean overrides) {
            Optional<OwnBid> old = from.filter(_ -> overrides);
            return new Step(
                    action, lot, line, reference, old, latest, amount, quantity, deposit, others, slips, whyLeftOut);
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
