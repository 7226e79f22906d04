package gavel.core.repair;

import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.core.lane.Lane;
import gavel.core.lane.Replica;
import gavel.core.message.LaneMessage;
import gavel.protocol.Cluster;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.Stamps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Sends certificates to peers. However many it holds, a question gets a bounded answer, in messages of a bounded size. */
public final class CertificateServer {
    private final Self self;
    private final Replica replica;
    private KeptCertificates ofReport = new KeptCertificates();
    private KeptCertificates ofCut = new KeptCertificates();

    CertificateServer(Self self, Replica replica) {
        this.self = self;
        this.replica = replica;
    }

    /** No honest peer sends more, and verifying it would hold the core's thread for up to a second. */
    public static boolean isTooLarge(Cluster cluster, CertificateBundle bundle) {
        int most = Threshold.CERTIFICATES_IN_A_MESSAGE.standard();
        return bundle.quorums().size() + bundle.v1().size() > most
                || bundle.votes().size() > most * cluster.quorum() + cluster.size();
    }

    void reported(KeptCertificates evidence) {
        ofReport = evidence;
    }

    /** A peer attests only this process's latest cut. */
    void proposed(KeptCertificates evidence) {
        ofCut = evidence;
    }

    /**
     * Sends the first few certificates from each of these batches up, and the tips of their lanes. A peer that needs more
     * asks again from higher up. Past a message's worth of batches, it takes one for each further lane. Says how many signatures that was.
     */
    public int sendFrom(int peer, List<LaneMessage.Height> batches) {
        long nowNs = self.host().monotonicNs();
        if (!self.signatures().mayAnswer(peer, nowNs)) {
            return 0;
        }
        Map<Lane, Set<Integer>> asked = new TreeMap<>(Comparator.comparing(Lane::id));
        for (int i = 0; i < batches.size(); i++) {
            int number = batches.get(i).number();
            boolean isAmongTheFirst = i < most();
            replica.find(batches.get(i).lane())
                    .filter(lane -> isAmongTheFirst || !asked.containsKey(lane))
                    .ifPresent(lane ->
                            asked.computeIfAbsent(lane, _ -> new TreeSet<>()).add(number));
        }
        int numbers = asked.values().stream().mapToInt(Set::size).sum();
        List<BatchCertificate> certificates = new ArrayList<>();
        asked.forEach((lane, some) -> certificates.addAll(from(lane, some, Math.ceilDiv(most(), numbers))));
        int signatures = send(peer, certificates, false);
        self.signatures().answered(peer, signatures, nowNs);
        return signatures;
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

    private List<BatchCertificate> from(Lane lane, Set<Integer> numbers, int count) {
        Stamps<BatchCertificate> held = new Stamps<>();
        Stream.of(lane.certificates().all().stream(), ofReport.of(lane.id()), ofCut.of(lane.id()))
                .flatMap(certificates -> certificates)
                .forEach(held::add);
        Stamps<BatchCertificate> sent = new Stamps<>();
        for (int number : numbers) {
            Stream.iterate(
                            held.of(number),
                            Optional::isPresent,
                            last -> held.of(last.orElseThrow().number() + 1))
                    .limit(count)
                    .forEach(certificate -> sent.add(certificate.orElseThrow()));
            lane.tip().filter(tip -> tip.number() >= number).ifPresent(sent::add);
        }
        return List.copyOf(sent.all());
    }

    private int most() {
        return self.host().threshold(Threshold.CERTIFICATES_IN_A_MESSAGE);
    }
}
