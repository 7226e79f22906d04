package gavel.core.opening;

import gavel.protocol.opening.ChunkId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Decides which chunks this validator opens: those whose first turn it has, and those that others have left. */
final class Opener {
    /** Each attempt holds up to every validator's shares of its chunk: 0.7 MB with 21 validators. */
    private static final int MAX_ATTEMPTS = 16;

    private static final int MAX_TAKEN_OVER = 8;

    /** Members have little time in the last seconds. A request that queued would ask for heads that links have since taken. */
    private static final int MAX_WHILE_CLOSING = 2;

    private final Parts parts;
    private final Consumer<ChunkState> review;
    private final Map<ChunkId, Attempt> attempts = new LinkedHashMap<>();

    Opener(Parts parts, Consumer<ChunkState> review) {
        this.parts = parts;
        this.review = review;
    }

    Optional<Attempt> attempt(ChunkId chunk) {
        return Optional.ofNullable(attempts.get(chunk));
    }

    /** Ends the attempts that are no longer needed, and starts those that are due. */
    void advance() {
        attempts.values().removeIf(Attempt::isOver);
        List.copyOf(attempts.values()).stream()
                .filter(Attempt::isStale)
                .map(Attempt::state)
                .forEach(this::begin);
        if (attempts.size() >= MAX_ATTEMPTS
                || !parts.self().active()
                || !parts.peers().quorate()
                || !parts.blinds().suffice()) {
            return;
        }
        Turns turns = parts.turns();
        List<ChunkState> due = parts.chunks().uncombined().stream()
                .filter(state ->
                        turns.isDue(state, turns.turnNs()) && !state.isAdvancing() && !attempts.containsKey(state.id))
                .sorted(Comparator.comparingInt(turns::place))
                .toList();
        for (ChunkState state : due) {
            int most = turns.closing() ? MAX_WHILE_CLOSING : turns.place(state) == 0 ? MAX_ATTEMPTS : MAX_TAKEN_OVER;
            if (attempts.size() < most) {
                turns.take(state);
                begin(state);
            }
        }
    }

    private void begin(ChunkState state) {
        Attempt attempt = new Attempt(parts, state, review);
        attempts.put(state.id, attempt);
        attempt.step();
    }

    void tick() {
        List.copyOf(attempts.values()).forEach(Attempt::step);
    }
}
