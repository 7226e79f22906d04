package gavel.core.admission;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * The room in one validator's lanes for the replacements and withdrawals of accounts that have no {@link Room} left.
 * A change takes the first of these that it may:
 *
 * <ol>
 *   <li>A small part of its account's own. For a withdrawal, also what the account's bids with small deposits have paid
 *       ahead. No other account can use these.
 *   <li>A third of the shared room, as far as the account's bids warrant.
 *   <li>The rest of it, and then whatever is free beside the accounts' {@link FirstBids}, for withdrawals of bids with real deposits. Those pay nothing ahead, or a standard day would not fit.
 * </ol>
 *
 * The validator that took a bid may be gone, so any quorum together has room for all the account's bids, whoever took them.
 */
final class ChangeRoom {
    /** Enough to change a few bids that other validators took. */
    private static final int OWN_PARTS = 4_000;

    /** A quarter of an account's own part, which is all that most accounts use. */
    private static final int PARTS_UNPAID = 2_000;

    /** Enough that all of a standard day's bids can be withdrawn with every validator up. */
    private static final double SHARED = 3.0 / 16;

    /** Withdrawals that have used the shared room leave at most this much, which is all of a standard shard's first bids. */
    private static final double KEPT_FOR_BIDS = 1.0 / 4;

    private final int shared;
    private final int keptForBids;
    private final int quorum;
    private final long closeNs;
    private final IntSupplier firstBidsToCome;

    /** Those of all auctions, this one included. */
    private final List<ChangeRoom> all;

    /** By the account's number in {@link Rooms}, as are the next six. */
    private int[] paidFor = new int[0];

    private int[] promised = new int[0];
    private int[] ownReplacements = new int[0];
    private int[] ownWithdrawals = new int[0];
    private int[] ownGuards = new int[0];
    private int[] sharedReplacements = new int[0];
    private int[] sharedWithdrawals = new int[0];
    private int sharedUsed;

    ChangeRoom(int capacity, int quorum, Rooms rooms, long closeNs, IntSupplier firstBidsToCome) {
        this.closeNs = closeNs;
        this.firstBidsToCome = firstBidsToCome;
        this.quorum = quorum;
        this.shared = (int) (SHARED * capacity);
        this.keptForBids = (int) (KEPT_FOR_BIDS * capacity);
        this.all = rooms.forChanges;
        all.add(this);
    }

    /** Its auction leaves memory. */
    void release() {
        all.remove(this);
    }

    /** What a bid of this weight takes of its account's {@link Room}. The first few of each account pay nothing ahead. */
    int price(int tenant, int weight, double stake, int free) {
        if (!paysAhead(stake)) {
            return weight;
        }
        int earlier = all.stream()
                .mapToInt(room -> tenant < room.paidFor.length ? room.paidFor[tenant] : 0)
                .sum();
        return earlier < free / PARTS_UNPAID ? weight : 2 * weight;
    }

    /** Notes a bid that has been taken at its {@link #price}. */
    void add(int tenant, int weight, double stake) {
        fit(tenant);
        if (paysAhead(stake)) {
            paidFor[tenant] += weight;
        } else {
            promised[tenant]++;
        }
    }

    /**
     * Takes room for one of the account's changes, if it may have more.
     *
     * @param bids how many it has placed with a deposit, in all validators' lanes
     * @param stake their average deposit, as a multiple of the least that is real
     * @param free what is left in this validator's lanes
     */
    boolean take(int tenant, int bids, double stake, boolean isWithdrawal, int weight, int free) {
        fit(tenant);
        int part = partOf(bids);
        int paid = Math.max(paidFor[tenant], paysAhead(stake) ? part : 0);
        int[] own = isWithdrawal ? ownWithdrawals : ownReplacements;
        if (own[tenant] < Math.ceilDiv(free, OWN_PARTS) + (isWithdrawal ? paid : 0)) {
            own[tenant] += weight;
            return true;
        }
        int[] taken = isWithdrawal ? sharedWithdrawals : sharedReplacements;
        int used = all.stream().mapToInt(room -> room.sharedUsed).sum();
        // Each change may come alone.
        int most = Allotment.FIRST_ENTRYS_WEIGHT * Math.max(paidFor[tenant] + promised[tenant], part);
        int unpaid = Allotment.FIRST_ENTRYS_WEIGHT * Math.max(promised[tenant], paysAhead(stake) ? 0 : part);
        boolean inFirstThird = used < shared / 3 && taken[tenant] < most;
        if (!inFirstThird && !(isWithdrawal && taken[tenant] < unpaid && (used < shared || leavesFirstBids(free)))) {
            return false;
        }
        taken[tenant] += weight;
        sharedUsed += weight;
        return true;
    }

    /**
     * Takes room for a withdrawal that frees nothing. Anyone can make any number of those, so they get only a small part of
     * their own, and never what is kept for the bids that stand. All auctions share that part, but each takes a first one.
     */
    boolean takeForGuard(int tenant, int weight, int free) {
        fit(tenant);
        int inAll = all.stream()
                .mapToInt(room -> tenant < room.ownGuards.length ? room.ownGuards[tenant] : 0)
                .sum();
        boolean fits = ownGuards[tenant] == 0 || inAll < Math.ceilDiv(free, OWN_PARTS);
        ownGuards[tenant] += fits ? weight : 0;
        return fits;
    }

    /** Any quorum must have room for them. Those of a later auction can wait until this one has ended. */
    private boolean leavesFirstBids(int free) {
        return free > keptForBids
                || free
                        > partOf(all.stream()
                                .filter(room -> room.closeNs <= closeNs)
                                .mapToInt(room -> room.firstBidsToCome.getAsInt())
                                .sum());
    }

    /** A validator's part of so many entries that a quorum shares. An eighth more is for their batches. */
    private int partOf(int entries) {
        return Math.ceilDiv(entries + entries / 8, quorum);
    }

    private static boolean paysAhead(double stake) {
        return stake < 1;
    }

    private void fit(int tenant) {
        if (tenant >= paidFor.length) {
            paidFor = Arrays.copyOf(paidFor, 2 * tenant + 1);
            promised = Arrays.copyOf(promised, paidFor.length);
            ownReplacements = Arrays.copyOf(ownReplacements, paidFor.length);
            ownWithdrawals = Arrays.copyOf(ownWithdrawals, paidFor.length);
            ownGuards = Arrays.copyOf(ownGuards, paidFor.length);
            sharedReplacements = Arrays.copyOf(sharedReplacements, paidFor.length);
            sharedWithdrawals = Arrays.copyOf(sharedWithdrawals, paidFor.length);
        }
    }
}
