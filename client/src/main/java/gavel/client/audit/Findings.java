package gavel.client.audit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Collects findings from many threads. */
final class Findings {
    private final List<Finding> all = new ArrayList<>();

    synchronized void add(Finding finding) {
        all.add(finding);
    }

    /** The work's result, or nothing if it met a {@link Fault}, which is then a finding. */
    <T> Optional<T> attempt(Supplier<T> work) {
        try {
            return Optional.of(work.get());
        } catch (Fault fault) {
            add(fault.finding());
            return Optional.empty();
        }
    }

    /** In an order that does not depend on the threads. */
    synchronized List<Finding> sorted() {
        return all.stream()
                .sorted(Comparator.comparing(Finding::kind).thenComparing(Finding::detail))
                .toList();
    }
}
