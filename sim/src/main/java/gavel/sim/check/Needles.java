package gavel.sim.check;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Finds known, random-looking values anywhere in a message, by their first eight bytes, whatever its layout. */
final class Needles<T> {
    private static final int FILTER_BITS = 20;

    private final Map<Long, T> meanings = new HashMap<>();
    private final BitSet filter = new BitSet(1 << FILTER_BITS);

    void add(byte[] value, T meaning) {
        long start = ByteBuffer.wrap(value).getLong();
        meanings.putIfAbsent(start, meaning);
        filter.set(bit(start));
    }

    void search(byte[] haystack, Consumer<T> onFound) {
        long window = 0;
        for (byte next : haystack) {
            window = window << Byte.SIZE | Byte.toUnsignedLong(next);
            T meaning = filter.get(bit(window)) ? meanings.get(window) : null;
            if (meaning != null) {
                onFound.accept(meaning);
            }
        }
    }

    private static int bit(long window) {
        return (int) window & ((1 << FILTER_BITS) - 1);
    }
}
