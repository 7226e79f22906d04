package gavel.core.tally;

import gavel.core.host.Host;
import gavel.core.host.Timer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** A task in numbered parts, with one part at a time for each worker, so that its pace and priority can change on the way. */
final class ParallelTask<T> {
    private final Host host;
    private final int parts;
    private final IntSupplier mostAtOnce;
    private final Supplier<Host.Priority> priority;
    private final IntFunction<T> job;
    private final Consumer<List<T>> then;
    private final Map<Integer, T> done = new TreeMap<>();
    private int started;

    private ParallelTask(
            Host host,
            int parts,
            IntSupplier mostAtOnce,
            Supplier<Host.Priority> priority,
            IntFunction<T> job,
            Consumer<List<T>> then) {
        this.mostAtOnce = mostAtOnce;
        this.host = host;
        this.parts = parts;
        this.priority = priority;
        this.job = job;
        this.then = then;
    }

    /** Gives {@code then} what every part came to, in order. There must be at least one. {@code mostAtOnce} may give 0 for a while. */
    static <T> void over(
            Host host,
            int parts,
            IntSupplier mostAtOnce,
            Supplier<Host.Priority> priority,
            IntFunction<T> job,
            Consumer<List<T>> then) {
        new ParallelTask<>(host, parts, mostAtOnce, priority, job, then).advance();
    }

    /** For a task that the result waits for. Each worker takes parts until none is left, with no turn of the core thread between. */
    static <T> void over(Host host, int parts, IntFunction<T> job, Consumer<List<T>> then) {
        AtomicInteger next = new AtomicInteger();
        Map<Integer, T> done = new ConcurrentSkipListMap<>();
        over(
                host,
                Math.min(parts, host.workers()),
                host::workers,
                () -> Host.Priority.NORMAL,
                worker -> {
                    for (int part = next.getAndIncrement(); part < parts; part = next.getAndIncrement()) {
                        done.put(part, job.apply(part));
                    }
                    return worker;
                },
                _ -> then.accept(List.copyOf(done.values())));
    }

    private void advance() {
        while (started < parts && started - done.size() < mostAtOnce.getAsInt()) {
            int part = started++;
            host.work(priority.get(), () -> job.apply(part), result -> {
                done.put(part, result);
                advance();
            });
        }
        if (done.size() == parts) {
            then.accept(List.copyOf(done.values()));
        } else if (done.size() == started) {
            host.after(Timer.OPENING_ROUND.duration(), this::advance);
        }
    }
}
