package gavel.protocol.market;

import gavel.protocol.Money;

/**
 * What cutting a sold lot to {@code toMw} does to its awards. It always starts from what was won, so two cuts come to the same as
 * the deeper one alone.
 */
public record Curtailment(Delivery delivery, Money price, int soldMw, int toMw) {
    /** What becomes of an award. */
    public record Rest(int leftMw, Money refund) {}

    /** Every account keeps the same fraction, rounded down, and ends up charged what it would have been for just that. */
    public Rest of(int wonMw) {
        return part(wonMw, 0, wonMw - leftMw(wonMw), wonMw);
    }

    /** The same for one of an account's bids, whose earlier ones won {@code beforeMw} of its {@code wonMw}. The parts add up to the whole. */
    public Rest ofBid(int wonMw, int beforeMw, int filledMw) {
        int throughMw = beforeMw + filledMw;
        return part(wonMw, beforeMw - leftMw(beforeMw), throughMw - leftMw(throughMw), filledMw);
    }

    private Rest part(int wonMw, int lostBeforeMw, int lostAfterMw, int filledMw) {
        return new Rest(
                filledMw - (lostAfterMw - lostBeforeMw),
                new Money(chargeCents(wonMw - lostBeforeMw) - chargeCents(wonMw - lostAfterMw)));
    }

    private int leftMw(int wonMw) {
        return toMw >= soldMw ? wonMw : (int) ((long) wonMw * toMw / soldMw);
    }

    private long chargeCents(int mw) {
        return delivery.chargeCents(price.cents(), mw);
    }
}
