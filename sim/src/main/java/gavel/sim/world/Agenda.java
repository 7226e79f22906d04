package gavel.sim.world;

import java.util.Locale;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** True time, and everything that is going to happen in it. Events due at one instant run in the order given. */
public final class Agenda {
    public static final long MS = 1_000_000;
    public static final long SECOND = 1_000 * MS;

    /** What a right clock reads when a run starts: 1 January 2030. */
    public static final long EPOCH_NS = 1_893_456_000 * SECOND;

    /** How much of a run to narrate. Each level includes those before it. */
    public enum Detail {
        NOTHING,
        /** Faults, orders, log entries and results. */
        STORY,
        /** Every message and every answer to a client. */
        MESSAGES
    }

    private record Event(long dueNs, long number, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return dueNs != other.dueNs ? Long.compare(dueNs, other.dueNs) : Long.compare(number, other.number);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Detail detail;
    private final Consumer<String> trace;
    private long nowNs;
    private long scheduled;

    public Agenda(Detail detail, Consumer<String> trace) {
        this.detail = detail;
        this.trace = trace;
    }

    /** Since the run started. */
    public long nowNs() {
        return nowNs;
    }

    public void after(long delayNs, Runnable action) {
        at(nowNs + delayNs, action);
    }

    /** A time that has passed means now. */
    public void at(long dueNs, Runnable action) {
        events.add(new Event(Math.max(dueNs, nowNs), scheduled++, action));
    }

    /** Runs the next event, unless none is due by {@code limitNs}: then it moves time there and returns false. */
    public boolean step(long limitNs) {
        if (events.isEmpty() || events.element().dueNs() > limitNs) {
            nowNs = Math.max(nowNs, limitNs);
            return false;
        }
        Event event = events.remove();
        nowNs = event.dueNs();
        event.action().run();
        return true;
    }

    /** How many events have run. */
    public long eventCount() {
        return scheduled - events.size();
    }

    public void tell(Supplier<String> line) {
        tell(Detail.STORY, line);
    }

    public void tell(Detail level, Supplier<String> line) {
        if (level.compareTo(detail) <= 0) {
            trace.accept(String.format(Locale.ROOT, "%10.6f  %s", nowNs / 1e9, line.get()));
        }
    }
}
