package gavel.protocol.market;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** How the bids at a lot's marginal price share what is left of it. */
public enum Ties {
    /** They are filled in rank order. */
    EARLIEST,

    /** Each account gets an equal part in whole MW, so splitting a bid gains nothing. What rounding leaves is unsold. */
    EQUAL;

    /** The MW that each bid gets. The bids are in rank order, and {@code accounts} numbers their owners. */
    public int[] share(int leftMw, int[] accounts, int[] mws) {
        int partMw = this == EQUAL ? equalPartMw(leftMw, accounts, mws) : leftMw;
        Map<Integer, Integer> takenMw = new HashMap<>();
        int[] filledMw = new int[mws.length];
        int unsoldMw = leftMw;
        for (int bid = 0; bid < mws.length && unsoldMw > 0; bid++) {
            int mayTakeMw = Math.min(unsoldMw, partMw - takenMw.getOrDefault(accounts[bid], 0));
            filledMw[bid] = Math.min(mws[bid], mayTakeMw);
            takenMw.merge(accounts[bid], filledMw[bid], Integer::sum);
            unsoldMw -= filledMw[bid];
        }
        return filledMw;
    }

    /** The most that an account gets, once those that ask for less have passed the rest of their parts on. */
    private static int equalPartMw(int leftMw, int[] accounts, int[] mws) {
        Map<Integer, Long> askedMw = new HashMap<>();
        for (int bid = 0; bid < mws.length; bid++) {
            askedMw.merge(accounts[bid], (long) mws[bid], Long::sum);
        }
        long[] rising = askedMw.values().stream().mapToLong(Long::longValue).toArray();
        Arrays.sort(rising);
        int toShareMw = leftMw;
        for (int served = 0; served < rising.length; served++) {
            int partMw = toShareMw / (rising.length - served);
            if (rising[served] > partMw) {
                return partMw;
            }
            toShareMw -= (int) rising[served];
        }
        return leftMw;
    }
}
