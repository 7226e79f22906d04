package gavel.protocol.opening;

import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.BidKey;
import gavel.protocol.bid.BidKeys;
import gavel.protocol.bid.Content;
import gavel.protocol.opening.LinkRows.Lane;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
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

    /** A turn follows about so many links, which take some milliseconds. */
    private static final int LINKS_IN_A_TURN = 32_768;

    /** The chains that no thread has. */
    private final Queue<Chain> chains = new ConcurrentLinkedQueue<>();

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

    /** Takes these heads, and follows all that no other thread is following. */
    public void follow(Map<ChunkId, OpenedHeads> chunks) {
        begin(chunks);
        while (needsTurn(true)) {
            takeTurn(true);
        }
    }

    /** Takes these heads, and leaves their links for later turns. */
    public void begin(Map<ChunkId, OpenedHeads> chunks) {
        chunks.forEach(this::begin);
    }

    /** Whether such a {@link #takeTurn turn} has anything to do. */
    public boolean needsTurn(boolean evenFew) {
        return chains.stream().limit(fewest(evenFew)).count() == fewest(evenFew);
    }

    /**
     * Follows some links, a step along each of many chains at a time. One chain alone would wait for the memory at every
     * link, and would leave a vector nearly empty.
     *
     * @param evenFew false if more heads will come, so that the last few chains should wait for their company
     */
    public void takeTurn(boolean evenFew) {
        BidKeys keys = new BidKeys();
        Chain[] lanes = new Chain[BidKeys.LANES];
        int[] ahead = new int[lanes.length];
        int count = 0;
        for (int links = 0; links < LINKS_IN_A_TURN; links += count + 1) {
            for (Chain next; count < lanes.length && (next = chains.poll()) != null; ) {
                if (next.begin()) {
                    lanes[count++] = next;
                }
            }
            if (count < fewest(evenFew)) {
                break;
            }
            touchAhead(lanes, count, ahead);
            count = step(keys, lanes, count);
        }
        chains.addAll(Arrays.asList(lanes).subList(0, count));
    }

    private static int fewest(boolean evenFew) {
        return evenFew ? 1 : BidKeys.LANES / 2;
    }

    private void begin(ChunkId chunk, OpenedHeads opened) {
        List<OpenedHeads.Head> all = opened.all();
        Lane lane = chunk.lane().map(table.lanes::get).orElse(null);
        int[] positions = heads.needless(chunk)
                .rest(Math.min(chunk.end(), lane == null ? reserves.length : lane.length) - chunk.start());
        for (int i = 0; i < Math.min(positions.length, all.size()); i++) {
            int place = chunk.start() + positions[i];
            if (lane == null) {
                reserves[place] = all.get(i).content().cents();
            } else {
                begin(lane.row(place), all.get(i));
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

    private void begin(int row, OpenedHeads.Head head) {
        if (put(row, head.content()) && head.key().isPresent()) {
            BidKey key = head.key().get();
            chains.add(table.isInSet(row) ? new Chain.OfMembers(table, row, key) : new Chain.OfBids(rows, row, key));
        }
    }

    /** Returns how many chains go on, which it leaves in the first lanes. */
    private int step(BidKeys keys, Chain[] lanes, int count) {
        for (int lane = 0; lane < count; lane++) {
            lanes[lane].aim(keys, lane);
        }
        keys.follow(count);
        int left = 0;
        for (int lane = 0; lane < count; lane++) {
            Chain chain = lanes[lane];
            if (chain.advance(
                    put(chain.target, keys.open(lane, rows.body(chain.target))), keys.high(lane), keys.low(lane))) {
                lanes[left++] = chain;
            }
        }
        return left;
    }

    /** Short loops keep the most reads in flight. */
    private void touchAhead(Chain[] lanes, int count, int[] ahead) {
        for (int lane = 0; lane < count; lane++) {
            ahead[lane] = lanes[lane].ahead();
        }
        long sum = 0;
        for (int lane = 0; lane < count; lane++) {
            sum += rows.touch(ahead[lane]);
        }
        for (int lane = 0; lane < count; lane++) {
            sum += cents[rows.laneNumber(ahead[lane])][rows.place(ahead[lane])];
        }
        touched.setPlain(sum);
    }

    /** Returns whether it has opened. */
    private boolean put(int row, Content content) {
        int lane = rows.laneNumber(row);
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
