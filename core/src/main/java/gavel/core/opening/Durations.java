package gavel.core.opening;

import gavel.core.Host;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** How long something has lately taken. It is a median, so neither a few liars nor one pause can stretch it. */
final class Durations {
    private static final int SAMPLES = 15;
    private static final long MEMORY_NS = Duration.ofSeconds(10).toNanos();

    private record Sample(long endNs, long lengthNs) {}

    private final Host host;
    private final Deque<Sample> samples = new ArrayDeque<>();

    Durations(Host host) {
        this.host = host;
    }

    void ended(long beganNs) {
        samples.addLast(new Sample(host.monotonicNs(), host.monotonicNs() - beganNs));
        if (samples.size() > SAMPLES) {
            samples.removeFirst();
        }
    }

    /** Zero if nothing has ended lately. */
    long typicalNs() {
        long longAgoNs = host.monotonicNs() - MEMORY_NS;
        long[] lengths = samples.stream()
                .filter(sample -> sample.endNs > longAgoNs)
                .mapToLong(Sample::lengthNs)
                .sorted()
                .toArray();
        return lengths.length == 0 ? 0 : lengths[lengths.length / 2];
    }
}
