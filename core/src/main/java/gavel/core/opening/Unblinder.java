package gavel.core.opening;

import gavel.core.Peer;
import gavel.core.Self;
import gavel.core.message.OpeningMessage.Keys;
import gavel.core.opening.ChunkState.Locked;
import gavel.core.opening.Jobs.Job;
import gavel.core.opening.Jobs.Step;
import gavel.crypto.group.Scalar;
import gavel.crypto.tdh2.Elements;
import gavel.protocol.opening.OpenBlinds;
import gavel.protocol.opening.OpenedChunk;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Turns W into amounts once the blinds are open. Computing K costs several times as much as checking it, so each
 * validator computes its own part and checks the rest. It needs nobody: whatever does not come, it computes itself.
 */
final class Unblinder {
    /** How long each validator ahead of this one is given at least, once no more keys are arriving. */
    private static final long TURN_NS = Duration.ofMillis(100).toNanos();

    private static final long MAX_TURN_NS = Duration.ofSeconds(1).toNanos();
    /** On a starved machine a turn is as long as so many checks of keys, which is about one computation of them. */
    private static final int JOBS_IN_A_TURN = 6;
    /** A liar could send its keys one at a time, so arrivals put off the first turn only for so long. */
    private static final int MAX_TURNS_PUT_OFF = 5;

    /** From a later place, the chunk is most likely missing only here. */
    private static final int LAST_PLACE_TO_SEND = 2;

    private record Unblinded(Elements keys, long[] amounts) {}

    private final Parts parts;
    private final Self self;
    private final List<Peer> others;
    private final Consumer<ChunkState> onProgress;
    private long arrivedNs = Long.MIN_VALUE;

    Unblinder(Parts parts, Consumer<ChunkState> onProgress) {
        this.parts = parts;
        this.self = parts.self();
        this.others = self.shardPeers().stream()
                .filter(peer -> !peer.equals(self.peer()))
                .toList();
        this.onProgress = onProgress;
    }

    /** Queues the chunks whose first turn this validator has. */
    void start(List<ChunkState> states) {
        if (parts.blinds().open().isPresent()) {
            long able = parts.turns().able();
            states.stream()
                    .filter(state -> state.locked != null && Turns.place(state, able) == 0)
                    .forEach(state -> queue(state, 0));
        }
    }

    /** Fills idle workers with the chunks that others have not delivered. */
    void takeOver() {
        if (parts.blinds().open().isEmpty() || parts.jobs().busy()) {
            return;
        }
        long able = parts.turns().able();
        long nowNs = parts.nowNs();
        long turnNs = Math.clamp(JOBS_IN_A_TURN * parts.jobs().typicalNs(), TURN_NS, MAX_TURN_NS);
        List<ChunkState> due = parts.chunks().locked().stream()
                .filter(state -> !state.accepting && nowNs >= dueNs(state, Turns.place(state, able), turnNs))
                .sorted(Comparator.comparingInt(state -> Turns.place(state, able)))
                .toList();
        for (int i = 0; i < due.size() && !parts.jobs().busy(); i++) {
            queue(due.get(i), Turns.place(due.get(i), able));
        }
    }

    /** Looks at a sender's keys for a chunk that has a combination here. */
    void review(ChunkState state, int sender) {
        if (state.locked == null) {
            parts.inbox().take(sender, state.id, Keys.class);
        } else if (parts.inbox().peek(sender, state.id, Keys.class).isPresent()) {
            arrivedNs = parts.nowNs();
            parts.jobs().add(Step.CHECK_KEYS, sender, state.id, () -> check(state, sender));
        }
    }

    private long dueNs(ChunkState state, int place, long turnNs) {
        long readyNs = parts.turns().readyNs(state);
        return place == 0
                ? readyNs
                : Math.clamp(arrivedNs, readyNs, readyNs + MAX_TURNS_PUT_OFF * turnNs) + place * turnNs;
    }

    private void queue(ChunkState state, int place) {
        parts.jobs().add(Step.UNBLIND, self.validator(), state.id, () -> unblind(state, place));
    }

    private Optional<Job<?>> unblind(ChunkState state, int place) {
        Locked locked = state.locked;
        if (locked == null || state.accepting) {
            return Optional.empty();
        }
        OpenBlinds blinds = parts.blinds().open().orElseThrow();
        state.accepting = true;
        return Jobs.job(
                () -> {
                    Elements keys = locked.unblinding().keys(blind(locked, blinds));
                    return new Unblinded(keys, state.chunk.amounts(keys));
                },
                done -> {
                    if (place <= LAST_PLACE_TO_SEND && self.active()) {
                        self.host().send(others, new Keys(parts.auction(), state.id, done.keys()));
                    }
                    finish(state, Optional.of(done.amounts()));
                });
    }

    private Optional<Job<?>> check(ChunkState state, int sender) {
        Locked locked = state.locked;
        if (locked == null || state.accepting) {
            return Optional.empty();
        }
        return parts.inbox().take(sender, state.id, Keys.class).map(Keys::keys).flatMap(keys -> {
            OpenBlinds blinds = parts.blinds().open().orElseThrow();
            state.accepting = true;
            return Jobs.job(
                    () -> Optional.of(keys)
                            .filter(_ -> locked.unblinding().gives(keys, blind(locked, blinds)))
                            .map(state.chunk::amounts),
                    amounts -> {
                        if (amounts.isEmpty()) {
                            parts.turns().caught(sender);
                        }
                        finish(state, amounts);
                    });
        });
    }

    private void finish(ChunkState state, Optional<long[]> amounts) {
        state.accepting = false;
        amounts.ifPresent(cents -> parts.chunks().open(state, cents));
        onProgress.accept(state);
    }

    private Scalar blind(Locked locked, OpenBlinds blinds) {
        return OpenedChunk.of(locked.combination(), blinds).blind(self.cluster().key());
    }
}
