package gavel.sim.world;

import gavel.core.host.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Durable keys and values, behind the writes that are not durable yet. It does all that a store's contract allows. */
public final class Disk implements Store {
    /** A put, or with no value the deletion of a prefix. */
    private record Write(byte[] key, byte @Nullable [] value) {
        void applyTo(NavigableMap<byte[], byte[]> contents) {
            if (value == null) {
                startingWith(contents, key).forEach(entry -> contents.remove(entry.getKey()));
            } else {
                contents.put(key, value);
            }
        }
    }

    private final NavigableMap<byte[], byte[]> durable = new TreeMap<>(Arrays::compareUnsigned);
    private final Deque<Write> unsynced = new ArrayDeque<>();
    private final boolean showsUnsynced;
    private NavigableMap<byte[], byte[]> visible;
    private long written;

    /** @param showsUnsynced whether a read sees a write at once, or only when it is durable */
    public Disk(boolean showsUnsynced) {
        this.showsUnsynced = showsUnsynced;
        this.visible = view();
    }

    @Override
    public void put(byte[] key, byte[] value) {
        write(new Write(key, value));
    }

    @Override
    public void delete(byte[] prefix) {
        write(new Write(prefix, null));
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
        return Optional.ofNullable(visible.get(key)).map(byte[]::clone);
    }

    @Override
    public void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
        startingWith(visible, prefix).forEach(entry -> visitor.accept(entry.getKey(), entry.getValue()));
    }

    /** Syncs at once, as a tool would while no process runs. A process's syncs take time: see {@link Boot}. */
    @Override
    public void afterSync(Runnable action) {
        sync(written);
        action.run();
    }

    /** How many writes there have ever been. */
    long written() {
        return written;
    }

    /** Makes the first {@code count} writes durable. */
    void sync(long count) {
        while (!unsynced.isEmpty() && written - unsynced.size() < count) {
            unsynced.remove().applyTo(durable);
        }
    }

    /** Keeps the first few unsynced writes, often none, and loses the rest. */
    void losePower(Dice dice) {
        sync(written - (dice.chance(0.5) ? unsynced.size() : dice.between(0, unsynced.size())));
        unsynced.clear();
        visible = view();
    }

    /** Another disk with what is durable on this one. */
    public Disk copy() {
        Disk copy = blank();
        copy.durable.putAll(durable);
        copy.visible = copy.view();
        return copy;
    }

    public Disk blank() {
        return new Disk(showsUnsynced);
    }

    private NavigableMap<byte[], byte[]> view() {
        return showsUnsynced ? new TreeMap<>(durable) : durable;
    }

    private void write(Write write) {
        written++;
        unsynced.add(write);
        if (showsUnsynced) {
            write.applyTo(visible);
        }
    }

    private static List<Map.Entry<byte[], byte[]>> startingWith(NavigableMap<byte[], byte[]> contents, byte[] prefix) {
        List<Map.Entry<byte[], byte[]>> found = new ArrayList<>();
        for (Map.Entry<byte[], byte[]> entry : contents.tailMap(prefix, true).entrySet()) {
            byte[] key = entry.getKey();
            if (key.length < prefix.length || !Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)) {
                break;
            }
            found.add(Map.entry(key, entry.getValue()));
        }
        return found;
    }
}
