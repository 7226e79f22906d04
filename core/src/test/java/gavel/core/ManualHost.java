package gavel.core;

import gavel.core.host.Busy;
import gavel.core.host.Meter;
import gavel.core.host.Peer;
import gavel.core.message.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A host whose clock and disk move only when the test says so, and whose messages go nowhere. */
public final class ManualHost extends VirtualHost {
    public record Sent(List<Peer> to, Message message) {}

    public final List<Sent> sent = new ArrayList<>();
    public final Map<Busy, Integer> busy = new EnumMap<>(Busy.class);
    public boolean diskStalled;
    public boolean coresFull;
    public boolean oneCore;

    /** Other jobs never end, as behind a long backlog. */
    public boolean onlyUrgentWork;

    private final List<Runnable> unsynced = new ArrayList<>();
    private long stoodStillNs;

    public ManualHost() {
        super(new Agenda(), new Random(1), emptyDisk());
    }

    /** The same machine after a power cut. */
    public ManualHost afterCrash() {
        ManualHost next = new ManualHost();
        next.disk.putAll(disk);
        next.heapBytes = heapBytes;
        next.agenda.runFor(Duration.ofNanos(agenda.nowNs()));
        return next;
    }

    /** Unless it is stalled, the disk catches up before each event. */
    public void runMs(long ms) {
        agenda.runUntil(Duration.ofMillis(ms), () -> {
            while (!diskStalled && !unsynced.isEmpty()) {
                unsynced.removeFirst().run();
            }
            return false;
        });
    }

    /** The monotonic clock moves on, and no event runs meanwhile. */
    public void standStillMs(long ms) {
        stoodStillNs += Duration.ofMillis(ms).toNanos();
    }

    @Override
    public long monotonicNs() {
        return super.monotonicNs() + stoodStillNs;
    }

    @Override
    public Meter meter() {
        return new Meter() {
            @Override
            public void busy(Busy cause, int entries) {
                busy.merge(cause, entries, Integer::sum);
            }
        };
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
    public void after(Duration delay, Runnable action) {
        agenda.after(delay, action);
    }

    @Override
    public int workers() {
        return oneCore ? 1 : super.workers();
    }

    @Override
    public int spareWorkers() {
        return coresFull ? 0 : workers();
    }

    @Override
    public void send(List<Peer> to, Message message) {
        sent.add(new Sent(to, message));
    }

    @Override
    public <T> void work(Priority priority, Supplier<T> job, Consumer<T> then) {
        if (priority == Priority.URGENT || !onlyUrgentWork) {
            after(Duration.ZERO, () -> then.accept(job.get()));
        }
    }

    @Override
    public void put(byte[] key, byte[] value) {
        unsynced.add(() -> super.put(key, value));
    }

    @Override
    public void delete(byte[] prefix) {
        unsynced.add(() -> super.delete(prefix));
    }

    @Override
    public void afterSync(Runnable action) {
        unsynced.add(action);
    }
}
