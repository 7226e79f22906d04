package gavel.core.legacy;

import gavel.core.host.Store;
import gavel.core.host.Table;
import gavel.protocol.Cluster;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.BatchV1;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Promise;
import gavel.protocol.lane.StoredBatch;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One auction's lanes as releases up to 1.2.0 stored them. A batch's certificate is inside the next batch, or among the tips. */
public record LaneStoreV1(Store store, Digest auction) {
    /** It has the keys of today's table of batches, and still gains those that a refill fetches. */
    public static final Table<BatchV1> BATCHES = new Table<>("batch", BatchV1.class);

    private static final Table<CertifiedHeader> TIPS = new Table<>("tip", CertifiedHeader.class);
    private static final Table<Promise.V1> PROMISES = new Table<>("promise", Promise.V1.class);

    public List<BatchCertificate> tips(Cluster cluster) {
        List<BatchCertificate> tips = new ArrayList<>();
        TIPS.scan(store, tip -> tips.add(BatchCertificate.of(cluster, tip)), auction);
        return tips;
    }

    public void scanPromises(Consumer<Promise> visitor) {
        PROMISES.scan(store, visitor::accept, auction);
    }

    /** The tips, and the highest true certificate inside each lane's batches. {@code visitor} sees those batches. */
    public List<BatchCertificate> certificates(Cluster cluster, Consumer<StoredBatch> visitor) {
        Map<LaneId, List<CertificateBundle>> carried = new TreeMap<>();
        BATCHES.scan(
                store,
                batch -> {
                    carried.computeIfAbsent(batch.signed().lane(), _ -> new ArrayList<>())
                            .add(batch.carried());
                    visitor.accept(batch);
                },
                auction);
        List<BatchCertificate> certificates = tips(cluster);
        // A batch's digest does not cover the votes that it carries, so a liar may have served it with false ones.
        carried.values()
                .forEach(lane -> lane.reversed().stream()
                        .filter(below -> below.v1().stream()
                                .anyMatch(it -> below.verify(
                                        cluster, auction, it.header().shard())))
                        .findFirst()
                        .ifPresent(below -> certificates.addAll(below.certificates(cluster))));
        return certificates;
    }
}
