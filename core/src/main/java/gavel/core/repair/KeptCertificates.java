package gavel.core.repair;

import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Stamps;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The certificates behind one report or cut. The lanes go on forgetting old certificates after the seal, or liars could
 * fill the heap with them, so whatever peers may still ask for is kept here for as long as it is needed.
 */
final class KeptCertificates {
    private final Map<LaneId, Stamps<BatchCertificate>> byLane = new TreeMap<>();

    /** Says whether it was news. */
    boolean add(BatchCertificate certificate) {
        return byLane.computeIfAbsent(certificate.batch().lane(), _ -> new Stamps<>())
                .add(certificate);
    }

    void addAll(KeptCertificates more) {
        more.byLane.values().forEach(lane -> lane.all().forEach(this::add));
    }

    /** Lowest first. */
    Stream<BatchCertificate> of(LaneId lane) {
        return byLane.getOrDefault(lane, new Stamps<>()).all().stream();
    }
}
