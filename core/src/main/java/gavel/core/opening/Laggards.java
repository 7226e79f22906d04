package gavel.core.opening;

import gavel.core.Self;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The validators that were lately too slow to answer this one. They are asked only when there are too few others. */
final class Laggards {
    private static final long FIRST_PENALTY_NS = Duration.ofSeconds(2).toNanos();
    private static final long MAX_PENALTY_NS = Duration.ofSeconds(16).toNanos();

    private final Self self;
    private final long[] untilNs;
    private final long[] penaltyNs;

    Laggards(Self self) {
        this.self = self;
        this.untilNs = new long[self.cluster().size() + 1];
        this.penaltyNs = new long[untilNs.length];
        Arrays.fill(untilNs, self.host().monotonicNs());
    }

    /** The penalty doubles for one that is slow again when it gets its next chance. */
    void add(int validator) {
        long nowNs = self.host().monotonicNs();
        long sinceNs = nowNs - untilNs[validator];
        if (sinceNs >= 0) {
            boolean again = penaltyNs[validator] > 0 && sinceNs < MAX_PENALTY_NS / 4;
            penaltyNs[validator] = again ? Math.min(2 * penaltyNs[validator], MAX_PENALTY_NS) : FIRST_PENALTY_NS;
        }
        untilNs[validator] = nowNs + penaltyNs[validator];
    }

    /** This validator is about to do a chunk's work, so the one whose turn it was has left it undone. */
    void takeOver(ChunkState state, Turns.Rota rota) {
        state.order.stream()
                .filter(validator -> (state.ahead & rota.willing() & 1L << validator) != 0)
                .findFirst()
                .ifPresent(this::add);
    }

    /** This validator, then the others in the order given, but with those who are behind later and the laggards last. */
    List<Integer> prefer(List<Integer> order, Backlogs backlogs) {
        long nowNs = self.host().monotonicNs();
        return order.stream()
                .sorted(Comparator.<Integer, Boolean>comparing(validator -> validator != self.validator())
                        .thenComparingLong(validator -> Math.max(untilNs[validator], nowNs))
                        .thenComparingLong(backlogs::excessNs))
                .toList();
    }
}
