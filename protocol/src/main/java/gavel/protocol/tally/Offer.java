package gavel.protocol.tally;

import gavel.protocol.Money;
import gavel.protocol.lane.Rank;
import gavel.wire.Digest;
import java.util.Comparator;

/**
 * A valid bid: well signed, standing, funded, and opened to an amount within its deposit.
 *
 * @param rank the one that it has in a tie, which is an earlier entry's if its price was sealed again unchanged
 */
public record Offer(Digest slot, String account, Money amount, Rank rank) {
    /** The higher amount wins, and of equal amounts the earlier acknowledgment. */
    public static final Comparator<Offer> BEST_FIRST =
            Comparator.comparing(Offer::amount, Comparator.reverseOrder()).thenComparing(Offer::rank);
}
