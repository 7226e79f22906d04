package gavel.protocol.opening;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Some of a chunk's positions, as a bitmap with position 0 in the first byte's lowest bit. Nobody may change the array. */
public record Places(byte[] bits) {
    public static final Places NONE = new Places(new byte[0]);

    public Places {
        if (bits.length > ChunkId.MAX_SIZE / Byte.SIZE || (bits.length > 0 && bits[bits.length - 1] == 0)) {
            throw new IllegalArgumentException("a chunk's bitmap has at most 128 bytes, and its last is not zero");
        }
    }

    public static Places of(BitSet positions) {
        return new Places(positions.toByteArray());
    }

    public boolean isEmpty() {
        return bits.length == 0;
    }

    public int count() {
        return BitSet.valueOf(bits).cardinality();
    }

    public boolean has(int position) {
        return position / Byte.SIZE < bits.length && (bits[position / Byte.SIZE] >> position % Byte.SIZE & 1) != 0;
    }

    public boolean hasAll(Places others) {
        return others.bits.length <= bits.length
                && IntStream.range(0, others.bits.length).allMatch(at -> (others.bits[at] & ~bits[at]) == 0);
    }

    /** The other positions of a chunk of this size, in rising order. */
    public int[] rest(int size) {
        BitSet rest = BitSet.valueOf(bits).get(0, size);
rest.flip(0, size);
return rest.stream().toArray();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Places places && Arrays.equals(bits, places.bits);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bits);
    }

    @Override
    public String toString() {
        return count() + " places";
    }
}
