package gavel.protocol.opening;

import gavel.wire.Digest;
import gavel.wire.Domain;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** One chunk's amounts, 8 bytes for each position, as validators hand them on. Nobody may change the array. */
public record Cents(byte[] packed) {
    private static final Domain STATEMENT = new Domain("chunk-amounts");

    public Cents {
        if (packed.length % Long.BYTES != 0 || packed.length > ChunkId.MAX_SIZE * Long.BYTES) {
            throw new IllegalArgumentException(packed.length + " bytes are not the amounts of a chunk");
        }
    }

    public static Cents of(long[] amounts) {
        ByteBuffer packed = ByteBuffer.allocate(amounts.length * Long.BYTES);
        packed.asLongBuffer().put(amounts);
        return new Cents(packed.array());
    }

    public long[] amounts() {
        long[] amounts = new long[packed.length / Long.BYTES];
        ByteBuffer.wrap(packed).asLongBuffer().get(amounts);
        return amounts;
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
        return packed.length / Long.BYTES + " amounts";
    }
}
