package gavel.core.opening;

import gavel.core.host.CloseTimes.Load;
import gavel.core.host.CloseTimes.Work;
import gavel.core.host.Self;
import gavel.core.lane.FirmLanes;
import gavel.core.opening.ChunkState.Locked;
import gavel.core.opening.ChunkState.Open;
import gavel.core.opening.ChunkState.Uncombined;
import gavel.crypto.tdh2.Ciphertext;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.ledger.Auction;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Combination;
import gavel.protocol.opening.Heads;
import gavel.protocol.opening.Opened;
import gavel.protocol.opening.Run;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the firm lanes and the reserves into chunks. Shares are made only of these and of what {@link HeadStart}
 * takes from the same lanes, so none is ever made of a bid that could still miss the cut.
 */
final class Chunks {
    private final Self self;
    private final Auction auction;
    private final FirmLanes lanes;
    private final HeadFinder finder;
    private final Turns turns;
    private final boolean seesEveryLane;
    private final Map<Optional<LaneId>, ChunkId> next = new HashMap<>();
    private final Map<ChunkId, ChunkState> found = new LinkedHashMap<>();
    private final Map<ChunkId, ChunkState> uncombined = new LinkedHashMap<>();
    private final Map<ChunkId, ChunkState> locked = new LinkedHashMap<>();
    private final Map<ChunkId, Workings> begun = new HashMap<>();
    private final Map<Integer, Integer> foundByOwner = new HashMap<>();
    private final Deferral deferral;
    private final PagedRows.Overflow space;
    private final KeptWork kept;
    private List<ChunkState> newlyOpen = new ArrayList<>();
    private @Nullable Heads seen;
    private boolean foundAll;
    private long combinedHeads;

    Chunks(Self self, Auction auction, FirmLanes lanes, HeadFinder finder, Turns turns, boolean seesEveryLane) {
        this.finder = finder;
        this.seesEveryLane = seesEveryLane;
        this.self = self;
        this.auction = auction;
        this.lanes = lanes;
        this.turns = turns;
        this.space = self.heapSpace().of(auction.id());
        this.kept = new KeptWork(space);
        this.deferral = new Deferral(self, auction.listing().closeNs());
    }

    /** The chunks that have become whole since the last call. */
    List<ChunkState> discover() {
        if (foundAll || (finder.heads().equals(seen) && !turns.hurried())) {
            return List.of();
        }
        seen = finder.heads();
        List<ChunkState> fresh = new ArrayList<>();
        Digest id = auction.id();
        List<Ciphertext> reserves = self.shard() == 0 ? auction.reserves() : List.of();
        for (ChunkId chunk : newlyWhole(Optional.empty(), reserves.size(), true)) {
            fresh.add(add(chunk, Run.ofReserves(id, chunk, reserves), Long.MAX_VALUE));
        }
        for (LaneId lane : lanes.lanes()) {
            List<CheckedBatch> firm = lanes.firm(lane);
            int length = finder.heads().length(lane);
            for (ChunkId chunk :
                    newlyWhole(Optional.of(lane), length, lanes.complete(lane) && length == Opened.length(firm))) {
                long stampNs = chunk.end() <= length
                        ? Run.holding(firm, chunk.end() - 1).batch().stampNs()
                        : Long.MAX_VALUE;
                fresh.add(add(chunk, Run.ofBids(id, chunk, firm, length), stampNs));
            }
        }
        deferral.takeExcess(finder.heads()).forEach(this::makeDue);
        foundAll = finder.isFinal();
        return fresh;
    }

    /** Ends the wait of the chunks that were held back for long enough, and gives up memory that is needed. */
    void releaseDue() {
        kept.forgetIfCrowded();
        deferral.takeDue(turns.closed(), finder).forEach(this::makeDue);
    }

    /** The entries in whole chunks, less the heads that have no combination. */
    Map<Integer, Integer> sharedByOwner() {
        Map<Integer, Integer> shared = new HashMap<>(foundByOwner);
        for (ChunkState state :
                Stream.concat(uncombined.values().stream(), deferral.stream()).toList()) {
            state.id
                    .lane()
                    .ifPresent(lane -> shared.merge(lane.owner(), -state.headCount(finder.heads()), Integer::sum));
        }
        return shared;
    }

    long combinedHeads() {
        return combinedHeads;
    }

    Load load(Work byTheClose, Work inAll) {
        return new Load(
                found.values().stream().mapToLong(state -> state.source.size()).sum(),
                found.values().stream()
                        .mapToLong(state -> state.headCount(finder.heads()))
                        .sum(),
                byTheClose,
                inAll);
    }

    boolean holdsAnyBack() {
        return !deferral.isEmpty();
    }

    /** Each lane's first chunk that is not whole yet. */
    List<ChunkId> unfinished() {
        return lanes.lanes().stream()
                .map(lane -> next.getOrDefault(Optional.of(lane), ChunkId.first(Optional.of(lane))))
                .toList();
    }

    /** Of a chunk that is not whole yet. */
    Workings workings(ChunkId id) {
        return begun.computeIfAbsent(id, _ -> new Workings(self.cluster().key()));
    }

    /**
     * Whether a combination can be kept. It must open nothing that has to stay sealed. Its honest members have seen that it
     * has every head, and a process that knows the whole cut sees to that again.
     */
    boolean fits(Combination combination) {
        Heads heads = finder.heads();
        return (seesEveryLane && finder.isFinal())
                ? heads.allow(combination.chunk(), combination.skips())
                : combination.skips().hasAll(heads.forbidden(combination.chunk()));
    }

    /** Has the chunks combined again whose combinations no longer fit, as after a bar. */
    void dropMisfits() {
        for (ChunkState state : List.copyOf(locked.values())) {
            if (state.stage() instanceof Locked held && !fits(held.combination())) {
                move(state, new Uncombined());
            }
        }
    }

    Optional<ChunkState> get(ChunkId id) {
        return Optional.ofNullable(found.get(id));
    }

    /** The chunks that are due for a combination, oldest first. It is a live view. */
    Collection<ChunkState> uncombined() {
        return uncombined.values();
    }

    /** The chunks that have a blinded combination and are not open yet. It is a live view. */
    Collection<ChunkState> locked() {
        return locked.values();
    }

    /** Does nothing to a chunk that is open already, since its amounts can come in two ways at once. */
    void move(ChunkState state, ChunkState.Stage next) {
        if (state.stage() instanceof Open) {
            return;
        }
        state.moveTo(next);
        if (next instanceof Open
                || (next instanceof Locked && auction.cut(self.shard()).isPresent())) {
            kept.forget(state.source);
        } else {
            kept.keep(state.source);
        }
        uncombined.remove(state.id);
        locked.remove(state.id);
        deferral.remove(state);
        switch (next) {
            case Uncombined _ -> makeDue(state);
            case Locked now -> {
                locked.put(state.id, state);
                space.count(now.heapBytes());
                combinedHeads += now.openable().count();
            }
            case Open _ -> newlyOpen.add(state);
        }
    }

    /** Whether the cut is known and every chunk of it has a verified combination. */
    boolean allHeld() {
        return foundAll && uncombined.isEmpty() && deferral.isEmpty();
    }

    boolean allOpen() {
        return allHeld() && locked.isEmpty();
    }

    List<ChunkState> takeNewlyOpen() {
        List<ChunkState> taken = newlyOpen;
        newlyOpen = new ArrayList<>();
        return taken;
    }

    private void makeDue(ChunkState state) {
        state.foundNs = self.host().monotonicNs();
        uncombined.put(state.id, state);
    }

    /** The chunks of a lane that have become whole since this was last asked. */
    private List<ChunkId> newlyWhole(Optional<LaneId> lane, int length, boolean ended) {
        List<ChunkId> whole = new ArrayList<>();
        ChunkId id = next.computeIfAbsent(lane, ChunkId::first);
        for (; ended ? id.start() < length : id.end() <= length; id = id.next()) {
            whole.add(id);
        }
        next.put(lane, id);
        return whole;
    }

    private ChunkState add(ChunkId id, Run run, long stampNs) {
        Source source = new Source(self.cluster().key(), run, stampNs, workings(id));
        begun.remove(id);
        ChunkState state = new ChunkState(
                id, source, turns.order(id), self.validator(), self.host().monotonicNs());
        found.put(id, state);
        id.lane().ifPresent(lane -> foundByOwner.merge(lane.owner(), source.size(), Integer::sum));
        if (!deferral.holdBack(state, finder.heads())) {
            makeDue(state);
        }
        return state;
    }
}
