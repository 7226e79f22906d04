package gavel.protocol.opening;

import gavel.protocol.bid.Content;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What one chunk's heads open to, as validators hand it on. Each has one more than its cents, and then its megawatts.
 * A number is in groups of 7 bits with the lowest first, and a byte's top bit says that another follows. Nobody may change
 * the array.
 */
public record OpenedHeads(byte[] packed) {
    private static final Domain STATEMENT = new Domain("chunk-heads");
    private static final int MOST_HEAD_BYTES = 15;

    public static final class Builder {
        private final ByteBuffer out;

        public Builder(int heads) {
            out = ByteBuffer.allocate(heads * MOST_HEAD_BYTES);
        }

        public void add(Content content) {
            put(content.cents() + 1);
            put(content.megawatts());
        }

        public OpenedHeads build() {
            return new OpenedHeads(Arrays.copyOf(out.array(), out.position()));
        }

        private void put(long number) {
            long left = number;
            for (; left >>> 7 != 0; left >>>= 7) {
                out.put((byte) (left | 0x80));
            }
            out.put((byte) left);
        }
    }

    public OpenedHeads {
        if (packed.length > ChunkId.MAX_SIZE * MOST_HEAD_BYTES) {
            throw new IllegalArgumentException(packed.length + " bytes are not the heads of a chunk");
        }
    }

    public static OpenedHeads of(List<Content> contents) {
        Builder heads = new Builder(contents.size());
        contents.forEach(heads::add);
        return heads.build();
    }

    /** Bytes that no builder made give nonsense, and no error. */
    public List<Content> contents() {
        ByteBuffer in = ByteBuffer.wrap(packed);
        List<Content> contents = new ArrayList<>();
        while (in.hasRemaining()) {
            contents.add(new Content(next(in) - 1, (int) next(in) & Integer.MAX_VALUE));
        }
        return contents;
    }

    /** What a witness signs to say that the chunk's heads in the final cut open to this. */
    public Digest statement(Digest auction, int shard, ChunkId chunk) {
        return STATEMENT.hash(auction, shard, chunk, this);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof OpenedHeads heads && Arrays.equals(packed, heads.packed);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(packed);
    }

    @Override
    public String toString() {
        return packed.length + " bytes of amounts";
    }

    private static long next(ByteBuffer in) {
        long number = 0;
        for (int shift = 0; in.hasRemaining(); shift += 7) {
            byte group = in.get();
            number |= (group & 0x7fL) << shift;
            if (group >= 0) {
                break;
            }
        }
        return number;
    }
}
