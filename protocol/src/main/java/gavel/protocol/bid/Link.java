package gavel.protocol.bid;

import gavel.protocol.lane.LaneId;
import java.nio.ByteBuffer;

/**
 * Another bid's key, masked under the key of the bid that carries it. Whoever can open the carrier can open that bid
 * too, so validators make no shares of it. Only a {@link Linker} and {@link Sealer#sealSet} put links into entries.
 *
 * @param position where that bid is: its lane's owner in 1 byte, the boot in 3, and its place in the lane in 4
 */
public record Link(long position, long high, long low) {
    public static final int SIZE = Long.BYTES + BidKey.SIZE;

    /** Of an entry with no link, and of every link in a set, which leads to the sealed member before it. */
    public static final long NO_POSITION = 0;

    private static final int BOOT_BITS = 24;

    /** It is {@link #NO_POSITION} in a lane whose boot has no room, so nothing there can be linked to. */
    public static long position(LaneId lane, int place) {
        return lane.boot() >>> BOOT_BITS != 0
                ? NO_POSITION
                : (long) (lane.owner() << BOOT_BITS | lane.boot()) << Integer.SIZE | place;
    }

    /** The position of place 0 in the same lane. */
    public static long laneStart(long position) {
        return position >>> Integer.SIZE << Integer.SIZE;
    }

    static Link read(byte[] entry, int at) {
        ByteBuffer in = ByteBuffer.wrap(entry, at + Entries.LINK_AT, SIZE);
        return new Link(in.getLong(), in.getLong(), in.getLong());
    }

    void write(byte[] entry, int at) {
        ByteBuffer.wrap(entry, at + Entries.LINK_AT, SIZE)
                .putLong(position)
                .putLong(high)
                .putLong(low);
    }
}
