package gavel.protocol.market;

import gavel.protocol.Money;

/** How long a lot's megawatts are delivered, which turns a price for each MWh into money. */
public record Delivery(int minutes) {
    public static final Delivery HOUR = new Delivery(60);

    /** In place of any sum above {@link Money#MAX_CENTS}. No deposit and no funds cover it. */
    public static final long TOO_MUCH_CENTS = Money.MAX_CENTS + 1;

    private static final int MINUTES_PER_HOUR = 60;

    public Delivery {
        if (minutes < 1) {
            throw new IllegalArgumentException("a delivery lasts at least a minute, not " + minutes);
        }
    }

    /** What an account pays for all that it has won on one lot, rounded half up. */
    public long chargeCents(long priceCents, long mw) {
        return cents(priceCents, mw, MINUTES_PER_HOUR / 2);
    }

    /** What a deposit or a limit must cover. It is rounded up, so that it covers the charge however bids are added up. */
    public long coverCents(long priceCents, long mw) {
        return cents(priceCents, mw, MINUTES_PER_HOUR - 1);
    }

    private long cents(long priceCents, long mw, int rounding) {
        long sixtieths = capped(capped(priceCents, mw), minutes);
        return (sixtieths + rounding) / MINUTES_PER_HOUR;
    }

    /** The product of two numbers that are not negative, but no more than the sixtieths in {@link #TOO_MUCH_CENTS}. */
    private static long capped(long a, long b) {
        long most = TOO_MUCH_CENTS * MINUTES_PER_HOUR;
        return Math.multiplyHigh(a, b) != 0 || a * b < 0 ? most : Math.min(a * b, most);
    }
}
