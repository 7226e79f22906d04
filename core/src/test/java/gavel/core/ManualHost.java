package gavel.core;

import gavel.core.message.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A host whose clock and disk move only when the test says so, and whose messages go nowhere. */
public final class ManualHost implements Host, Store {
    public record Sent(List<Peer> to, Message message) {}

    private record Timer(long atNs, int order, Runnable action) {}

    public final List<Sent> sent = new ArrayList<>();
    public long skewNs;
    public boolean diskStalled;

    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::atNs).thenComparingInt(Timer::order));
    private final TreeMap<byte[], byte[]> durable = new TreeMap<>(Arrays::compareUnsigned);
    private final List<Runnable> unsynced = new ArrayList<>();
    private final Random random = new Random(1);
    private long nowNs;
    private int order;

    /** The same machine after a power cut. */
    public ManualHost afterCrash() {
        ManualHost next = new ManualHost();
        next.durable.putAll(durable);
        next.nowNs = nowNs;
        return next;
    }

    public void runMs(long ms) {
        long untilNs = nowNs + ms * 1_000_000;
        while (true) {
            if (!diskStalled && !unsynced.isEmpty()) {
                unsynced.removeFirst().run();
            } else if (!timers.isEmpty() && timers.peek().atNs() <= untilNs) {
                Timer timer = timers.remove();
                nowNs = timer.atNs();
                timer.action().run();
            } else {
                nowNs = untilNs;
                return;
            }
        }
    }

    /** Removes and returns the messages of one type that were sent. */
    public <M extends Message> List<M> take(Class<M> type) {
        List<M> found = sent.stream()
                .map(Sent::message)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
        sent.removeIf(one -> type.isInstance(one.message()));
        return found;
    }

    @Override
    public long wallNs() {
        return nowNs + skewNs;
    }

    @Override
    public long monotonicNs() {
        return nowNs;
    }

    @Override
    public void after(Duration delay, Runnable action) {
        timers.add(new Timer(nowNs + delay.toNanos(), order++, action));
    }

    @Override
    public void send(List<Peer> to, Message message) {
        sent.add(new Sent(to, message));
    }

    @Override
    public Store store() {
        return this;
    }

    @Override
    public <T> void work(Priority priority, Supplier<T> job, Consumer<T> then) {
        after(Duration.ZERO, () -> then.accept(job.get()));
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
        unsynced.add(() -> durable.put(key, value));
    }

    @Override
    public void delete(byte[] prefix) {
        unsynced.add(() -> durable.keySet().removeIf(key -> startsWith(key, prefix)));
    }

    @Override
    public void afterSync(Runnable action) {
        unsynced.add(action);
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
        return Optional.ofNullable(durable.get(key));
    }

    @Override
    public void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
        durable.forEach((key, value) -> {
            if (startsWith(key, prefix)) {
                visitor.accept(key, value);
            }
        });
    }

    private static boolean startsWith(byte[] key, byte[] prefix) {
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }
}
