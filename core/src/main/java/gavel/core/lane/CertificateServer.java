package gavel.core.lane;

import gavel.core.Self;
import gavel.core.Threshold;
import gavel.core.message.LaneMessage;
import gavel.protocol.Cluster;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.Stamps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Sends certificates to peers. However many it holds, a question gets a bounded answer, in messages of a bounded size. */
final class CertificateServer {
    private final Self self;
    private final Replica replica;
    private Evidence ofReport = new Evidence();
    private Evidence ofCut = new Evidence();

    CertificateServer(Self self, Replica replica) {
        this.self = self;
        this.replica = replica;
    }

    /** No honest peer sends more, and verifying it would hold the core's thread for up to a second. */
    static boolean isTooLarge(Cluster cluster, CertificateBundle bundle) {
        int most = Threshold.CERTIFICATES_IN_A_MESSAGE.standard();
        return bundle.quorums().size() + bundle.v1().size() > most
                || bundle.votes().size() > most * cluster.quorum() + cluster.size();
    }

    void reported(Evidence evidence) {
        ofReport = evidence;
    }

    /** A peer attests only this process's latest cut. */
    void proposed(Evidence evidence) {
        ofCut = evidence;
    }

    /**
     * Sends the first few certificates from each of these batches up, and the tips of their lanes. A peer that needs more
     * asks again from higher up. Says how many signatures that was.
     */
    int sendFrom(int peer, List<LaneMessage.Height> batches) {
        Map<Lane, Integer> lowest = new TreeMap<>(Comparator.comparing(Lane::id));
        batches.forEach(
                batch -> replica.find(batch.lane()).ifPresent(lane -> lowest.merge(lane, batch.number(), Math::min)));
        List<BatchCertificate> certificates = new ArrayList<>();
        lowest.forEach((lane, number) -> certificates.addAll(from(lane, number, Math.ceilDiv(most(), lowest.size()))));
        return send(peer, certificates, false);
    }

    /** Says how many signatures that was. */
    int send(int peer, List<BatchCertificate> certificates, boolean claimed) {
        int signatures = 0;
        for (List<BatchCertificate> some :
                certificates.stream().gather(Gatherers.windowFixed(most())).toList()) {
            CertificateBundle bundle = replica.bundle(some);
            self.send(peer, new LaneMessage.Certified(replica.auction(), bundle, claimed));
            signatures += bundle.signatures();
        }
        return signatures;
    }

    private List<BatchCertificate> from(Lane lane, int number, int count) {
        Stamps<BatchCertificate> earliest = new Stamps<>();
        Stream.of(lane.certificates().all().stream(), ofReport.of(lane.id()), ofCut.of(lane.id()))
                .flatMap(held -> held.filter(it -> it.number() >= number).limit(count))
                .forEach(earliest::add);
        lane.tip().filter(tip -> tip.number() >= number).ifPresent(earliest::add);
        return List.copyOf(earliest.all());
    }

    private int most() {
        return self.host().threshold(Threshold.CERTIFICATES_IN_A_MESSAGE);
    }
}
