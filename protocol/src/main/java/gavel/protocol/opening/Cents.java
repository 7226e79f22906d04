package gavel.protocol.opening;

import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.Arrays;

/**
 * One chunk's amounts as validators hand them on. Each is one more than its cents, in groups of 7 bits with the lowest
 * first, and a byte's top bit says that another follows. Most then take 3 bytes. Nobody may change the array.
 */
public record Cents(byte[] packed) {
    private static final Domain STATEMENT = new Domain("chunk-amounts");
    private static final int MAX_AMOUNT_BYTES = 10;

    public Cents {
        if (packed.length > ChunkId.MAX_SIZE * MAX_AMOUNT_BYTES) {
            throw new IllegalArgumentException(packed.length + " bytes are not the amounts of a chunk");
        }
    }

    public static Cents of(long[] amounts) {
        byte[] packed = new byte[amounts.length * MAX_AMOUNT_BYTES];
        int at = 0;
        for (long amount : amounts) {
            long left = amount + 1;
            for (; left >>> 7 != 0; left >>>= 7) {
                packed[at++] = (byte) (left | 0x80);
            }
            packed[at++] = (byte) left;
        }
        return new Cents(Arrays.copyOf(packed, at));
    }

    /** Bytes that {@link #of} did not make give nonsense, and no error. */
    public long[] amounts() {
        long[] amounts = new long[packed.length];
        int count = 0;
        long amount = 0;
        int shift = 0;
        for (byte group : packed) {
            amount |= (group & 0x7fL) << shift;
            shift += 7;
            if (group >= 0) {
                amounts[count++] = amount - 1;
                amount = 0;
                shift = 0;
            }
        }
        return Arrays.copyOf(amounts, count);
    }

    /** What a witness signs to say that the chunk opens to these. */
    public Digest statement(Digest auction, int shard, ChunkId chunk) {
        return STATEMENT.hash(auction, shard, chunk, this);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Cents cents && Arrays.equals(packed, cents.packed);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(packed);
    }

    @Override
    public String toString() {
        return packed.length + " bytes of amounts";
    }
}
