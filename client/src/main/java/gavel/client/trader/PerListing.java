package gavel.client.trader;

import gavel.wire.Digest;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One value for each listing, made when it is first needed. A value that has been let go stays the listing's for as long as any
 * caller has it, so there are never two at once. Thread-safe.
 */
final class PerListing<V> {
    private final Function<Digest, V> make;
    private final Map<Digest, WeakReference<V>> inUse = new HashMap<>();
    private final Map<Digest, V> kept = new HashMap<>();

    PerListing(Function<Digest, V> make) {
        this.make = make;
    }

    synchronized V of(Digest listing) {
        return kept.computeIfAbsent(listing, _ -> {
            V value = Optional.ofNullable(inUse.get(listing))
                    .flatMap(weak -> Optional.ofNullable(weak.get()))
                    .orElseGet(() -> make.apply(listing));
            inUse.put(listing, new WeakReference<>(value));
            return value;
        });
    }

    synchronized List<V> all() {
        return inUse.values().stream()
                .flatMap(value -> Stream.ofNullable(value.get()))
                .toList();
    }

    synchronized void letGo(Set<Digest> listings) {
        kept.keySet().removeAll(listings);
        inUse.values().removeIf(value -> value.refersTo(null));
    }
}
