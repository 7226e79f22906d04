package gavel.core.opening;

import gavel.core.opening.ChunkState.Open;
import gavel.core.opening.Jobs.Job;
import gavel.core.opening.Jobs.Step;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Opened;
import gavel.protocol.opening.OpenedHeads;
import gavel.protocol.opening.Unwinding;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Follows the links of each chunk's heads as soon as those are open, until it has every amount. */
final class Follower {
    /** Enough chains to follow side by side, and few enough that the last jobs end together. */
    private static final int HEADS_PER_JOB = 1024;

    private record Task(int number) {}

    private final Parts parts;
    private final int reserves;
    private final Runnable onProgress;
    private @Nullable Unwinding unwinding;
    private final Queue<ChunkState> waiting = new ArrayDeque<>();
    private int running;

    Follower(Parts parts, int reserves, Runnable onProgress) {
        this.parts = parts;
        this.reserves = reserves;
        this.onProgress = onProgress;
    }

    /** Gives every amount once, when the cut is known and all of it has been followed. */
    Optional<Opened> advance() {
        parts.finder()
                .takeTable()
                .ifPresent(table -> add(
                        0,
                        () -> Jobs.job(() -> new Unwinding(table, reserves), made -> {
                            unwinding = made;
                            onProgress.run();
                        })));
        Unwinding links = unwinding;
        if (links == null) {
            return Optional.empty();
        }
        waiting.addAll(parts.chunks().takeNewlyOpen());
        for (int task = 0; task < parts.self().host().workers() && hasWork(links); task++) {
            add(task, () -> follow(links));
        }
        if (running > 0
                || !waiting.isEmpty()
                || links.needsTurn(true)
                || !parts.chunks().allOpen()
                || parts.blinds().open().isEmpty()) {
            return Optional.empty();
        }
        unwinding = null;
        return Optional.of(links.opened());
    }

    private boolean hasWork(Unwinding links) {
        return !waiting.isEmpty() || links.needsTurn(parts.chunks().allOpen());
    }

    private Optional<Job<?>> follow(Unwinding links) {
        if (!hasWork(links)) {
            return Optional.empty();
        }
        Map<ChunkId, OpenedHeads> taken = new HashMap<>();
        for (int heads = 0; heads < HEADS_PER_JOB && !waiting.isEmpty(); ) {
            ChunkState state = waiting.remove();
            taken.put(state.id, ((Open) state.stage()).heads());
            heads += state.headCount(parts.heads());
        }
        running++;
        boolean isLast = parts.chunks().allOpen() && waiting.isEmpty();
        return Jobs.job(
                () -> {
                    links.begin(taken);
                    links.takeTurn(isLast);
                    return taken;
                },
                _ -> {
                    running--;
                    onProgress.run();
                });
    }

    private void add(int task, Jobs.Plan plan) {
        parts.jobs().add(Step.FOLLOW, parts.self().validator(), new Task(task), plan);
    }
}
