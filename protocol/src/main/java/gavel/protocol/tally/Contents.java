package gavel.protocol.tally;

import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.LineRules;
import gavel.protocol.lane.LaneId;
import gavel.protocol.opening.Opened;
import gavel.protocol.table.IntSort;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** What one shard's slots hid, and the rank that this gives a bid in a tie. Immutable. */
final class Contents {
    /** By row, from {@code first} on. Never change the arrays. */
    record OfRun(int first, long[] cents, int[] mws) {}

    final Standings standings;

    // By a lane's number, and the place in it.
    final long[][] cents;
    final int[][] mws;

    private volatile @Nullable MovedChanges moved;

    /** Each pass of the clearing needs them, and every one is far from the cache. */
    private final Map<HashedPages, OfRun> gathered = new ConcurrentHashMap<>();

    Contents(Standings standings, Opened opened) {
        List<LaneId> lanes = standings.register().copies().lanes();
        this.standings = standings;
        this.cents = lanes.stream().map(opened::amounts).toArray(long[][]::new);
        this.mws = lanes.stream().map(opened::megawatts).toArray(int[][]::new);
    }

    /** Fills the arrays with what the run's rows from {@code first} on publish. */
    void read(HashedPages run, int first, long[] theirCents, int[] theirMws) {
        OfRun all = gathered.get(run);
        if (all == null) {
            all = run.read(this);
            gathered.put(run, all);
        }
        System.arraycopy(all.cents, first - all.first, theirCents, 0, theirCents.length);
        System.arraycopy(all.mws, first - all.first, theirMws, 0, theirMws.length);
    }

    /** The first job that needs it works it out, since one account can make that take seconds. */
    MovedChanges moved() {
        MovedChanges known = moved;
        return known != null ? known : judgeMoves();
    }

    private synchronized MovedChanges judgeMoves() {
        MovedChanges known = moved;
        if (known == null) {
            known = new MovedChanges(standings, this);
            moved = known;
        }
        return known;
    }

    Standing standing(HashedPages run, int row) {
        return moved().standing(run.slot(row), run.standing(row));
    }

    long cents(int slot) {
        Copies.Copy copy = standings.register().copies().get(slot);
        return cents[copy.lane()][copy.place()];
    }

    int mw(int slot) {
        Copies.Copy copy = standings.register().copies().get(slot);
        return mws[copy.lane()][copy.place()];
    }

    /** The slot whose rank a valid bid has in a tie. Another quantity ends a run of equal prices, as another price does. */
    int tieSlot(int bid) {
        int mw = mw(bid);
        IntToLongFunction amounts = slot -> mw(slot) == mw ? cents(slot) : Amounts.UNOPENABLE;
        return moved().hasJudged(bid) ? LineRules.tieEntry(moved(), bid, amounts) : standings.tieSlot(bid, amounts);
    }

    /** The positions of these valid bids, in the order in which they win ties. */
    int[] tieOrder(int[] bids) {
        int[] tieSlots = new int[bids.length];
        int[] order = new int[bids.length];
        for (int at = 0; at < bids.length; at++) {
            tieSlots[at] = tieSlot(bids[at]);
            order[at] = at;
        }
        IntSort.sort(
                order,
                0,
                order.length,
                (one, other) -> standings.register().ranksBefore(tieSlots[one], tieSlots[other]));
        return order;
    }
}
