package gavel.node.store;

import gavel.core.host.Store;
import gavel.node.store.Database.Change;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;

/** A store as an administrator's command uses it, be its process stopped or running. Every method blocks until it is done. */
public interface StoreAccess extends Store, AutoCloseable {
    /** The first key that is not before {@code from}. */
    Optional<byte[]> firstKey(byte[] from);

    /** Applies all the changes or none. */
    void write(List<? extends Change> changes, boolean sync);

    /** Gives the room of everything deleted back to the disk. */
    void compact();

    /** Returns once no process will read or write this ended auction for its own sake. */
    default void awaitUnused(Digest auction) {}

    @Override
    default void put(byte[] key, byte[] value) {
        write(List.of(new Database.Put(key, value)), true);
    }

    @Override
    default void delete(byte[] prefix) {
        write(List.of(new Database.Delete(prefix)), true);
    }

    @Override
    default void afterSync(Runnable action) {
        write(List.of(), true);
        action.run();
    }

    @Override
    void close();
}
