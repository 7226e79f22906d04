package gavel.client.read;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Function;

/**
 * Lets the accounts of one process keep one copy of a large value that each has got for itself, such as a listing. A copy lasts while
 * anyone holds it. Thread-safe.
 */
public final class Shared<K, V> {
    private final Map<K, WeakReference<V>> copies = new WeakHashMap<>();
    private final Function<K, V> make;

    /** What {@code make} gives must hold on to its key. */
    public Shared(Function<K, V> make) {
        this.make = make;
    }

    public synchronized V of(K key) {
        WeakReference<V> known = copies.get(key);
        V value = known == null ? null : known.get();
        if (value == null) {
            value = make.apply(key);
            // Or the map would keep an equal key that nobody holds.
            copies.remove(key);
            copies.put(key, new WeakReference<>(value));
        }
        return value;
    }
}
