package gavel.protocol.opening;

import gavel.protocol.bid.BidKey;
import gavel.protocol.bid.Content;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * What one chunk's heads open to, as validators hand it on. Each has one more than its cents, then twice its megawatts plus one if
 * a key follows, and then that key. A number is in groups of 7 bits with the lowest first, and a byte's top bit says that
 * another follows. Nobody may change the array.
 */
public record OpenedHeads(byte[] packed) {
    
    private static final int MOST_HEAD_BYTES = 15 + BidKey.SIZE;

    /** It has its key only if it has a link, so bids without links cost 4 bytes each. */
    public record Head(Content content, Optional<BidKey> key) {}

    public OpenedHeads {
requireFits(packed.length);
}

static void requireFits(int bytes) {
if (bytes > ChunkId.MAX_SIZE * MOST_HEAD_BYTES) {
throw new IllegalArgumentException(bytes + " bytes are not the heads of a chunk");
}
}

    public static OpenedHeads of(List<Head> heads) {
        ByteBuffer out = ByteBuffer.allocate(heads.size() * MOST_HEAD_BYTES);
        for (Head head : heads) {
            put(out, head.content().cents() + 1);
            put(out, 2L * head.content().megawatts() + (head.key().isPresent() ? 1 : 0));
            head.key().ifPresent(key -> out.putLong(key.high()).putLong(key.low()));
        }
        return new OpenedHeads(Arrays.copyOf(out.array(), out.position()));
    }

    /** Bytes that {@link #of} did not make give nonsense, and no error. */
    public List<Head> all() {
        ByteBuffer in = ByteBuffer.wrap(packed);
        List<Head> heads = new ArrayList<>();
        while (in.hasRemaining()) {
            long cents = next(in) - 1;
            long rest = next(in);
            boolean hasKey = rest % 2 == 1 && in.remaining() >= BidKey.SIZE;
            heads.add(new Head(
                    new Content(cents, (int) (rest / 2) & Integer.MAX_VALUE),
                    hasKey ? Optional.of(new BidKey(in.getLong(), in.getLong())) : Optional.empty()));
        }
        return heads;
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

    private static void put(ByteBuffer out, long number) {
        long left = number;
        for (; left >>> 7 != 0; left >>>= 7) {
            out.put((byte) (left | 0x80));
        }
        out.put((byte) left);
    }
}
