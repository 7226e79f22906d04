package gavel.protocol.close;

import gavel.protocol.Cluster;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Tip;
import java.util.List;
import java.util.Optional;

/** Where each lane of one auction and shard ends, in lane order. A lane that is not named has nothing in the cut. */
public record Cut(List<Tip> tips) {
    /** Voters let an owner have few lanes, so no honest report comes near this. */
    public static final int MAX_LANES = 4096;

    public Cut {
        tips = List.copyOf(tips);
        if (tips.size() > MAX_LANES) {
            throw new IllegalArgumentException("a cut has at most " + MAX_LANES + " lanes, not " + tips.size());
        }
        for (int i = 1; i < tips.size(); i++) {
            if (tips.get(i - 1).lane().compareTo(tips.get(i).lane()) >= 0) {
                throw new IllegalArgumentException("a cut names each lane once, in order");
            }
        }
    }

    public static Cut of(Cluster cluster, List<CertifiedHeader> tips) {
        return new Cut(tips.stream().map(tip -> tip.tip(cluster)).toList());
    }

    public Optional<Tip> tip(LaneId lane) {
        return tips.stream().filter(tip -> tip.lane().equals(lane)).findFirst();
    }

    public boolean covers(Cut other) {
        return other.tips.stream()
                .allMatch(claim ->
                        tip(claim.lane()).filter(tip -> tip.covers(claim)).isPresent());
    }
}
