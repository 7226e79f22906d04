package gavel.core.opening;

import gavel.core.host.Timer;
import gavel.core.lane.FirmLanes;
import gavel.core.opening.Jobs.Job;
import gavel.core.opening.Jobs.Step;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.Places;
import gavel.protocol.opening.Run;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Near the close, makes the shares that an opener is likely to ask for while the workers would be idle. Those are of the
 * chunks that wait for their openers, and of each lane's last. Where that ends is not known yet, but its firm entries
 * are certain to be in it.
 */
final class HeadStart {
    /** A day without links can have thousands waiting. */
    private static final int MOST_CHUNKS_AHEAD = 256;

    private record Task(ChunkId chunk) {}

    private final Parts parts;
    private final FirmLanes lanes;
    private final long closeNs;

    /** How far into its lane each chunk has been shared. */
    private final Map<ChunkId, Integer> sharedUntil = new HashMap<>();

    /** An order takes a hash for each validator, and this looks at every lane many times a second. */
    private final Map<ChunkId, List<Integer>> orders = new HashMap<>();

    HeadStart(Parts parts, FirmLanes lanes, long closeNs) {
        this.closeNs = closeNs;
        this.parts = parts;
        this.lanes = lanes;
    }

    /** With many shards, most of what is left at the close would be in quiet lanes' ends. */
    void whileClosing() {
        long nowNs = parts.self().host().wallNs();
        long oldNs = nowNs - Math.clamp((closeNs - nowNs) / 2, Timer.LANE_END.ns(), Timer.LINK_WAIT.ns());
        for (ChunkId id : parts.chunks().unfinished()) {
            List<CheckedBatch> firm = lanes.firm(id.lane().orElseThrow());
            int from = unshared(id);
            if (from < parts.heads().length(id.lane().orElseThrow())
                    && Run.holding(firm, from).batch().stampNs() < oldNs
                    && expectsToBeAsked(id)) {
                parts.jobs().addOptional(new Task(id), () -> extend(id));
            }
        }
        offerWholeChunks();
    }

    /** Until the cut. */
    void afterTheClose() {
        for (ChunkId id : parts.chunks().unfinished()) {
            if (expectsToBeAsked(id)) {
                parts.jobs().add(Step.SHARE, parts.self().validator(), new Task(id), () -> extend(id));
            } else {
                parts.jobs().addOptional(new Task(id), () -> extend(id));
            }
        }
    }

    /** No opener asks without a quorum, and the one that returns is likely to need every member. */
    void withoutAQuorum() {
        parts.chunks().unfinished().forEach(id -> parts.jobs().addOptional(new Task(id), () -> extend(id)));
        offerWholeChunks();
    }

    /** The oldest few. They are added last, and the oldest of all last, since optional work begins with the newest. */
    private void offerWholeChunks() {
        parts.chunks().uncombined().stream()
                .limit(MOST_CHUNKS_AHEAD)
                .filter(this::needsShares)
                .limit(2L * parts.self().host().workers())
                .toList()
                .reversed()
                .forEach(state -> parts.jobs().addOptional(new Task(state.id), () -> share(state)));
    }

    private boolean needsShares(ChunkState state) {
        return state.stage() instanceof ChunkState.Uncombined given
                && unshared(state.id) < state.id.end()
                && (!parts.peers().quorate() || (!given.begunElsewhere && expectsToBeAsked(state.order)));
    }

    private Optional<Job<?>> share(ChunkState state) {
        Places skipped = parts.heads().needless(state.id);
        return parts.gate()
                .permitAhead()
                .filter(_ -> needsShares(state))
                .flatMap(permit -> Jobs.job(
                        () -> state.source.shares(skipped, permit, Form.BLINDED),
                        _ -> sharedUntil.put(state.id, state.id.end())));
    }

    private Optional<Job<?>> extend(ChunkId id) {
        List<CheckedBatch> firm = lanes.firm(id.lane().orElseThrow());

        int from = unshared(id);
        int to = parts.heads().length(id.lane().orElseThrow());
        if (to <= from
                || to >= id.end()
                || parts.chunks().get(id).isPresent()
                || parts.jobs().isSharing(new Task(id))) {
            return Optional.empty();
        }
        Run run = Run.ofBids(parts.auction(), id, firm, to);
        Places skipped = parts.heads().needless(id);
        Workings workings = parts.chunks().workings(id);
        return parts.gate()
                .permitAhead()
                .flatMap(permit -> Jobs.job(
                        () -> workings.shares(run, skipped, permit, Form.BLINDED), _ -> sharedUntil.put(id, to)));
    }

    private int unshared(ChunkId id) {
        return sharedUntil.getOrDefault(id, id.start());
    }

    private boolean expectsToBeAsked(ChunkId id) {
        return expectsToBeAsked(orders.computeIfAbsent(id, parts.turns()::order));
    }

    private boolean expectsToBeAsked(List<Integer> order) {
        return parts.turns().members(order).stream()
                .filter(parts.peers()::isAble)
                .limit(parts.self().cluster().quorum())
                .anyMatch(validator -> validator == parts.self().validator());
    }
}
