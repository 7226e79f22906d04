package gavel.core.admission;

import java.util.Arrays;
import java.util.List;

/**
 * Shares out the room in one validator's lanes among the accounts. Only what this validator proposes counts here. So
 * an account pays for each of its own copies, and nothing for those that liars make. journal/room.md has the reasons.
 *
 * <p>There is one for each auction, and each counts what has been taken in all. An entry takes the first of these that it may:
 *
 * <ol>
 *   <li>The account's own part of whatever is still free. That shrinks as the lanes fill, so the greedy stop while
 *       others can still begin.
 *   <li>The room for large traders, if its bids carry real deposits. The deposit that it takes rises as this room
 *       fills, so nobody can crowd a trader out without putting down as much for each bid. Money that lies idle buys none.
 *   <li>In the last seconds, with real deposits, whatever the rest of the day can no longer need.
 *   <li>The unreserved room, if it has any funds, first come first served.
 * </ol>
 *
 * All but the first end where only the room for small bidders is left.
 */
final class Room {
    /** A hundred accounts with only their own parts leave five sixths of the room. */
    private static final int MOST_PARTS = 500;

    private static final double FOR_LARGE_TRADERS = 1.0 / 4;
    private static final double UNRESERVED = 1.0 / 12;
    private static final double FOR_SMALL_BIDDERS = 1.0 / 16;

    /** More than a standard day puts into a lane in its last ten seconds, with seven validators gone. */
    private static final double FOR_THE_LAST_SECONDS = 1.0 / 5;

    /** However much an account has in other auctions, it keeps so small a part of its own part for each. */
    private static final int PARTS_OF_OWN_PART = 64;

    private final int capacity;
    private final List<Room> all;
    private int[] ownTaken = new int[0];
    private int[] largeTaken = new int[0];
    private int largeUsed;
    private int unreservedUsed;
    private boolean closeIsNear;

    Room(int capacity, Rooms rooms) {
        this.capacity = capacity;
        this.all = rooms.forEntries;
        all.add(this);
    }

    /** Its auction leaves memory. */
    void release() {
        all.remove(this);
    }

    void closeIsNear(boolean isNear) {
        closeIsNear = isNear;
    }

    /**
     * Takes room for one of the account's entries, if it may have more.
     *
     * @param tenant its number in {@link Rooms}
     * @param stake its average deposit, as a multiple of the least that is real
     * @param free what is left in this validator's lanes
     * @param accounts how many the shard has
     */
    boolean take(int tenant, boolean funded, double stake, int weight, int free, int accounts) {
        if (tenant >= ownTaken.length) {
            ownTaken = Arrays.copyOf(ownTaken, 2 * tenant + 1);
            largeTaken = Arrays.copyOf(largeTaken, ownTaken.length);
        }
        long own = 0;
        int large = 0;
        int largeLeft = (int) (FOR_LARGE_TRADERS * capacity);
        int unreservedLeft = (int) (UNRESERVED * capacity);
        for (Room room : all) {
            own += tenant < room.ownTaken.length ? room.ownTaken[tenant] : 0;
            large += tenant < room.largeTaken.length ? room.largeTaken[tenant] : 0;
            largeLeft -= room.largeUsed;
            unreservedLeft -= room.unreservedUsed;
        }
        if (Math.min(own, (long) PARTS_OF_OWN_PART * ownTaken[tenant]) * Math.min(accounts, MOST_PARTS) < free) {
            ownTaken[tenant] += weight;
            return true;
        }
        if (free <= FOR_SMALL_BIDDERS * capacity) {
            return false;
        }
        // Less than it leaves, so that after one account's copies a standard day still fits.
        if (stake * largeLeft >= FOR_LARGE_TRADERS * capacity && 3 * large < 2 * largeLeft) {
            largeTaken[tenant] += weight;
            largeUsed += weight;
            return true;
        }
        if (closeIsNear && stake >= 1 && free > FOR_THE_LAST_SECONDS * capacity) {
            // The other two rooms go first, or they could be taken afterwards out of what this leaves.
            int ofLarge = Math.clamp(largeLeft, 0, weight);
            largeUsed += ofLarge;
            unreservedUsed += weight - ofLarge;
            return true;
        }
        if (!funded || unreservedLeft <= 0) {
            return false;
        }
        unreservedUsed += weight;
        return true;
    }
}
