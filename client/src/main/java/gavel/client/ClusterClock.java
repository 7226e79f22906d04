package gavel.client;

import gavel.client.net.Call;
import gavel.protocol.api.Status;
import gavel.protocol.api.Urls;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How far the validators' clocks are ahead of this machine's. It is the least difference that all of 2q - n answers bear
 * out, so liars can hide that this machine's clock is wrong, and cannot make a right one seem so. Thread-safe.
 */
public final class ClusterClock {
    private static final Duration FRESH = Duration.ofMinutes(1);
    private static final Duration BRIEF = Duration.ofMillis(250);

    /** The wall clock has been set, or the machine has slept, if it has moved so far against the monotonic one. */
    private static final Duration STEP = Duration.ofMillis(100);

    private record Reading(long aheadNs, long wallNs, long monotonicNs) {
        long ageNs() {
            return System.nanoTime() - monotonicNs;
        }

        boolean holds() {
            return Math.abs(Times.nowNs() - wallNs - ageNs()) < STEP.toNanos();
        }
    }

    /** The least and the most that one validator can be ahead, given the time that its answer took. */
    private record Bounds(long leastNs, long mostNs) {}

    private final Client client;
    private volatile @Nullable Reading last;
    private CompletableFuture<Reading> asked = CompletableFuture.completedFuture(new Reading(0, 0, 0));

    ClusterClock(Client client) {
        this.client = client;
    }

    /** Asks, unless it has a fresh answer. It fails if too few validators answer. */
    public synchronized CompletableFuture<Long> aheadNs() {
        Reading known = last;
        if (known != null && known.holds() && known.ageNs() < FRESH.toNanos()) {
            return CompletableFuture.completedFuture(known.aheadNs());
        }
        if (asked.isDone()) {
            asked = ask();
        }
        return asked.thenApply(Reading::aheadNs);
    }

    /** For what must not wait. It takes an old answer if it has one, and is empty unless the first comes quickly. */
    public CompletableFuture<Optional<Long>> aheadNsSoon() {
        CompletableFuture<Long> next = aheadNs();
        Reading known = last;
        return known != null && known.holds()
                ? CompletableFuture.completedFuture(Optional.of(known.aheadNs()))
                : next.handle((aheadNs, _) -> Optional.ofNullable(aheadNs))
                        .completeOnTimeout(Optional.empty(), BRIEF.toMillis(), TimeUnit.MILLISECONDS);
    }

    private CompletableFuture<Reading> ask() {
        long wallNs = Times.nowNs();
        long monotonicNs = System.nanoTime();
        return new Inquiry<Bounds>(client, 0, Call.get(Urls.STATUS), reply -> {
                    long mostNs = Math.max(0, reply.as(Status.class).clockNs()) - wallNs;
                    return new Bounds(mostNs - (System.nanoTime() - monotonicNs), mostNs);
                })
                .agreed(_ -> true)
                .thenApply(answers -> {
                    LongSummaryStatistics ends = new LongSummaryStatistics();
                    answers.forEach(bounds -> ends.accept(Math.clamp(0, bounds.leastNs(), bounds.mostNs())));
                    Reading reading = new Reading(Math.clamp(0, ends.getMin(), ends.getMax()), wallNs, monotonicNs);
                    last = reading;
                    return reading;
                });
    }
}
