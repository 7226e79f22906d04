package gavel.core.tally;

import gavel.core.host.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Writes a great deal without holding up the votes that share the write-ahead log: a worker prepares one step, and the
 * next waits until that is on disk.
 */
final class PacedWrites {
    private static final int STEP_BYTES = 2 << 20;

    private PacedWrites() {}

    /** Stores what {@code source} gives, on workers, until it gives nothing. Runs {@code then} once all is durable. */
    static void write(Host host, Supplier<Optional<StoredRows.Put>> source, Runnable then) {
        host.work(Host.Priority.BACKGROUND, () -> step(source), step -> {
            step.puts().forEach(put -> host.store().put(put.key(), put.value()));
            host.store().afterSync(step.last() ? then : () -> write(host, source, then));
        });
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
