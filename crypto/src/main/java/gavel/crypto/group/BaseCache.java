package gavel.crypto.group;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Function;

/** The most recently used bases, by their encoding. Each holds up to 83 KB. Safe for any thread. */
final class BaseCache {
    private final int capacity;
    private final Function<byte[], PointBatch> decoder;
    private final SequencedMap<Element, TabledBase> bases = new LinkedHashMap<>(16, 0.75f, true);

    BaseCache(int capacity, Function<byte[], PointBatch> decoder) {
        this.capacity = capacity;
        this.decoder = decoder;
    }

    /** The base's point says whether the encoding was valid. */
    synchronized TabledBase get(Element encoding) {
        TabledBase base = bases.computeIfAbsent(encoding, _ -> new TabledBase(decoder.apply(encoding.bytes())));
        if (bases.size() > capacity) {
            bases.pollFirstEntry();
        }
        return base;
    }
}
