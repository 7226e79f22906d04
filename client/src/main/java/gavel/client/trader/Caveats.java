package gavel.client.trader;

import gavel.client.ClusterException;
import gavel.protocol.Money;
import java.util.List;
import java.util.Optional;

/**
 * What a trader must be told beside the states of its bids.
 *
 * @param doubt why they may be out of date, if no quorum could be read
 * @param excess by how much the deposits and exposures in all unsettled auctions exceed the funds. Some bids may then be unfunded
 * @param alerts sentences on what the trader has to put right, among them the excess, and a refusal to be read at all
 * @param notes sentences on trouble that changes no answer, such as a cache that could not be written
 */
public record Caveats(Optional<String> doubt, Optional<Money> excess, List<String> alerts, List<String> notes) {
    /** The alert for a bid under a credit limit that another machine sealed write-only, or under a key that the folder lacks. */
    public static final String UNKNOWN_EXPOSURE =
            "the account's exposure is not known, since this folder cannot read the amounts of some bids. If it exceeds the funds, the cheapest bids will be unfunded: check it on the machine that sealed them";

    private static final String REFUSED = "the bids are shown as the folder last knew them: ";

    /** The alert that goes with an excess. */
    public static String overdraft(Money excess) {
        return "the account's deposits exceed its funds by " + excess
                + ", so some bids may be unfunded: withdraw some, or lower their deposits";
    }

    /** The same where a credit limit is part of it. */
    public static String overexposure(Money excess) {
        return "the account's bids could cost " + excess
                + " more than its funds, so the cheapest may be unfunded: withdraw or lower some";
    }

    /** The alert for a read that validators have refused. */
    static String refused(ClusterException refusal) {
        return REFUSED + refusal.getMessage();
    }

    boolean wasRefused() {
        return alerts.stream().anyMatch(alert -> alert.startsWith(REFUSED));
    }

    Caveats orInDoubt(Optional<String> why) {
        return new Caveats(doubt.or(() -> why), excess, alerts, notes);
    }
}
