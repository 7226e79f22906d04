package gavel.core.lane;

import java.util.Arrays;
import java.util.List;

/**
 * The room in one validator's lanes for the replacements and withdrawals of accounts that have no {@link Room} left.
 * Each bid that holds a deposit brings room here for one of each. Replacements stop at half of what an account may
 * have, so they never use up the room for its withdrawals. A change takes the first of these that it may:
 *
 * <ol>
 *   <li>What the account's bids with small deposits have paid for, and a small part of its own. No other account can
 *       use these.
 *   <li>The room that bids with real deposits share. They pay nothing ahead, or a standard day would not fit.
 * </ol>
 */
final class ChangeRoom {
    /** A replacement and a withdrawal. */
    private static final int CHANGES_PER_BID = 2;

    /** Enough to change a few bids that other validators took. */
    private static final int OWN_PARTS = 4_000;

    /** A quarter of an account's own part, which is all that most accounts use. */
    private static final int PARTS_UNPAID = 2_000;

    /** Six times what the busiest trader of a standard day sends. */
    private static final double SHARED = 1.0 / 8;

    private final int shared;

    /** Those of all auctions, this one included. */
    private final List<ChangeRoom> all;

    /** By account, as are the next two. */
    private int[] paidFor = new int[0];

    private int[] promised = new int[0];
    private int[] taken = new int[0];
    private int sharedUsed;

    ChangeRoom(int capacity, Rooms rooms) {
        this.shared = (int) (SHARED * capacity);
        this.all = rooms.forChanges;
        all.add(this);
    }

    /** Its auction leaves memory. */
    void release() {
        all.remove(this);
    }

    /** What a bid of this weight takes of its account's {@link Room}. The first few of each account pay nothing ahead. */
    int price(int account, int weight, double stake, int free) {
        if (!paysAhead(stake)) {
            return weight;
        }
        int earlier = all.stream()
                .mapToInt(room -> account < room.paidFor.length ? room.paidFor[account] : 0)
                .sum();
        return earlier < free / PARTS_UNPAID ? weight : (1 + CHANGES_PER_BID) * weight;
    }

    /** Notes a bid that has been taken at its {@link #price}. */
    void add(int account, int weight, double stake) {
        fit(account);
        if (paysAhead(stake)) {
            paidFor[account] += weight;
        } else {
            // Its changes may each come alone.
            promised[account] += Allotment.FIRST_ENTRYS_WEIGHT;
        }
    }

    /**
     * Takes room for one of the account's changes, if it may have more.
     *
     * @param free what is left in this validator's lanes
     */
    boolean take(int account, boolean isWithdrawal, int weight, int free) {
        fit(account);
        int times = isWithdrawal ? CHANGES_PER_BID : 1;
        int beyondItsOwn = taken[account] - times * (paidFor[account] + Math.ceilDiv(free, OWN_PARTS));
        if (beyondItsOwn >= 0) {
            int used = all.stream().mapToInt(room -> room.sharedUsed).sum();
            if (beyondItsOwn >= times * promised[account] || used >= shared / CHANGES_PER_BID * times) {
                return false;
            }
            sharedUsed += weight;
        }
        taken[account] += weight;
        return true;
    }

    private static boolean paysAhead(double stake) {
        return stake < 1;
    }

    private void fit(int account) {
        if (account >= taken.length) {
            taken = Arrays.copyOf(taken, 2 * account + 1);
            paidFor = Arrays.copyOf(paidFor, taken.length);
            promised = Arrays.copyOf(promised, taken.length);
        }
    }
}
