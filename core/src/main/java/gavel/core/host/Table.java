package gavel.core.host;

import gavel.wire.Wire;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One kind of stored value. A key is the table's name followed by the encodings of its parts; an auction's tables take
 * the auction id as their first part. Names are part of the storage format.
 */
public record Table<T>(String name, Class<T> type) {
    public byte[] key(Object... parts) {
        Object[] named = new Object[parts.length + 1];
        named[0] = name;
        System.arraycopy(parts, 0, named, 1, parts.length);
        return Wire.concat(named);
    }

    public void put(Store store, T value, Object... parts) {
        store.put(key(parts), Wire.encode(type, value));
    }

    public Optional<T> get(Store store, Object... parts) {
        return store.get(key(parts)).map(bytes -> Wire.decode(type, bytes));
    }

    /** Visits, in key order, the values whose keys begin with these parts. */
    public void scan(Store store, Consumer<T> visitor, Object... parts) {
        store.scan(key(parts), (_, bytes) -> visitor.accept(Wire.decode(type, bytes)));
    }

    /** Deletes the values whose keys begin with these parts. */
    public void delete(Store store, Object... parts) {
        store.delete(key(parts));
    }
}
