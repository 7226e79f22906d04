package gavel.core.tally;

import gavel.core.host.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes a great deal without holding up the votes that share the write-ahead log: each step waits until the last is on
 * disk. A worker prepares it meanwhile.
 */
final class PacedWrites {
    private static final int STEP_BYTES = 2 << 20;

    private final Host host;
    private final Supplier<Optional<StoredRows.Put>> source;
    private final Host.Priority priority;
    private final Runnable then;
    private @Nullable Step prepared;
    private boolean syncing;

    private PacedWrites(Host host, Host.Priority priority, Supplier<Optional<StoredRows.Put>> source, Runnable then) {
        this.host = host;
        this.priority = priority;
        this.source = source;
        this.then = then;
    }

    /** Stores what {@code source} gives, on workers, until it gives nothing. Runs {@code then} once all is durable. */
    static void write(Host host, Host.Priority priority, Supplier<Optional<StoredRows.Put>> source, Runnable then) {
        new PacedWrites(host, priority, source, then).prepare();
    }

    private void prepare() {
        host.work(priority, () -> step(source), step -> {
            prepared = step;
            advance();
        });
    }

    private void advance() {
        Step step = prepared;
        if (step == null || syncing) {
            return;
        }
        prepared = null;
        syncing = true;
        if (!step.last()) {
            prepare();
        }
        step.puts().forEach(put -> host.store().put(put.key(), put.value()));
        host.store().afterSync(step.last() ? then : this::onSynced);
    }

    private void onSynced() {
        syncing = false;
        advance();
    }

    private record Step(List<StoredRows.Put> puts, boolean last) {}

    private static Step step(Supplier<Optional<StoredRows.Put>> source) {
        List<StoredRows.Put> puts = new ArrayList<>();
        for (int bytes = 0; bytes < STEP_BYTES; bytes += puts.getLast().value().length) {
            Optional<StoredRows.Put> next = source.get();
            if (next.isEmpty()) {
                return new Step(puts, true);
            }
            puts.add(next.get());
        }
        return new Step(puts, false);
    }
}
