package gavel.core.lane;

import java.util.Arrays;
import java.util.List;

/**
 * The room in one validator's lanes for the replacements and withdrawals of accounts that have no {@link Room} left.
 * A change takes the first of these that it may:
 *
 * <ol>
 *   <li>A small part of its account's own. For a withdrawal, also what the account's bids with small deposits have paid
 *       ahead. No other account can use these.
 *   <li>Half of the shared room, as far as the account's bids in these lanes warrant.
 *   <li>The other half, for withdrawals of bids with real deposits. Those pay nothing ahead, or a standard day would not fit.
 * </ol>
 */
final class ChangeRoom {
    /** Enough to change a few bids that other validators took. */
    private static final int OWN_PARTS = 4_000;

    /** A quarter of an account's own part, which is all that most accounts use. */
    private static final int PARTS_UNPAID = 2_000;

    /** Six times what the busiest trader of a standard day sends. */
    private static final double SHARED = 1.0 / 8;

    private final int shared;

    /** Those of all auctions, this one included. */
    private final List<ChangeRoom> all;

    /** By account, as are the next four. */
    private int[] paidFor = new int[0];

    private int[] promised = new int[0];
    private int[] ownReplacements = new int[0];
    private int[] ownWithdrawals = new int[0];
    private int[] sharedTaken = new int[0];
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
        return earlier < free / PARTS_UNPAID ? weight : 2 * weight;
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
        int[] own = isWithdrawal ? ownWithdrawals : ownReplacements;
        if (own[account] < Math.ceilDiv(free, OWN_PARTS) + (isWithdrawal ? paidFor[account] : 0)) {
            own[account] += weight;
            return true;
        }
        int used = all.stream().mapToInt(room -> room.sharedUsed).sum();
        boolean inFirstHalf = used < shared / 2 && sharedTaken[account] < paidFor[account] + promised[account];
        if (!inFirstHalf && !(isWithdrawal && used < shared && sharedTaken[account] < 2 * promised[account])) {
            return false;
        }
        sharedTaken[account] += weight;
        sharedUsed += weight;
        return true;
    }

    private static boolean paysAhead(double stake) {
        return stake < 1;
    }

    private void fit(int account) {
        if (account >= paidFor.length) {
            paidFor = Arrays.copyOf(paidFor, 2 * account + 1);
            promised = Arrays.copyOf(promised, paidFor.length);
            ownReplacements = Arrays.copyOf(ownReplacements, paidFor.length);
            ownWithdrawals = Arrays.copyOf(ownWithdrawals, paidFor.length);
            sharedTaken = Arrays.copyOf(sharedTaken, paidFor.length);
        }
    }
}
