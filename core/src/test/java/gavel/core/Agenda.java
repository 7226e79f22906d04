package gavel.core;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** The time and the events of all hosts in a test. */
public final class Agenda {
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
