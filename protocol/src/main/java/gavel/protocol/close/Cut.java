package gavel.protocol.close;

import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Stamped;
import gavel.protocol.lane.Stamps;
import gavel.protocol.lane.Tip;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Where each lane of one auction and shard ends, and the stamps that its headers may not have recorded. A lane that is
 * not named has nothing in the cut.
 *
 * @param points by lane and then by number. A lane's last is its tip, and those before it have no digest
 */
public record Cut(List<Tip> points) {
    /** Voters let an owner have few lanes, so no honest report or cut comes near this. */
    public static final int MAX_LANES = 4096;

    /** As many as the reports of every validator could need. */
    public static final int MAX_POINTS = 48 * MAX_LANES;

    public Cut {
        points = List.copyOf(points);
        if (points.size() > MAX_POINTS) {
            throw new IllegalArgumentException("a cut has at most " + MAX_POINTS + " points, not " + points.size());
        }
        for (int i = 0; i < points.size(); i++) {
            Tip point = points.get(i);
            int byLane = i == 0 ? -1 : points.get(i - 1).lane().compareTo(point.lane());
            if (byLane > 0 || point.number() <= (byLane == 0 ? points.get(i - 1).number() : 0)) {
                throw new IllegalArgumentException("a cut names its batches once, in order");
            }
            if (byLane == 0 && point.stampNs() <= points.get(i - 1).stampNs()) {
                throw new IllegalArgumentException("a cut's stamps rise along each lane");
            }
        }
    }

    /** The least cut that ends on these tips and reaches these claims, none of which may be above them. */
    public static Cut of(List<Tip> tips, Collection<Claim> claims) {
        Map<LaneId, Stamps<Stamped>> lanes = new TreeMap<>();
        tips.forEach(tip -> stampsOf(lanes, tip.lane()).add(tip));
        claims.forEach(claim -> stampsOf(lanes, claim.lane()).add(claim));
        List<Tip> points = new ArrayList<>();
        for (Tip tip : tips) {
            for (Stamped point : stampsOf(lanes, tip.lane()).all()) {
                if (point.number() > tip.number()) {
                    throw new IllegalArgumentException(point + " is above " + tip);
                }
                Digest digest = point.number() == tip.number() ? tip.digest() : Digest.ZERO;
                points.add(new Tip(tip.lane(), point.number(), digest, point.stampNs()));
            }
        }
        return new Cut(points);
    }

    /** Each lane's last batch, in lane order. */
    public List<Tip> tips() {
        List<Tip> tips = new ArrayList<>();
        for (int i = 0; i < points.size(); i++) {
            if (i == points.size() - 1
                    || !points.get(i + 1).lane().equals(points.get(i).lane())) {
                tips.add(points.get(i));
            }
        }
        return tips;
    }

    public Optional<Tip> tip(LaneId lane) {
        return points.stream().filter(point -> point.lane().equals(lane)).reduce((_, later) -> later);
    }

    public List<Claim> claims() {
        return points.stream()
                .map(point -> new Claim(point.lane(), point.number(), point.stampNs()))
                .toList();
    }

    /** Whether it has a point as high and as early for each of the other's. */
    public boolean covers(Cut other) {
        int above = 0;
        for (Tip point : other.points) {
            while (above < points.size() && isBelow(points.get(above), point)) {
                above++;
            }
            if (!(above < points.size()
                    && points.get(above).lane().equals(point.lane())
                    && points.get(above).stampNs() <= point.stampNs())) {
                return false;
            }
        }
        return true;
    }

    /** The final stamps of a lane's batches, given their headers from number 1 to the tip. */
    public long[] stampsNs(LaneId lane, List<BatchHeader> headers) {
        Stamps<Stamped> stamps = new Stamps<>();
        headers.forEach(header -> header.records().forEach(stamps::add));
        points.stream().filter(point -> point.lane().equals(lane)).forEach(stamps::add);
        return headers.stream()
                .mapToLong(header -> stamps.of(header.number()).orElseThrow().stampNs())
                .toArray();
    }

    private static boolean isBelow(Tip one, Tip other) {
        int byLane = one.lane().compareTo(other.lane());
        return byLane < 0 || (byLane == 0 && one.number() < other.number());
    }

    private static Stamps<Stamped> stampsOf(Map<LaneId, Stamps<Stamped>> lanes, LaneId lane) {
        return lanes.computeIfAbsent(lane, _ -> new Stamps<>());
    }
}
