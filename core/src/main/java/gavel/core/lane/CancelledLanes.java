package gavel.core.lane;

import gavel.core.Host;
import gavel.core.Self;
import gavel.core.fetch.Fetcher;
import gavel.core.message.LaneMessage;
import gavel.protocol.Cluster;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StoredBatch;
import gavel.wire.Digest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** Copies every batch under some certificates to the disk, from the top of each lane down. It keeps none in memory. */
public final class CancelledLanes {
    private static final int LANES_AT_ONCE = 8;
    private static final int READ_BYTES = 4 << 20;

    private final Self self;
    private final LaneStore disk;
    private final Runnable onWhole;
    private final Fetcher<BatchId> fetcher;
    private final Deque<BatchId> waiting = new ArrayDeque<>();

    /** For each batch that is sought, the peers that have said that they lack it. */
    private final Map<BatchId, BitSet> lackedBy = new HashMap<>();

    private int underWay;
    private boolean stopped;

    /** @param certified verified certificates. The highest in each lane is stored, to be handed on */
    public CancelledLanes(Self self, Digest auction, List<BatchCertificate> certified, Runnable onWhole) {
        this.onWhole = onWhole;
        this.self = self;
        this.disk = new LaneStore(self.store(), auction);
        this.fetcher = new Fetcher<>(
                self, Repair.FETCH_WAIT, () -> Fetcher.others(self), top -> new LaneMessage.Fetch(auction, top, 1));
        underWay++;
        self.host().work(Host.Priority.BACKGROUND, () -> withStored(certified), page -> {
            disk.put(page);
            page.certificates().certificates(self.cluster()).forEach(tip -> waiting.add(tip.batch()));
            self.store().afterSync(this::endOne);
        });
    }

    /** The highest certificate that the disk has in each lane. For any thread. */
    public static CertificateBundle tips(Cluster cluster, LaneStore disk) {
        return highest(stored(cluster, disk));
    }

    public boolean isWhole() {
        return underWay == 0;
    }

    /** Whether all that is left are batches which so many peers have said that they lack. */
    public boolean isLackedBy(int peers) {
        return underWay > 0
                && lackedBy.size() == underWay
                && lackedBy.values().stream().allMatch(said -> said.cardinality() >= peers);
    }

    public void onBatches(int sender, LaneMessage.Batches reply) {
        BitSet said = lackedBy.get(reply.asked());
        if (said == null) {
            return;
        }
        said.set(sender, reply.batches().isEmpty());
        Cluster cluster = self.cluster();
        fetcher.onReply(
                reply.asked(),
                self.shardPeers().get(sender - 1),
                Host.Priority.BACKGROUND,
                () -> Repair.chained(cluster, reply),
                batches -> {
                    lackedBy.remove(reply.asked());
                    batches.forEach(fetched -> disk.put(fetched.batch(), fetched.id()));
                    self.store().afterSync(() -> goOn(below(batches.getLast().batch())));
                });
    }

    public void stop() {
        stopped = true;
        fetcher.dropIf(_ -> true);
    }

    private void goOn(Optional<BatchId> next) {
        if (next.isEmpty()) {
            endOne();
        } else if (!stopped) {
            BatchId top = next.get();
            self.host().work(Host.Priority.BACKGROUND, () -> disk.descend(top, 1, READ_BYTES), held -> {
                if (!held.isEmpty()) {
                    goOn(below(held.getLast()));
                } else if (!stopped) {
                    lackedBy.put(top, new BitSet());
                    fetcher.want(top);
                }
            });
        }
    }

    private void endOne() {
        underWay--;
        while (underWay < LANES_AT_ONCE && !waiting.isEmpty()) {
            underWay++;
            goOn(Optional.of(waiting.remove()));
        }
        if (isWhole()) {
            onWhole.run();
        }
    }

    private LaneStore.Page withStored(List<BatchCertificate> certified) {
        List<BatchCertificate> all = stored(self.cluster(), disk);
        all.addAll(certified);
        long last =
                disk.pages().stream().mapToLong(LaneStore.Page::sequence).max().orElse(0);
        return new LaneStore.Page(LaneStore.Page.wholeAfter(last), highest(all), List.of(), 0);
    }

    private static List<BatchCertificate> stored(Cluster cluster, LaneStore disk) {
        List<BatchCertificate> certificates = new ArrayList<>();
        disk.pages().forEach(page -> certificates.addAll(page.certificates().certificates(cluster)));
        disk.scanTipsV1(tip -> certificates.add(BatchCertificate.of(cluster, tip)));
        return certificates;
    }

    /** The highest of these in each lane. */
    public static CertificateBundle highest(List<BatchCertificate> certificates) {
        Map<LaneId, BatchCertificate> tips = new TreeMap<>();
        certificates.forEach(certificate -> tips.merge(
                certificate.batch().lane(),
                certificate,
                BinaryOperator.maxBy(Comparator.comparingInt(BatchCertificate::number))));
        return CertificateBundle.of(tips.values(), List.of());
    }

    private static Optional<BatchId> below(StoredBatch batch) {
        BatchHeader header = batch.header();
        return header.number() == 1
                ? Optional.empty()
                : Optional.of(new BatchId(header.lane(), header.number() - 1, header.parent()));
    }
}
