package gavel.node.api;

import gavel.core.roll.Rolls;
import gavel.protocol.roll.RollQuestion;
import gavel.wire.Wire;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One extract for all who wait for a late result. It shows under a quorum's signatures that the auction has not ended, so they have
 * no cause to try other validators. Thread-safe.
 */
final class Delays {
    /** How long before it is needed a proof is ordered, and how often at most. */
    static final Duration LEAD = Duration.ofMillis(1_500);

    private final Backend backend;
    private final AtomicLong nextNs = new AtomicLong(System.nanoTime());
    private volatile Optional<byte[]> proof = Optional.empty();

    Delays(Backend backend) {
        this.backend = backend;
    }

    /** The latest, however old. */
    Optional<byte[]> proof() {
        return proof;
    }

    void order() {
        long dueNs = nextNs.get();
        long nowNs = System.nanoTime();
        if (nowNs - dueNs >= 0 && nextNs.compareAndSet(dueNs, nowNs + LEAD.toNanos())) {
            backend.onCore(
                    () -> backend.validator().rolls().ask(Rolls.Kind.SHARED, RollQuestion.SHARED.asker(0), this::keep));
        }
    }

    /** An extract with no account reads no disk. */
    private void keep(Optional<Rolls.Proof> signed) {
        signed.ifPresent(it -> proof = Optional.of(Wire.encode(it.extract(RollQuestion.SHARED, 0, _ -> {}))));
    }
}
