package gavel.protocol.market;

import gavel.protocol.Money;

/**
 * Where a lot's demand meets its offer. Bids above the price are filled whole, and those below it get nothing.
 *
 * @param price what every winner pays: the reserve, unless more is asked for than is offered
 * @param leftMw what the dearer bids leave for those at exactly the price
 */
public record Margin(Money reserve, Money price, int leftMw) {}
