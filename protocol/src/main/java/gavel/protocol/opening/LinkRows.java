package gavel.protocol.opening;

import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Link;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.lane.LaneId;
import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * All that following links needs of each entry, in 64 bytes, so that it reads no disk and misses the cache once a bid. A
 * row goes by its number. A lane takes its numbers a page at a time.
 */
final class LinkRows {
    /** In place of a row's or a key's number. */
    static final int NONE = -1;

    private static final int PAGE_ROWS = 128;

    // A row's words. The last two hold two ints each.
    private static final int BODY_WORDS = 4;
    private static final int MASKED_KEY = 4;
    private static final int U_AND_KEY = 6;
    private static final int NEXT_AND_FROM = 7;
    private static final int WORDS = 8;

    /** One lane's rows, and what is known of its places. */
    static final class Lane {
        final LaneId id;
        final int number;
        final BitSet needless = new BitSet();
        final BitSet forbidden = new BitSet();
        final BitSet linking = new BitSet();
        int length;
        private int[] pages = {};

        Lane(LaneId id, int number) {
            this.id = id;
            this.number = number;
        }

        int row(int place) {
            return pages[place / PAGE_ROWS] * PAGE_ROWS + place % PAGE_ROWS;
        }
    }

    // By page.
    private Lane[] lanes = {};
    private int[] laneNumbers = {};
    private int[] firstPlaces = {};
    private long[] laneStarts = {};

    private int pages;
    private final PagedRows words;

    LinkRows(PagedRows.Overflow overflow) {
        this.words = new PagedRows(WORDS, overflow);
    }

    /** Adds the lane's next row, with no key, and returns its number. */
    int add(Lane lane) {
        int page = lane.length / PAGE_ROWS;
        if (lane.length % PAGE_ROWS == 0) {
            lane.pages = page < lane.pages.length ? lane.pages : Arrays.copyOf(lane.pages, 2 * page + 1);
            if (pages == lanes.length) {
                lanes = Arrays.copyOf(lanes, 2 * pages + 1);
                laneNumbers = Arrays.copyOf(laneNumbers, lanes.length);
                firstPlaces = Arrays.copyOf(firstPlaces, lanes.length);
                laneStarts = Arrays.copyOf(laneStarts, lanes.length);
            }
            lanes[pages] = lane;
            laneNumbers[pages] = lane.number;
            laneStarts[pages] = Link.position(lane.id, 0);
            firstPlaces[pages] = lane.length;
            lane.pages[page] = pages++;
        }
        int row = lane.row(lane.length++);
        words.growTo(row);
        for (int word = 0; word < WORDS; word++) {
            set(row, word, NONE);
        }
        return row;
    }

    /** Makes it the row of a well-signed, sealed entry of the key with this number. */
    void fill(int row, Entries entries, int index, int key) {
        ByteBuffer entry = ByteBuffer.wrap(entries.bytes());
        int at = index * Entries.SIZE;
        for (int word = 0; word < BODY_WORDS; word++) {
            set(row, word, entry.getLong(at + Entries.BODY_AT + word * Long.BYTES));
        }
        Link link = entries.link(index);
        set(row, MASKED_KEY, link.high());
        set(row, MASKED_KEY + 1, link.low());
        set(row, U_AND_KEY, pair(entry.getInt(at + Entries.U_AT), key));
    }

    Lane lane(int row) {
        return lanes[row / PAGE_ROWS];
    }

    int laneNumber(int row) {
        return laneNumbers[row / PAGE_ROWS];
    }

    /** Of a row that a link can name. */
    long position(int row) {
        return laneStarts[row / PAGE_ROWS] + place(row);
    }

    int place(int row) {
        return firstPlaces[row / PAGE_ROWS] + row % PAGE_ROWS;
    }

    /** By lane and then by place, which is the same order at every validator, whatever the stamps. */
    boolean isBefore(int row, int other) {
        int order = lane(row).id.compareTo(lane(other).id);
        return order != 0 ? order < 0 : place(row) < place(other);
    }

    int key(int row) {
        return (int) get(row, U_AND_KEY);
    }

    /** The row that a bid's link decides, a member's set filed before it, or the number of a commit's set. */
    int next(int row) {
        return (int) (get(row, NEXT_AND_FROM) >> Integer.SIZE);
    }

    void setNext(int row, int next) {
        set(row, NEXT_AND_FROM, pair(next, from(row)));
    }

    /** The row whose link decides a bid. A member has its index here. */
    int from(int row) {
        return (int) get(row, NEXT_AND_FROM);
    }

    void setFrom(int row, int from) {
        set(row, NEXT_AND_FROM, pair(next(row), from));
    }

    /** Reads both ends of a row, to bring it into the cache. The sum is there only so that the reads are kept. */
    long touch(int row) {
        return get(row, 0) + get(row, WORDS - 1);
    }

    Digest body(int row) {
        return new Digest(get(row, 0), get(row, 1), get(row, 2), get(row, 3));
    }

    int startOfU(int row) {
        return (int) (get(row, U_AND_KEY) >> Integer.SIZE);
    }

    /** One of the two words of the key in a row's link. */
    long maskedKey(int row, int word) {
        return get(row, MASKED_KEY + word);
    }

    private long get(int row, int word) {
        return words.get(row, word);
    }

    private void set(int row, int word, long value) {
        words.set(row, word, value);
    }

    private static long pair(int high, int low) {
        return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
    }
}
