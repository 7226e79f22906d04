package gavel.protocol.opening;

import gavel.protocol.bid.BidKeys;
import static gavel.protocol.opening.LinkRows.NONE;

import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.BidKey;
import gavel.protocol.bid.Content;
import gavel.protocol.bid.Link;
import gavel.protocol.opening.LinkRows.Lane;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Opens a whole cut from its heads, by following their links. Only an entry that opens passes on its link, and what no head
 * reaches is unopenable. Only the key's holder can cause that. Shares cannot stand in, or it could ask for any number of
 * them after the unlock.
 *
 * <p>No two heads reach one position, so chunks may be followed side by side.
 */
public final class Unwinding {
    

    /** A row that has opened, and whose link decides another. */
private record Reached(int row, BidKey key) {}

    private final AtomicLong touched = new AtomicLong();
    private final HeadTable table;
    private final LinkRows rows;
    private final Heads heads;

    // By the lane's number, and then by place.
    private final long[][] cents;
    private final int[][] megawatts;
    private final long[] reserves;

    /** The table must have the whole cut, and must not change any more. */
    public Unwinding(HeadTable table, int reserves) {
        this.table = table;
        this.rows = table.rows;
        this.heads = table.finalHeads();
        this.cents = new long[table.lanes.size()][];
        this.megawatts = new int[table.lanes.size()][];
        this.reserves = unopenable(reserves);
        for (Lane lane : table.lanes.values()) {
            cents[lane.number] = unopenable(lane.length);
            megawatts[lane.number] = new int[lane.length];
        }
    }

    public Heads heads() {
        return heads;
    }

    /** The more heads it is given, the less each link costs. */
    public void follow(Map<ChunkId, OpenedHeads> chunks) {
        List<Reached> reached = new ArrayList<>();
        chunks.forEach((chunk, opened) -> begin(chunk, opened, reached));
        followChains(reached.iterator());
    }

    private void begin(ChunkId chunk, OpenedHeads opened, List<Reached> chains) {
        List<OpenedHeads.Head> all = opened.all();
        Lane lane = chunk.lane().map(table.lanes::get).orElse(null);
        int[] positions = heads.needless(chunk)
                .rest(Math.min(chunk.end(), lane == null ? reserves.length : lane.length) - chunk.start());
        for (int i = 0; i < Math.min(positions.length, all.size()); i++) {
            int place = chunk.start() + positions[i];
            if (lane == null) {
                reserves[place] = all.get(i).content().cents();
            } else {
                begin(lane.row(place), all.get(i), chains);
            }
        }
    }

    /** Once every chunk has been followed. */
    public Opened opened() {
        return new Opened(
                table.lanes.values().stream().collect(Collectors.toMap(lane -> lane.id, lane -> cents[lane.number])),
                table.lanes.values().stream()
                        .collect(Collectors.toMap(lane -> lane.id, lane -> megawatts[lane.number])),
                reserves);
    }

    private void begin(int row, OpenedHeads.Head head, List<Reached> chains) {
        if (put(row, head.content()) && head.key().isPresent()) {
            if (table.isInSet(row)) {
                followSet(row, head.key().get());
            } else if (rows.next(row) != NONE) {
                chains.add(new Reached(row, head.key().get()));
            }
        }
    }

    /** A step along each in turn. One chain alone would wait for the memory at every link, and these wait together. */
    private void followChains(Iterator<Reached> heads) {
        BidKeys keys = new BidKeys();
int[] targets = new int[BidKeys.LANES];
for (int count = 0; count > 0 || heads.hasNext(); count = step(keys, targets, count)) {
for (; count < targets.length && heads.hasNext(); count++) {
Reached head = heads.next();
targets[count] = aim(keys, count, head.row(), head.key());
}
}
}

/** Sets a lane to follow this row's link, and returns its target. */
private int aim(BidKeys keys, int lane, int row, BidKey key) {
int target = rows.next(row);
keys.set(lane, key, rows.link(row, Link.position(rows.lane(target).id, rows.place(target))), rows.startOfU(target));
return target;
}

/** Returns how many chains go on, which it leaves in the first lanes. */
private int step(BidKeys keys, int[] targets, int count) {
touchNext(targets, count);
keys.follow(count);
int left = 0;
for (int lane = 0; lane < count; lane++) {
int row = targets[lane];
if (put(row, keys.open(lane, rows.body(row))) && rows.next(row) != NONE) {
targets[left] = aim(keys, left, row, keys.key(lane));
left++;
}
}
return left;
}

private void touchNext(int[] targets, int count) {
int[] next = new int[count];
for (int lane = 0; lane < count; lane++) {
next[lane] = Math.max(0, rows.next(targets[lane]));
}
// Short loops keep the most reads in flight.
long sum = 0;
for (int row : next) {
sum += rows.touch(row);
}
for (int row : next) {
sum += cents[rows.lane(row).number][rows.place(row)];
}
touched.setPlain(sum);
}

    /** From the highest index down. A key is tried on every entry at an index, and the first that it opens gives the next. */
    private void followSet(int commit, BidKey commitsKey) {
        long[] byIndex = table.membersOf(commit)
                .mapToLong(member -> (long) rows.from(member) << Integer.SIZE | member)
                .sorted()
                .toArray();
        BidKey key = commitsKey.follow(rows.link(commit, Link.NO_POSITION));
        for (int at = byIndex.length - 1; at >= 0; ) {
            int first = NONE;
            for (int index = rows.from((int) byIndex[at]); at >= 0 && rows.from((int) byIndex[at]) == index; at--) {
                int member = (int) byIndex[at];
                if (put(member, rows.open(member, key)) && (first == NONE || rows.isBefore(member, first))) {
                    first = member;
                }
            }
            key = first == NONE ? key : key.follow(rows.link(first, Link.NO_POSITION));
        }
    }

    /** Returns whether it has opened. */
    private boolean put(int row, Content content) {
        int lane = rows.lane(row).number;
        cents[lane][rows.place(row)] = content.cents();
        // Most days have no quantities, and each write misses the cache.
        if (content.megawatts() != 0) {
            megawatts[lane][rows.place(row)] = content.megawatts();
        }
        return content.isOpen();
    }

    private static long[] unopenable(int count) {
        long[] amounts = new long[count];
        Arrays.fill(amounts, Amounts.UNOPENABLE);
        return amounts;
    }
}
