package gavel.core.opening;

import gavel.core.host.Timer;
import gavel.core.lane.FirmLanes;
import gavel.core.opening.Jobs.Job;
import gavel.core.opening.Jobs.Step;
import gavel.core.opening.Source.Prefix;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.opening.Chunk;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.Opened;
import java.util.List;
import java.util.Optional;

/**
 * Starts on each lane's last chunk before the cut, while the workers would be idle. Where that chunk ends is not known
 * yet, but its firm entries are certain to be in it. Their shares are kept until it is whole.
 */
final class LaneEnds {
    private record Task(ChunkId chunk) {}

    private final Parts parts;
    private final FirmLanes lanes;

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
            if (from < Opened.length(firm)
                    && Source.holding(firm, from, from + 1).getFirst().batch().stampNs() < oldNs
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
        Optional<Prefix> done = parts.chunks().prefix(id);
        int from = unshared(id);
        int to = Opened.length(firm);
        if (to <= from
                || to >= id.end()
                || parts.chunks().get(id).isPresent()
                || parts.jobs().isSharing(new Task(id))) {
            return Optional.empty();
        }
        List<CheckedBatch> batches = Source.holding(firm, from, to);
        return parts.gate()
                .permit(Form.BLINDED)
                .flatMap(permit -> Jobs.job(
                        () -> {
                            Chunk piece = Chunk.ofBids(parts.self().cluster(), parts.auction(), from, to, batches);
                            Prefix more = new Prefix(piece, permit.shares(piece));
                            return done.map(before -> before.followedBy(more)).orElse(more);
                        },
                        prefix -> parts.chunks().keep(id, prefix)));
    }

    private int unshared(ChunkId id) {
        return id.start() + parts.chunks().prefix(id).map(Prefix::size).orElse(0);
    }

    private boolean expectsToBeAsked(ChunkId id) {
        return parts.turns().order(id).stream()
                .filter(parts.peers()::isAble)
                .limit(parts.self().cluster().quorum())
                .anyMatch(validator -> validator == parts.self().validator());
    }
}
