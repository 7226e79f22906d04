package gavel.cli.daily;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.buffer.Buffer;
import io.vertx.ext.web.Router;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** The metrics that the rules in alerts.yml read. Thread-safe. */
final class Gauges {
    enum Kind {
        ROUND_TIMESTAMP_SECONDS("When the last round ended, by this machine's clock."),
        CLUSTER_UNREACHABLE("1 if no quorum said in the last round which auctions there are."),
        FILES_MISSING("Days that are due to be listed, or have just been missed, and have no capacity file."),
        FILES_UNHEEDED("Open auctions whose capacity file offers other MW than the auction does."),
        DAYS_UNLISTED("Days that are due to be listed, or have just been missed, and have no auction."),
        VALIDATORS_UNREADY("Validators that are not ready."),
        VALIDATORS_SPARE("Validators that are ready, less the quorum."),
        RESULT_OVERDUE_SECONDS("How long ago the oldest auction with no result closed."),
        UNFINISHED_SECONDS(
                "How long ago the oldest auction closed that is settled, and not yet published and audited."),
        STEPS_FAILING("Steps after a settlement whose last attempt failed."),
        AUDITS_FAILED("Auctions whose audit did not pass.");

        private final String help;

        Kind(String help) {
            this.help = help;
        }

        String metric() {
            return "gavel_exchange_" + name().toLowerCase(Locale.ROOT);
        }
    }

    private final Map<Kind, Long> values = new ConcurrentHashMap<>();
    private final PrometheusRegistry registry = new PrometheusRegistry();

    Gauges() {
        for (Kind kind : Kind.values()) {
            GaugeWithCallback.builder()
                    .name(kind.metric())
                    .help(kind.help)
                    .callback(sample -> Optional.ofNullable(values.get(kind)).ifPresent(sample::call))
                    .register(registry);
        }
    }

    void set(Kind kind, long value) {
        values.put(kind, value);
    }

    /** By name, those that have a value. */
    Map<String, Long> all() {
        Map<String, Long> all = new TreeMap<>();
        values.forEach((kind, value) -> all.put(kind.metric(), value));
        return all;
    }

    boolean showTrouble() {
        return values.entrySet().stream()
                .anyMatch(it -> it.getValue() > 0
                        && it.getKey() != Kind.ROUND_TIMESTAMP_SECONDS
                        && it.getKey() != Kind.VALIDATORS_SPARE);
    }

    void mount(Router router) {
        router.get("/metrics").handler(http -> {
            ByteArrayOutputStream text = new ByteArrayOutputStream();
            try {
                PrometheusTextFormatWriter.create().write(text, registry.scrape());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            var _ = http.response()
                    .putHeader("content-type", PrometheusTextFormatWriter.CONTENT_TYPE)
                    .end(Buffer.buffer(text.toByteArray()));
        });
    }
}
