package gavel.protocol.tally;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.market.Asks;
import gavel.protocol.market.CreditLimit;
import gavel.protocol.market.Delivery;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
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
        // Whether they all fit does not depend on their order, and most accounts' do.
        if (judge(key, bids).isEmpty()) {
            return IntStream.empty();
        }
        int[] inOrder =
                Arrays.stream(contents.tieOrder(bids)).map(at -> bids[at]).toArray();
        return judge(key, inOrder).stream().map(at -> inOrder[at]);
    }

    private boolean isExposed(int slot) {
        return standings.standing(slot) == Standing.FUNDED
                && contents.cents(slot) != Amounts.UNOPENABLE
                && lots.get(register.lot(slot)).takes(contents.mw(slot));
    }

    private BitSet judge(int key, int[] bids) {
        Asks asks = new Asks(
                Arrays.stream(bids).mapToLong(contents::cents).toArray(),
                Arrays.stream(bids).map(bid -> Math.max(1, contents.mw(bid))).toArray());
        return CreditLimit.judge(
                        new Money(standings.fundsCents(key)),
                        asks,
                        Arrays.stream(bids).map(register::lot).toArray(),
                        deliveries::get)
                .unfunded();
    }
}
