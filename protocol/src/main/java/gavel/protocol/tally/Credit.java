package gavel.protocol.tally;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.market.Asks;
import gavel.protocol.market.CreditLimit;
import gavel.protocol.market.Delivery;
import gavel.protocol.market.RadixOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Holds one group of a shard's accounts to the {@link CreditLimit}. A bid goes by its position in the group. */
final class Credit {
    private final Contents contents;
    private final long[] words;
    private final List<Optional<Delivery>> deliveries;

    /** @param words as {@link ExposedBids#ofGroup} gives them */
    Credit(Contents contents, long[] words) {
        this.contents = contents;
        this.words = words;
        this.deliveries = contents.standings.listing().lots().stream()
                .map(Listing.Lot::delivery)
                .toList();
    }

    /** The slots of the bids that their accounts' funds do not cover. */
    int[] unfunded() {
        long[] keys = new long[words.length / ExposedBids.WORDS];
        Arrays.setAll(keys, bid -> word(bid, ExposedBids.KEY_AND_SLOT) >>> Integer.SIZE);
        int[] byKey = RadixOrder.rising(keys);
        IntStream.Builder slots = IntStream.builder();
        for (int from = 0, to = 0; from < keys.length; from = to) {
            while (to < keys.length && keys[byKey[to]] == keys[byKey[from]]) {
                to++;
            }
            Money funds = new Money(contents.standings.fundsCents((int) keys[byKey[from]]));
            for (int bid : unfunded(funds, Arrays.copyOfRange(byKey, from, to))) {
                slots.add(slot(bid));
            }
        }
        return slots.build().toArray();
    }

    /** Ranks are dear to look up, and matter only at the one amount where the funds run out. */
    private int[] unfunded(Money funds, int[] bids) {
        int[] unranked = judge(funds, bids);
        OptionalLong limitCents = Arrays.stream(unranked).mapToLong(this::cents).max();
        int[] places = IntStream.range(0, limitCents.isPresent() ? bids.length : 0)
                .filter(at -> cents(bids[at]) == limitCents.getAsLong())
                .toArray();
        if (places.length < 2) {
            return unranked;
        }
        int[] order = contents.tieOrder(
                Arrays.stream(places).map(at -> slot(bids[at])).toArray());
        int[] ranked = bids.clone();
        for (int i = 0; i < places.length; i++) {
            ranked[places[i]] = bids[places[order[i]]];
        }
        return judge(funds, ranked);
    }

    /** Those that are unfunded, if equal bids rank in this order. */
    private int[] judge(Money funds, int[] bids) {
        long[] cents = new long[bids.length];
        int[] mws = new int[bids.length];
        int[] lots = new int[bids.length];
        for (int at = 0; at < bids.length; at++) {
            long lotAndMw = word(bids[at], ExposedBids.LOT_AND_MW);
            cents[at] = cents(bids[at]);
            mws[at] = Math.max(1, (int) lotAndMw);
            lots[at] = (int) (lotAndMw >>> Integer.SIZE);
        }
        return CreditLimit.judge(funds, new Asks(cents, mws), lots, deliveries::get).unfunded().stream()
                .map(at -> bids[at])
                .toArray();
    }

    private long cents(int bid) {
        return word(bid, ExposedBids.CENTS);
    }

    private int slot(int bid) {
        return (int) word(bid, ExposedBids.KEY_AND_SLOT);
    }

    private long word(int bid, int which) {
        return words[bid * ExposedBids.WORDS + which];
    }
}
