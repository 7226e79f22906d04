package gavel.protocol.tally;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.market.Asks;
import gavel.protocol.market.CreditLimit;
import gavel.protocol.market.Delivery;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Holds one shard's accounts to the {@link CreditLimit}. Safe from any thread. */
final class Credit {
    private final Contents contents;
    private final Standings standings;
    private final Register register;
    private final List<Listing.Lot> lots;
    private final List<Optional<Delivery>> deliveries;

    Credit(Contents contents) {
        this.contents = contents;
        this.standings = contents.standings;
        this.register = standings.register();
        this.lots = standings.listing().lots();
        this.deliveries = lots.stream().map(Listing.Lot::delivery).toList();
    }

    /** The bids under this key that its account's funds do not cover. */
    IntStream unfunded(int key) {
        int[] bids =
                Arrays.stream(register.slotsOfKey(key)).filter(this::isExposed).toArray();
        OptionalLong limitCents = judge(key, bids).mapToLong(contents::cents).max();
        if (limitCents.isEmpty()) {
            return IntStream.empty();
        }
        // Ranks are dear to look up, and matter only at the one amount where the funds run out.
        int[] tied = Arrays.stream(bids)
                .filter(bid -> contents.cents(bid) == limitCents.getAsLong())
                .toArray();
        return judge(
                key,
                IntStream.concat(
                                Arrays.stream(contents.tieOrder(tied)).map(at -> tied[at]),
                                Arrays.stream(bids).filter(bid -> contents.cents(bid) != limitCents.getAsLong()))
                        .toArray());
    }

    private boolean isExposed(int slot) {
        return standings.standing(slot) == Standing.FUNDED
                && contents.cents(slot) != Amounts.UNOPENABLE
                && lots.get(register.lot(slot)).takes(contents.mw(slot));
    }

    /** Those that are unfunded, if equal bids rank in this order. */
    private IntStream judge(int key, int[] bids) {
        long[] cents = new long[bids.length];
        int[] mws = new int[bids.length];
        int[] onLots = new int[bids.length];
        for (int at = 0; at < bids.length; at++) {
            cents[at] = contents.cents(bids[at]);
            mws[at] = Math.max(1, contents.mw(bids[at]));
            onLots[at] = register.lot(bids[at]);
        }
        return CreditLimit.judge(new Money(standings.fundsCents(key)), new Asks(cents, mws), onLots, deliveries::get)
                .unfunded()
                .stream()
                .map(at -> bids[at]);
    }
}
