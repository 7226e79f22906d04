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
 * Starts on each lane's last chunk before the cut, while the workers would be idle. Where that chunk ends is not known
 * yet, but its firm entries are certain to be in it. Their shares are kept until it is whole.
 */
final class LaneEnds {
    private record Task(ChunkId chunk) {}

    private final Parts parts;
    private final FirmLanes lanes;

    /** How far into its lane each chunk has been shared. */
    private final Map<ChunkId, Integer> sharedUntil = new HashMap<>();

    LaneEnds(Parts parts, FirmLanes lanes) {
        this.parts = parts;
        this.lanes = lanes;
    }

    /** For the last seconds of bidding. With many shards, most of what is left at the close would be in quiet lanes' ends. */
    void workAhead() {
        long oldNs = parts.self().host().wallNs() - Timer.LANE_END.ns();
        for (ChunkId id : parts.chunks().unfinished()) {
            List<CheckedBatch> firm = lanes.firm(id.lane().orElseThrow());
            int from = unshared(id);
            if (from < parts.heads().length(id.lane().orElseThrow())
                    && Run.holding(firm, from).batch().stampNs() < oldNs
                    && expectsToBeAsked(id)) {
                parts.jobs().addOptional(new Task(id), () -> extend(id));
            }
        }
    }

    /** Between the close and the cut. */
    void advance() {
        for (ChunkId id : parts.chunks().unfinished()) {
            if (expectsToBeAsked(id)) {
                parts.jobs().add(Step.SHARE, parts.self().validator(), new Task(id), () -> extend(id));
            } else {
                parts.jobs().addOptional(new Task(id), () -> extend(id));
            }
        }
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
                .permit(Form.BLINDED)
                .flatMap(permit -> Jobs.job(
                        () -> workings.shares(run, skipped, permit, Form.BLINDED), _ -> sharedUntil.put(id, to)));
    }

    private int unshared(ChunkId id) {
        return sharedUntil.getOrDefault(id, id.start());
    }

    private boolean expectsToBeAsked(ChunkId id) {
        return parts.turns().order(id).stream()
                .filter(parts.peers()::isAble)
                .limit(parts.self().cluster().quorum())
                .anyMatch(validator -> validator == parts.self().validator());
    }
}
