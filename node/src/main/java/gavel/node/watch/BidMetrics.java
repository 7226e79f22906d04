package gavel.node.watch;

import gavel.core.host.Busy;
import gavel.core.host.Mark;
import gavel.core.host.Meter;
import gavel.core.host.Repeat;
import gavel.core.host.TickStep;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * The metrics of bidding, from the port and the core. Every label is the name of a constant, and is looked up once at the
 * start. So counting takes no search and no lock, and each series reads 0 before its first event.
 */
public final class BidMetrics implements Meter {
    private final Counter received;
    private final CounterDataPoint acknowledged;
    private final CounterDataPoint pending;
    private final Map<Reason, CounterDataPoint> refused;
    private final Map<Busy, CounterDataPoint> busy;
    private final Map<Overload, CounterDataPoint> overloads;
    private final Map<Mark, CounterDataPoint> marks;
    private final Map<Repeat, CounterDataPoint> repeats;
    private final Counter ticks;
    private final Histogram receiptWaits;
    private final Histogram batches;
    private final Map<TickStep, DistributionDataPoint> steps;

    BidMetrics(PrometheusRegistry registry) {
        received = counter(registry, "entries_received_total", "Entries that clients have sent to this process");
        Counter answers = counter(registry, "entries_answered_total", "Those entries by their answers", "answer");
        acknowledged = answers.labelValues("receipt");
        pending = answers.labelValues("pending");
        refused = each(Reason.class, reason -> answers.labelValues(publicLabel(reason)));
        busy = byName(Busy.class, counter(registry, "busy_entries_total", "Entries refused as busy", "cause"));
        overloads = byName(
                Overload.class, counter(registry, "busy_requests_total", "Whole requests refused as busy", "cause"));
        marks = byName(
                Mark.class, counter(registry, "paths_total", "Short cuts and brakes that the core has taken", "path"));
        repeats = byName(Repeat.class, counter(registry, "repeats_total", "What the core has sent again", "kind"));
        ticks = counter(registry, "ticks_total", "Ticks that this process has sent");
        receiptWaits = histogram(
                        "receipt_wait_seconds", "From a request's arrival to its answer, if that has a receipt")
                .classicUpperBounds(0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.4, 0.6, 1, 2, 5)
                .register(registry);
        batches = histogram("batch_entries", "Entries in each batch of this process's own lane that has any")
                .classicExponentialUpperBounds(1, 2, 11)
                .register(registry);
        Histogram stepTimes = histogram("tick_step_seconds", "How long each step of a tick takes")
                .labelNames("step")
                .classicUpperBounds(0.0001, 0.0003, 0.001, 0.003, 0.01, 0.03, 0.1, 0.3)
                .register(registry);
        steps = each(TickStep.class, step -> stepTimes.labelValues(label(step)));
    }

    public void received(int entries) {
        received.inc(entries);
    }

    /** A request with entries has its answers, so long after it arrived. */
    public void answered(Answers answers, long waitNs) {
        for (Answers.Answer answer : answers.answers()) {
            CounterDataPoint count = switch (answer) {
                case Answers.Acknowledged _ -> acknowledged;
                case Answers.Pending _ -> pending;
                case Answers.Refused it -> point(refused, it.reason());
            };
            count.inc();
        }
        if (!answers.certificates().isEmpty()) {
            receiptWaits.observe(waitNs / 1e9);
        }
    }

    public void overloaded(Overload cause) {
        point(overloads, cause).inc();
    }

    @Override
    public void busy(Busy cause, int entries) {
        point(busy, cause).inc(entries);
    }

    @Override
    public void mark(Mark mark) {
        point(marks, mark).inc();
    }

    @Override
    public void repeated(Repeat kind) {
        point(repeats, kind).inc();
    }

    @Override
    public void proposed(int entries) {
        batches.observe(entries);
    }

    @Override
    public void ticked() {
        ticks.inc();
    }

    @Override
    public Stopwatch stopwatch() {
        return new Stopwatch() {
            private long lapNs;

            @Override
            public void start() {
                lapNs = System.nanoTime();
            }

            @Override
            public void lap(TickStep step) {
                long nowNs = System.nanoTime();
                point(steps, step).observe((nowNs - lapNs) / 1e9);
                lapNs = nowNs;
            }
        };
    }

    /** The log shows whose key is barred, so a count of such refusals alone would show when that account bids. */
    private static String publicLabel(Reason reason) {
        return label(
                reason == Reason.KEY_REVOKED || reason == Reason.ACCOUNT_SUSPENDED ? Reason.UNKNOWN_ACCOUNT : reason);
    }

    private static String label(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private static <E extends Enum<E>, P> P point(Map<E, P> points, E constant) {
        return Objects.requireNonNull(points.get(constant));
    }

    private static <E extends Enum<E>> Map<E, CounterDataPoint> byName(Class<E> type, Counter counter) {
        return each(type, constant -> counter.labelValues(label(constant)));
    }

    private static <E extends Enum<E>, P> Map<E, P> each(Class<E> type, Function<E, P> point) {
        Map<E, P> points = new EnumMap<>(type);
        for (E constant : type.getEnumConstants()) {
            points.put(constant, point.apply(constant));
        }
        return points;
    }

    private static Counter counter(PrometheusRegistry registry, String name, String help, String... labels) {
        return Counter.builder()
                .name("gavel_" + name)
                .help(help)
                .labelNames(labels)
                .withoutExemplars()
                .register(registry);
    }

    private static Histogram.Builder histogram(String name, String help) {
        return Histogram.builder()
                .name("gavel_" + name)
                .help(help)
                .classicOnly()
                .withoutExemplars();
    }
}
