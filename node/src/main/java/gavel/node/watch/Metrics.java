package gavel.node.watch;

import gavel.core.host.CloseTimes;
import gavel.core.host.Host.Priority;
import gavel.crypto.group.Group;
import gavel.node.host.Workers;
import gavel.node.peer.Network;
import gavel.node.port.Unread;
import gavel.node.store.DiskStore;
import gavel.protocol.Cluster;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.buffer.Buffer;
import io.vertx.ext.web.Router;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The Prometheus metrics. None tells of a lot, an account or an amount, but they show when bids arrive. */
public final class Metrics {
    /** A scrape takes milliseconds of processor time, so scrapes this close together share one. */
    private static final Duration FRESH = Duration.ofMillis(200);

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Histogram syncs = Histogram.builder()
            .name("gavel_store_sync_seconds")
            .help("Time to commit and sync one group of writes")
            .classicOnly()
            .classicUpperBounds(0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 1)
            .withoutExemplars()
            .register(registry);
    private final BidMetrics bids = new BidMetrics(registry);
    private byte[] scraped = new byte[0];
    private long scrapedNs = System.nanoTime() - FRESH.toNanos();

    public Metrics() {
        ProcessMetrics.builder().register(registry);
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        gauge("peak_memory_bytes", "The most memory that the process has had resident", Metrics::peakMemoryBytes);
        flag("vector_kernel", "Whether curve arithmetic runs on vector instructions", Group::usesVectors);
    }

    public BidMetrics bids() {
        return bids;
    }

    public void synced(long tookNs) {
        syncs.observe(tookNs / 1e9);
    }

    public void watch(Monitor monitor) {
        flag("active", "Whether recovery has ended", () -> monitor.health().active());
        flag(
                "refilling",
                "Whether it has yet to fetch all that it may once have held",
                () -> monitor.health().refilling());
        flag("warming", "Whether its practice auctions are under way", () -> monitor.warmth() == Warmth.UNDER_WAY);
        flag("warm", "Whether /health/warm passes", () -> monitor.warmth() == Warmth.WARM);
        flag("ready", "Whether /health/ready passes", monitor::ready);
        gauge(
                "validators_voting",
                "Processes of this shard heard voting, with this one",
                () -> monitor.health().voting());
        gauge("quorum", "How many must vote", () -> monitor.health().quorum());
        gauge(
                "log_height",
                "Blocks of the control log applied",
                () -> monitor.health().logHeight());
        gauge(
                "clock_ahead_seconds",
                "This clock less the peers' median",
                () -> monitor.health().clockAheadMs() / 1e3);
        gauge("core_delay_seconds", "How long an event waits for the core thread", () -> monitor.coreDelayNs() / 1e9);
    }

    /** Names whom these processes do not hear voting. They are of different shards. */
    public void watchShards(Cluster cluster, Supplier<List<Health>> processes) {
        GaugeWithCallback.builder()
                .name("gavel_validator_missing")
                .help("1 for a validator that is not heard voting in a shard, or 2 if that shard has no quorum")
                .labelNames("shard", "validator")
                .callback(value -> processes
                        .get()
                        .forEach(health -> IntStream.rangeClosed(1, cluster.size())
                                .filter(validator -> !health.hearsVoting(validator))
                                .forEach(validator -> value.call(
                                        health.voting() < health.quorum() ? 2 : 1,
                                        String.valueOf(health.shard()),
                                        cluster.roster().member(validator).name()))))
                .register(registry);
    }

    public void watch(Network<?> network) {
        counter("peer_sent_bytes_total", "Messages sent to peers", network.traffic()::sentBytes);
        counter("peer_received_bytes_total", "Messages received from peers", network.traffic()::receivedBytes);
        counter("peer_dropped_total", "Messages for peers out of reach or not reading", network.traffic()::dropped);
        counter("peer_given_up_total", "Connections closed because nothing arrived", network.traffic()::givenUp);
        counter("peer_malformed_total", "Messages that no honest peer sends", network.traffic()::malformed);
        gauge("peer_queued_bytes", "Messages that peers have not yet confirmed", network::queuedBytes);
    }

    public void watch(DiskStore store, Path data) {
        gauge("store_queued_bytes", "Writes waiting for the disk", store::queuedBytes);
        gauge(
                "disk_free_bytes",
                "Room left for the data folder",
                () -> data.toFile().getUsableSpace());
    }

    public void watch(Workers workers) {
        GaugeWithCallback.builder()
                .name("gavel_jobs_waiting")
                .help("Jobs waiting for a worker")
                .labelNames("priority")
                .callback(value -> {
                    for (Priority priority : Priority.values()) {
                        value.call(workers.waiting(priority), priority.name().toLowerCase(Locale.ROOT));
                    }
                })
                .register(registry);
    }

    public void watch(CloseTimes closeTimes) {
        GaugeWithCallback.builder()
                .name("gavel_close_step_seconds")
                .help("How long after the latest close each step was reached")
                .labelNames("step")
                .callback(value -> closeTimes
                        .latest()
                        .ifPresent(times -> times.steps()
                                .forEach((step, after) -> value.call(after.toMillis() / 1e3, step.toString()))))
                .register(registry);
    }

    public void gauge(String name, String help, DoubleSupplier source) {
        GaugeWithCallback.builder()
                .name("gavel_" + name)
                .help(help)
                .callback(value -> value.call(source.getAsDouble()))
                .register(registry);
    }

    void mount(Router router) {
        router.get("/metrics").handler(request -> {
            request.response().putHeader("content-type", PrometheusTextFormatWriter.CONTENT_TYPE);
            Unread.end(request, Buffer.buffer(scrape()));
        });
    }

    private synchronized byte[] scrape() {
        if (System.nanoTime() - scrapedNs >= FRESH.toNanos()) {
            ByteArrayOutputStream text = new ByteArrayOutputStream();
            try {
                PrometheusTextFormatWriter.create().write(text, registry.scrape());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            scraped = text.toByteArray();
            scrapedNs = System.nanoTime();
        }
        return scraped;
    }

    private void flag(String name, String help, BooleanSupplier source) {
        gauge(name, help, () -> source.getAsBoolean() ? 1 : 0);
    }

    private void counter(String name, String help, DoubleSupplier source) {
        CounterWithCallback.builder()
                .name("gavel_" + name)
                .help(help)
                .callback(value -> value.call(source.getAsDouble()))
                .register(registry);
    }

    /** Only Linux tells it. */
    private static double peakMemoryBytes() {
        try {
            return Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .filter(line -> line.startsWith("VmHWM:"))
                    .mapToDouble(line -> 1024 * Double.parseDouble(line.replaceAll("\\D", "")))
                    .findFirst()
                    .orElse(Double.NaN);
        } catch (IOException _) {
            return Double.NaN;
        }
    }
}
