package gavel.core.opening;

import gavel.core.Self;
import gavel.core.lane.FirmLanes;
import gavel.crypto.tdh2.Ciphertext;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.ledger.Auction;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Opened;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Divides the firm lanes and the reserves into chunks. Nothing else makes a {@link
 * ChunkState}, so no share is ever made of a bid that could still miss the cut.
 */
final class Chunks {
    private final Self self;
    private final Auction auction;
    private final FirmLanes lanes;
    private final Turns turns;
    private final Map<Optional<LaneId>, ChunkId> next = new HashMap<>();
    private final Map<ChunkId, ChunkState> found = new LinkedHashMap<>();
    private final Map<ChunkId, ChunkState> unheld = new LinkedHashMap<>();
    private final Map<ChunkId, ChunkState> locked = new LinkedHashMap<>();
    private final SortedMap<ChunkId, long[]> amounts = new TreeMap<>();
    private boolean foundAll;

    Chunks(Self self, Auction auction, FirmLanes lanes, Turns turns) {
        this.self = self;
        this.auction = auction;
        this.lanes = lanes;
        this.turns = turns;
    }

    /** The chunks that have become whole since the last call. */
    List<ChunkState> discover() {
        if (foundAll) {
            return List.of();
        }
        List<ChunkState> fresh = new ArrayList<>();
        Digest id = auction.id();
        List<Ciphertext> reserves = self.shard() == 0 ? auction.reserves() : List.of();
        for (ChunkId chunk : newlyWhole(Optional.empty(), reserves.size(), true)) {
            fresh.add(add(chunk, Source.ofReserves(self.cluster(), id, chunk, reserves)));
        }
        for (LaneId lane : lanes.lanes()) {
            List<CheckedBatch> firm = lanes.firm(lane);
            for (ChunkId chunk : newlyWhole(Optional.of(lane), Opened.length(firm), lanes.complete(lane))) {
                fresh.add(add(chunk, Source.ofBids(self.cluster(), id, chunk, firm)));
            }
        }
        foundAll = lanes.complete();
        return fresh;
    }

    Optional<ChunkState> get(ChunkId id) {
        return Optional.ofNullable(found.get(id));
    }

    /** The chunks that have no combination yet, oldest first. It is a live view. */
    Collection<ChunkState> unheld() {
        return unheld.values();
    }

    /** The chunks that have a blinded combination and are not open yet. It is a live view. */
    Collection<ChunkState> locked() {
        return locked.values();
    }

    void lock(ChunkState state, ChunkState.Locked blinded) {
        hold(state);
        state.locked = blinded;
        locked.put(state.id, state);
    }

    /** Throws away a combination that has a wrong blind in it. */
    void discard(ChunkState state) {
        state.formerMembers = Objects.requireNonNull(state.locked).combination().members();
        state.held = false;
        state.locked = null;
        locked.remove(state.id);
        unheld.put(state.id, state);
    }

    void open(ChunkState state, long[] cents) {
        hold(state);
        state.shared = null;
        state.locked = null;
        locked.remove(state.id);
        amounts.put(state.id, cents);
    }

    Optional<long[]> amounts(ChunkId id) {
        return Optional.ofNullable(amounts.get(id));
    }

    /** Whether the cut is known and every chunk of it has a verified combination. */
    boolean allHeld() {
        return foundAll && unheld.isEmpty();
    }

    boolean halfOpen() {
        return foundAll && 2 * amounts.size() >= found.size();
    }

    /** Every amount, once the cut is known and all of it is open. */
    Optional<Opened> opened() {
        return foundAll && amounts.size() == found.size() ? Optional.of(Opened.of(amounts)) : Optional.empty();
    }

    private void hold(ChunkState state) {
        state.hold();
        unheld.remove(state.id);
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

    private ChunkState add(ChunkId id, Source source) {
        ChunkState state = new ChunkState(
                id, source, turns.order(id), self.validator(), self.host().monotonicNs());
        found.put(id, state);
        unheld.put(id, state);
        return state;
    }
}
