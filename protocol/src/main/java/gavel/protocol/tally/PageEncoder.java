package gavel.protocol.tally;

import gavel.protocol.lane.LaneId;
import gavel.wire.Added;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;

/**
 * Writes the {@link Wire} encoding of a {@link Page} with no object for each row. For one thread. Each step takes a
 * position and returns the next, because a buffer's own position would cost as much as the hashing.
 */
final class PageEncoder {
    /** No row reaches 256 bytes, whatever its account's name. */
    private static final int MAX_PAGE_BYTES = Page.ROWS * 256;

    private static final int NO_MEMBER = -1;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final Paging paging;
    private final Standings standings;
    private final Register register;
    private final byte[] bytes = new byte[MAX_PAGE_BYTES];
    private final int[] rowStarts = new int[Page.ROWS + 1];

    @SuppressWarnings("UnusedVariable") // The compiler would drop reads whose values go nowhere.
    private long prefetched;

    PageEncoder(Paging paging) {
        this.paging = paging;
        this.standings = paging.standings();
        this.register = standings.register();
    }

    /** The page, from 0 to the buffer's limit. The next call writes over it. */
    ByteBuffer encode(HashedPages run, int leaf) {
        int lot = paging.lotOf(leaf);
        int first = paging.firstRow(leaf);
        int count = paging.firstRow(leaf + 1) - first;
        int[] slots = run.slots(first, first + count);
        prefetch(slots);
        int at = putInt(0, standings.shard());
        at = putInt(at, lot);
        at = putInt(at, leaf - paging.firstLeaf(lot));
        at = putInt(at, paging.rows(lot));
        at = putInt(at, count);
        for (int i = 0; i < count; i++) {
            rowStarts[i] = at;
            at = putRow(at, slots[i]);
        }
        rowStarts[count] = at;
        return ByteBuffer.wrap(bytes, 0, at);
    }

    /** One row of the page that was encoded last. */
    ByteBuffer row(int row) {
        return ByteBuffer.wrap(bytes, rowStarts[row], rowStarts[row + 1] - rowStarts[row]);
    }

    Digest digest(HashedPages run, int leaf) {
        return Page.digest(bytes, encode(run, leaf).limit());
    }

    /** A lot's rows lie all over the table. In these short loops their waits for memory overlap. */
    private void prefetch(int[] slots) {
        register.table().prefetch(slots, 0, slots.length);
        register.lines().prefetchBelow(slots, 0, slots.length);
        long sum = register.copies().prefetch(slots);
        for (int slot : slots) {
            sum += paging.names().length(register.key(slot))
                    + standings.standing(slot).ordinal();
        }
        prefetched = sum;
    }

    private int putRow(int from, int slot) {
        int at = putDigest(from, register.slot(slot));
        at = paging.names().write(register.key(slot), bytes, at);
        at = putLong(at, register.depositCents(slot));
        at = putRank(at, slot, NO_MEMBER);
        if (register.sets().isInCompleteSet(slot)) {
            bytes[at++] = Added.MARK;
            at = putRank(at, register.sets().ranksFrom(slot), register.table().placeInSet(slot));
            at = putOptional(at, standings.commit(slot));
        }
        at = putOptional(at, standings.replaces(slot));
        bytes[at++] = (byte) standings.standing(slot).ordinal();
        return at;
    }

    private int putRank(int from, int slot, int member) {
        Copies.Copy copy = register.copies().get(slot);
        LaneId lane = register.copies().lanes().get(copy.lane());
        int at = putLong(from, copy.stampNs());
        at = putInt(at, standings.shard());
        at = putInt(at, lane.owner());
        at = putInt(at, lane.boot());
        at = putInt(at, copy.batch());
        if (member != NO_MEMBER) {
            bytes[at++] = Added.MARK;
            at = putInt(at, member);
        }
        return putInt(at, copy.index());
    }

    private int putOptional(int at, Optional<Digest> digest) {
        bytes[at] = (byte) (digest.isPresent() ? 1 : 0);
        return digest.isPresent() ? putDigest(at + 1, digest.get()) : at + 1;
    }

    private int putDigest(int from, Digest digest) {
        int at = putLong(from, digest.w0());
        at = putLong(at, digest.w1());
        at = putLong(at, digest.w2());
        return putLong(at, digest.w3());
    }

    private int putInt(int at, int value) {
        INTS.set(bytes, at, value);
        return at + Integer.BYTES;
    }

    private int putLong(int at, long value) {
        LONGS.set(bytes, at, value);
        return at + Long.BYTES;
    }
}
