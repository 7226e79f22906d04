package gavel.client.former;

import gavel.client.trader.Wish;
import gavel.protocol.Money;
import java.util.List;
import java.util.Optional;

/**
 * What a postponement takes to the new auction.
 *
 * @param wishes the trader's last word on each bid, to be placed
 * @param unplaced how many of those the new auction does not have yet
 * @param leftOut all else that the trader had not withdrawn
 */
public record CarryOver(List<Wish> wishes, int unplaced, List<LeftOut> leftOut) {
    /**
     * A bid that is not placed again.
     *
     * @param amount empty if only another copy of the folder has it
     * @param remedy how the command line would place it all the same
     * @param missed it stood, and the trader has said nothing of its lot since
     */
    public record LeftOut(
            String lot,
            Optional<Money> amount,
            String reference,
            String why,
            Optional<String> remedy,
            boolean missed) {}
}
