package gavel.core.opening;

import gavel.core.opening.ChunkState.Open;
import gavel.core.opening.Jobs.Job;
import gavel.core.opening.Jobs.Step;
import gavel.protocol.opening.Opened;
import gavel.protocol.opening.Unwinding;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Follows the links of each chunk's heads as soon as those are open, until it has every amount. */
final class Follower {
    /** Most links hang from the last chunks, so a job must not take many. */
    private static final int CHUNKS_PER_JOB = 4;

    private record Task(int number) {}

    private final Parts parts;
    private final int reserves;
    private final Runnable onProgress;
    private @Nullable Unwinding unwinding;
    private int tasks;
    private int unfinished;

    Follower(Parts parts, int reserves, Runnable onProgress) {
        this.parts = parts;
        this.reserves = reserves;
        this.onProgress = onProgress;
    }

    /** Gives every amount once, when the cut is known and all of it has been followed. */
    Optional<Opened> advance() {
        parts.finder()
                .takeTable()
                .ifPresent(table -> add(() -> Jobs.job(() -> new Unwinding(table, reserves), made -> {
                    unwinding = made;
                    finishOne();
                })));
        Unwinding links = unwinding;
        if (links == null) {
            return Optional.empty();
        }
        parts.chunks().takeNewlyOpen().stream()
                .gather(Gatherers.windowFixed(CHUNKS_PER_JOB))
                .forEach(open -> add(() -> follow(links, open)));
        if (unfinished > 0 || !parts.chunks().allOpen() || parts.blinds().open().isEmpty()) {
            return Optional.empty();
        }
        unwinding = null;
        return Optional.of(links.opened());
    }

    private Optional<Job<?>> follow(Unwinding links, List<ChunkState> open) {
        return Jobs.job(
                () -> {
                    open.forEach(state -> links.follow(state.id, ((Open) state.stage()).heads()));
                    return open;
                },
                _ -> finishOne());
    }

    private void add(Jobs.Plan plan) {
        unfinished++;
        parts.jobs().add(Step.FOLLOW, parts.self().validator(), new Task(tasks++), plan);
    }

    private void finishOne() {
        unfinished--;
        onProgress.run();
    }
}
