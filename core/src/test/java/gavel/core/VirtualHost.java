package gavel.core;

import gavel.core.host.Host;
import gavel.core.host.Store;
import gavel.protocol.Edition;
import gavel.wire.Digest;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** What the unit tests' hosts share: a clock on an {@link Agenda}, and a disk in memory. */
public abstract class VirtualHost implements Host, Store {
    public Edition newestRules = Edition.NEWEST;

    /** How far the physical clock is ahead. */
    public long skewNs;

    public long heapBytes = Long.MAX_VALUE;
    public long oldHeapBytes;
    public boolean acceptsSuccessors = true;

    final Agenda agenda;
    final NavigableMap<byte[], byte[]> disk;
    private final Random random;

    VirtualHost(Agenda agenda, Random random, NavigableMap<byte[], byte[]> disk) {
        this.agenda = agenda;
        this.random = random;
        this.disk = disk;
    }

    public static NavigableMap<byte[], byte[]> emptyDisk() {
        return new TreeMap<>(Arrays::compareUnsigned);
    }

    @Override
    public long wallNs() {
        return agenda.nowNs() + skewNs;
    }

    @Override
    public long monotonicNs() {
        return agenda.nowNs();
    }

    @Override
    public Edition newestRules() {
        return newestRules;
    }

    @Override
    public boolean acceptsSuccessor(Digest cluster) {
        return acceptsSuccessors;
    }

    @Override
    public Store store() {
        return this;
    }

    @Override
    public long heapBytes() {
        return heapBytes;
    }

    @Override
    public long oldHeapBytes() {
        return oldHeapBytes;
    }

    @Override
    public int workers() {
        return 2;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void put(byte[] key, byte[] value) {
        disk.put(key, value);
    }

    @Override
    public void delete(byte[] prefix) {
        disk.keySet().removeIf(key -> startsWith(key, prefix));
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
        return Optional.ofNullable(disk.get(key));
    }

    @Override
    public void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
        disk.tailMap(prefix).entrySet().stream()
                .takeWhile(entry -> startsWith(entry.getKey(), prefix))
                .forEach(entry -> visitor.accept(entry.getKey(), entry.getValue()));
    }

    private static boolean startsWith(byte[] key, byte[] prefix) {
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }
}
