package gavel.core.opening;

import gavel.protocol.opening.ChunkId;
import java.util.ArrayList;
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
    /** When this validator is behind, the others most likely are too, and taking their chunks only adds work. */
    private static final int BUSY_PATIENCE = 4;

    private final Parts parts;
    private final Laggards laggards;
    private final Consumer<ChunkState> review;
    private final Map<ChunkId, Attempt> attempts = new LinkedHashMap<>();

    Opener(Parts parts, Consumer<ChunkState> review) {
        this.parts = parts;
        this.laggards = new Laggards(parts.self());
        this.review = review;
    }

    Optional<Attempt> attempt(ChunkId chunk) {
        return Optional.ofNullable(attempts.get(chunk));
    }

    /** Ends the attempts that are no longer needed, and starts those that are due. */
    void advance() {
        attempts.values().removeIf(Attempt::isOver);
        if (attempts.size() >= MAX_ATTEMPTS
                || !parts.self().active()
                || !parts.turns().quorate()
                || !parts.blinds().suffice()) {
            return;
        }
        Turns.Rota rota = parts.turns().rota();
        long nowNs = parts.nowNs();
        long patienceNs = parts.turns().patienceNs() * (parts.jobs().busy() ? BUSY_PATIENCE : 1);
        List<ChunkState> due = new ArrayList<>();
        for (ChunkState state : parts.chunks().unheld()) {
            if (nowNs >= Math.max(state.expectedNs, dueNs(state, rota, patienceNs))
                    && !state.accepting
                    && !attempts.containsKey(state.id)) {
                due.add(state);
            }
        }
        due.sort(Comparator.comparingInt(state -> rota.place(state)));
        for (ChunkState state : due) {
            if (attempts.size() < (rota.place(state) == 0 ? MAX_ATTEMPTS : MAX_TAKEN_OVER)) {
                laggards.takeOver(state, rota);
                Attempt attempt = new Attempt(parts, laggards, state, review);
                attempts.put(state.id, attempt);
                attempt.step();
            }
        }
    }

    void tick() {
        List.copyOf(attempts.values()).forEach(Attempt::step);
    }

    /** Each opener ahead that is already at work makes the wait longer, so that openers do not pile up on one chunk. */
    private long dueNs(ChunkState state, Turns.Rota rota, long patienceNs) {
        Turns turns = parts.turns();
        int place = rota.place(state);
        int atWork = Math.max(1, Long.bitCount(state.openers & state.ahead & rota.willing()));
        if (place == 0) {
            return (state.openers & turns.able()) == 0
                    ? Long.MIN_VALUE
                    : Math.min(state.attendedNs, turns.unattendedSinceNs(state)) + patienceNs;
        }
        return Math.max(
                turns.waitingSinceNs(turns.readyNs(state)) + place * patienceNs,
                turns.unattendedSinceNs(state) + atWork * patienceNs);
    }
}
