package gavel.protocol.market;

import gavel.protocol.Money;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The outcome of one divisible lot.
 *
 * @param filledMw what each bid has won
 */
public record Clearing(Margin margin, int[] filledMw) {
    /**
     * Clears a lot from all of its bids.
     *
     * @param accounts a number for each bid's owner
     */
    public static Clearing of(int offeredMw, Money reserve, Ties ties, Asks asks, int[] accounts) {
        Margin margin = Demand.of(asks).margin(offeredMw, reserve);
        long priceCents = margin.price().cents();
        int[] filledMw = new int[asks.count()];
        Arrays.setAll(filledMw, bid -> asks.pricesCents()[bid] > priceCents ? asks.mws()[bid] : 0);
        int[] tied = IntStream.range(0, asks.count())
                .filter(bid -> asks.pricesCents()[bid] == priceCents)
                .toArray();
        int[] sharesMw = ties.share(margin.leftMw(), select(accounts, tied), select(asks.mws(), tied));
        for (int at = 0; at < tied.length; at++) {
            filledMw[tied[at]] = sharesMw[at];
        }
        return new Clearing(margin, filledMw);
    }

    public int soldMw() {
        return Arrays.stream(filledMw).sum();
    }

    /** Empty if nothing is sold, which rounding can cause too. */
    public Optional<Money> price() {
        return Optional.of(margin.price()).filter(_ -> soldMw() > 0);
    }

    private static int[] select(int[] values, int[] positions) {
        return Arrays.stream(positions).map(at -> values[at]).toArray();
    }
}
