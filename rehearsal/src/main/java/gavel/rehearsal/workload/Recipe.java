package gavel.rehearsal.workload;

import org.jspecify.annotations.Nullable;

/**
 * Everything that decides a generated day's bids.
 *
 * @param scale 1 is the standard day
 * @param biddingMs how long bidding lasts. The standard day's curve is squeezed or stretched to fit
 * @param steady whether the bids come at one rate instead of rushing to the close
 * @param burst extra good bids that one account sends in one instant, 5 s before the close
 * @param flood extra forged bids a second from that account, through the last 10 s
 * @param amendPercent the percentage of rows that re-price, repeat or withdraw their account's latest bid
 * @param unopenablePercent the percentage of bids made unopenable, on top of the few that every day has
 * @param accountCount how many accounts bid, if not as many as the scale gives
 * @param latePercent the percentage of rows that come after the close, nine tenths of them in the first second. Without
 *     it, 0.2% are spread evenly over two seconds
 */
public record Recipe(
        double scale,
        long seed,
        int biddingMs,
        boolean steady,
        int burst,
        int flood,
        double amendPercent,
        double unopenablePercent,
        @Nullable Integer accountCount,
        @Nullable Double latePercent) {
    public static final int STANDARD_BIDS = 1_500_000;
    public static final int STANDARD_BIDDING_MS = 120_000;

    public Recipe {
        if (!(scale * STANDARD_BIDS >= 1 && scale <= 100)) {
            throw new IllegalArgumentException("the scale must give at least one bid, and be at most 100");
        }
        if (accountCount != null && (accountCount < 4 || accountCount > 1_000_000)) {
            throw new IllegalArgumentException("there can be from 4 to 1,000,000 accounts");
        }
        if (biddingMs < 1000 || biddingMs > 3_600_000) {
            throw new IllegalArgumentException("bidding must last from a second to an hour");
        }
        if (burst < 0 || flood < 0 || burst > 1_000_000 || flood > 1_000_000) {
            throw new IllegalArgumentException("a burst or a flood must be from 0 to 1,000,000 bids");
        }
        if (!(amendPercent >= 0 && amendPercent <= 50)) {
            throw new IllegalArgumentException("from 0 to 50 percent of the rows can be amendments");
        }
        if (!(unopenablePercent >= 0 && unopenablePercent <= 100)) {
            throw new IllegalArgumentException("from 0 to 100 percent of the bids can be unopenable");
        }
        if (latePercent != null && !(latePercent >= 0 && latePercent <= 50)) {
            throw new IllegalArgumentException("from 0 to 50 percent of the rows can be late");
        }
    }

    public Recipe(
            double scale,
            long seed,
            int biddingMs,
            boolean steady,
            int burst,
            int flood,
            double amendPercent,
            double unopenablePercent) {
        this(scale, seed, biddingMs, steady, burst, flood, amendPercent, unopenablePercent, null, null);
    }

    public static Recipe standard(double scale, long seed) {
        return new Recipe(scale, seed, STANDARD_BIDDING_MS, false, 0, 0, 0, 0);
    }

    public int bids() {
        return (int) Math.round(STANDARD_BIDS * scale);
    }

    int accounts() {
        return accountCount != null ? accountCount : (int) Math.max(4, Math.round(40_000 * scale));
    }

    int lots() {
        return (int) Math.max(2, Math.round(2_000 * scale));
    }

    boolean noisy() {
        return burst > 0 || flood > 0;
    }
}
