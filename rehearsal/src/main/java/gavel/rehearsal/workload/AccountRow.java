package gavel.rehearsal.workload;

/**
 * A line of {@code accounts.csv}.
 *
 * @param greedyBids how many bids with no deposit it sends to every validator. They are no rows of {@code bids.csv}
 * @param greedyFromMs when it begins. It sends them at one rate from then until the close
 */
public record AccountRow(String name, long funds, int greedyBids, int greedyFromMs, TraderKind trader) {
    private static final int MOST_GREEDY_BIDS = 10_000_000;

    public AccountRow {
        if (greedyBids < 0 || greedyBids > MOST_GREEDY_BIDS) {
            throw new IllegalArgumentException("a greedy account sends from 0 to 10,000,000 bids");
        }
        if (greedyBids > 0 && greedyFromMs >= 0) {
            throw new IllegalArgumentException("a greedy account must begin before the close");
        }
        if (greedyBids > 0 && trader != TraderKind.NONE) {
            throw new IllegalArgumentException("a greedy account can have no trader");
        }
    }

    public AccountRow(String name, long funds, int greedyBids, int greedyFromMs) {
        this(name, funds, greedyBids, greedyFromMs, TraderKind.NONE);
    }

    public AccountRow(String name, long funds) {
        this(name, funds, 0, 0);
    }

    public boolean isGreedy() {
        return greedyBids > 0;
    }
}
