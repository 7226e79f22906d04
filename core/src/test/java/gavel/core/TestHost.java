package gavel.core;

import gavel.core.message.Message;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One boot of one process on virtual time, for testing a single state machine. The simulator tests them together. */
public final class TestHost implements Host {
    /** The time and the events of all hosts in a test. */
    public static final class Agenda {
        private record Event(long atNs, long order, Runnable action) {}

        private final PriorityQueue<Event> events =
                new PriorityQueue<>(Comparator.comparingLong(Event::atNs).thenComparingLong(Event::order));
        private long nowNs;
        private long scheduled;

        public long nowNs() {
            return nowNs;
        }

        public void after(Duration delay, Runnable action) {
            events.add(new Event(nowNs + delay.toNanos(), scheduled++, action));
        }

        /** Runs until {@code done} or for at most {@code limit}, and says whether it was done. */
        public boolean runUntil(Duration limit, BooleanSupplier done) {
            long endNs = nowNs + limit.toNanos();
            while (!done.getAsBoolean()) {
                if (events.isEmpty() || events.peek().atNs() > endNs) {
                    nowNs = endNs;
                    return false;
                }
                Event next = events.poll();
                nowNs = next.atNs();
                next.action().run();
            }
            return true;
        }

        public void runFor(Duration time) {
            runUntil(time, () -> false);
        }
    }

    private final Agenda agenda;
    private final Random random;
    private final NavigableMap<byte[], byte[]> disk;
    private final BiConsumer<Peer, Message> network;
    private long clockAheadNs;
    private int slowdown = 1;
    private boolean crashed;

    public TestHost(
            Agenda agenda, Random random, NavigableMap<byte[], byte[]> disk, BiConsumer<Peer, Message> network) {
        this.agenda = agenda;
        this.random = random;
        this.disk = disk;
        this.network = network;
    }

    public static NavigableMap<byte[], byte[]> emptyDisk() {
        return new TreeMap<>(Arrays::compareUnsigned);
    }

    /** Tells {@code self} that another validator is alive and voting. */
    public static void heartbeat(Self self, int from) {
        self.liveness().heard(from);
        self.liveness().heartbeat(from, self.host().wallNs(), true);
    }

    public void setClockAhead(Duration ahead) {
        clockAheadNs = ahead.toNanos();
    }

    /** Makes every job take so many times as long. */
    public void starve(int times) {
        slowdown = times;
    }

    public void crash() {
        crashed = true;
    }

    public boolean crashed() {
        return crashed;
    }

    @Override
    public long wallNs() {
        return agenda.nowNs() + clockAheadNs;
    }

    @Override
    public long monotonicNs() {
        return agenda.nowNs();
    }

    @Override
    public void after(Duration delay, Runnable action) {
        agenda.after(delay, () -> {
            if (!crashed) {
                action.run();
            }
        });
    }

    @Override
    public void send(List<Peer> to, Message message) {
        to.forEach(peer -> network.accept(peer, message));
    }

    @Override
    public Store store() {
        return new Store() {
            @Override
            public void put(byte[] key, byte[] value) {
                disk.put(key, value);
            }

            @Override
            public void delete(byte[] prefix) {
                disk.keySet().removeIf(key -> startsWith(key, prefix));
            }

            @Override
            public void afterSync(Runnable action) {
                after(Duration.ofMillis(1), action);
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
        };
    }

    @Override
    public <T> void work(Priority priority, Supplier<T> job, Consumer<T> then) {
        after(Duration.ofMillis(1 + random.nextInt(5)).multipliedBy(slowdown), () -> then.accept(job.get()));
    }

    @Override
    public int workers() {
        return 2;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    private static boolean startsWith(byte[] key, byte[] prefix) {
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }
}
