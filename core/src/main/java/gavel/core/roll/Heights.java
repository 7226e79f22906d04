package gavel.core.roll;

import gavel.core.lane.Lane;
import gavel.core.lane.Replica;
import gavel.core.message.LaneMessage;
import gavel.core.message.RollMessage;
import gavel.protocol.close.Cut;
import gavel.protocol.lane.LaneId;
import gavel.protocol.ledger.Ledger;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/** A batch's number for each lane of each auction in a roll. A lane that is not named is at 0. */
record Heights(Map<Digest, Map<LaneId, Integer>> byAuction) {
    static final Heights NONE = new Heights(Map.of());

    static Heights of(List<Replica> replicas, ToIntFunction<Lane> height) {
        Map<Digest, Map<LaneId, Integer>> all = new TreeMap<>();
        for (Replica replica : replicas) {
            Map<LaneId, Integer> heights = new TreeMap<>();
            replica.lanes().forEach(lane -> heights.put(lane.id(), height.applyAsInt(lane)));
            all.put(replica.auction(), heights);
        }
        return new Heights(all);
    }

    static Heights of(List<RollMessage.Frontier> frontiers) {
        Map<Digest, Map<LaneId, Integer>> all = new TreeMap<>();
        for (RollMessage.Frontier frontier :
                frontiers.stream().limit(Ledger.MAX_UNSETTLED).toList()) {
            Map<LaneId, Integer> heights = new TreeMap<>();
            frontier.heights().stream().limit(Cut.MAX_LANES).forEach(it -> heights.put(it.lane(), it.number()));
            all.put(frontier.auction(), heights);
        }
        return new Heights(all);
    }

    List<RollMessage.Frontier> frontiers() {
        return byAuction.entrySet().stream()
                .map(auction -> new RollMessage.Frontier(
                        auction.getKey(),
                        auction.getValue().entrySet().stream()
                                .map(lane -> new LaneMessage.Height(lane.getKey(), lane.getValue()))
                                .toList()))
                .toList();
    }

    boolean names(Digest auction) {
        return byAuction.containsKey(auction);
    }

    Map<LaneId, Integer> in(Digest auction) {
        return byAuction.getOrDefault(auction, Map.of());
    }
}
