package gavel.core.host;

import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * A sorted key-value store behind one ordered write-ahead log. A crash keeps some prefix of the writes, and at least
 * those before an {@link #afterSync} that ran. Reads see every synced write, may see later ones, and are safe from any
 * thread. {@link Table} makes the keys.
 */
public interface Store {
    /** The keys from {@code from} until before {@code to}. */
    record Gap(byte[] from, byte[] to) {
        boolean has(byte[] key) {
            return Arrays.compareUnsigned(from, key) <= 0 && Arrays.compareUnsigned(key, to) < 0;
        }
    }

    void put(byte[] key, byte[] value);

    /** A put of a value that stays as long as its auction. A store may write such values more cheaply. */
    default void append(byte[] key, byte[] value) {
        put(key, value);
    }

    /** Deletes every key that starts with {@code prefix}. */
    void delete(byte[] prefix);

    /** Runs {@code action} once all earlier writes are durable, in the order asked. If one fails, it never runs. */
    void afterSync(Runnable action);

    /** Whether a write has waited for the disk for so long that no vote can be counted on. It may yet end. */
    default boolean isStalled() {
        return false;
    }

    /** Zeroed memory that the disk backs in place of the heap. It is freed once it is unreachable. For any thread. */
    default LongBuffer scratch(int words) {
        return LongBuffer.allocate(words);
    }

    Optional<byte[]> get(byte[] key);

    /** Visits every key that starts with {@code prefix}, and its value, in unsigned byte order. */
    void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor);

    /** The same without the keys in these gaps, which are in order. A store on disk does not read their values. */
    default void scanAround(byte[] prefix, List<Gap> gaps, BiConsumer<byte[], byte[]> visitor) {
        scan(prefix, (key, value) -> {
            if (gaps.stream().noneMatch(gap -> gap.has(key))) {
                visitor.accept(key, value);
            }
        });
    }
}
