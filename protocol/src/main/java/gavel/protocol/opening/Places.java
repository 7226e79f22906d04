package gavel.protocol.opening;

import gavel.wire.Bytes;
import java.util.BitSet;

/** Some of a chunk's positions, as a bitmap with position 0 in the first byte's lowest bit. */
public record Places(Bytes bits) {
    public static final Places NONE = of(new BitSet());

    public Places {
        if (bits.length() > ChunkId.MAX_SIZE / Byte.SIZE
                || (bits.length() > 0 && bits.array()[bits.length() - 1] == 0)) {
            throw new IllegalArgumentException("a chunk's bitmap has at most 128 bytes, and its last is not zero");
        }
    }

    public static Places of(BitSet positions) {
        return new Places(new Bytes(positions.toByteArray()));
    }

    public boolean isEmpty() {
        return bits.length() == 0;
    }

    public int count() {
        return positions().cardinality();
    }

    public boolean has(int position) {
        return position / Byte.SIZE < bits.length()
                && (bits.array()[position / Byte.SIZE] >> position % Byte.SIZE & 1) != 0;
    }

    public boolean hasAll(Places others) {
        BitSet missing = others.positions();
        missing.andNot(positions());
        return missing.isEmpty();
    }

    /** The other positions of a chunk of this size, in rising order. */
    public int[] rest(int size) {
        BitSet rest = positions().get(0, size);
        rest.flip(0, size);
        return rest.stream().toArray();
    }

    private BitSet positions() {
        return BitSet.valueOf(bits.array());
    }
}
