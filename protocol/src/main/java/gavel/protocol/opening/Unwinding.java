package gavel.protocol.opening;

import static gavel.protocol.opening.LinkRows.NONE;

import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.BidKey;
import gavel.protocol.bid.Content;
import gavel.protocol.bid.Link;
import gavel.protocol.opening.LinkRows.Lane;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Opens a whole cut from its heads, by following their links. Only an entry that opens passes on its link, and what no head
 * reaches is unopenable. Only the key's holder can cause that. Shares cannot stand in, or it could ask for any number of
 * them after the unlock.
 *
 * <p>No two heads reach one position, so chunks may be followed side by side.
 */
public final class Unwinding {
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

    public void follow(ChunkId chunk, OpenedHeads opened) {
        List<OpenedHeads.Head> all = opened.all();
        Lane lane = chunk.lane().map(table.lanes::get).orElse(null);
        int[] positions = heads.needless(chunk)
                .rest(Math.min(chunk.end(), lane == null ? reserves.length : lane.length) - chunk.start());
        for (int i = 0; i < Math.min(positions.length, all.size()); i++) {
            int place = chunk.start() + positions[i];
            if (lane == null) {
                reserves[place] = all.get(i).content().cents();
            } else {
                follow(lane.row(place), all.get(i));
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

    private void follow(int row, OpenedHeads.Head head) {
        if (put(row, head.content()) && head.key().isPresent()) {
            if (table.isInSet(row)) {
                followSet(row, head.key().get());
            } else {
                followChain(row, head.key().get());
            }
        }
    }

    private void followChain(int head, BidKey headsKey) {
        BidKey key = headsKey;
        for (int row = head, target = rows.next(head); target != NONE; row = target, target = rows.next(row)) {
            key = rows.follow(row, key, Link.position(rows.lane(target).id, rows.place(target)));
            if (!put(target, rows.open(target, key))) {
                return;
            }
        }
    }

    /** From the highest index down. A key is tried on every entry at an index, and the first that it opens gives the next. */
    private void followSet(int commit, BidKey commitsKey) {
        long[] byIndex = table.membersOf(commit)
                .mapToLong(member -> (long) rows.from(member) << Integer.SIZE | member)
                .sorted()
                .toArray();
        BidKey key = rows.follow(commit, commitsKey, Link.NO_POSITION);
        for (int at = byIndex.length - 1; at >= 0; ) {
            int first = NONE;
            for (int index = rows.from((int) byIndex[at]); at >= 0 && rows.from((int) byIndex[at]) == index; at--) {
                int member = (int) byIndex[at];
                if (put(member, rows.open(member, key)) && (first == NONE || rows.isBefore(member, first))) {
                    first = member;
                }
            }
            key = first == NONE ? key : rows.follow(first, key, Link.NO_POSITION);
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
