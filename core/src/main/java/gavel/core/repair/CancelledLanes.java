package gavel.core.repair;

import gavel.core.fetch.Fetcher;
import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.lane.Fetched;
import gavel.core.lane.LaneStore;
import gavel.core.lane.ShardLimits;
import gavel.core.message.HoldingsMessage.LastTips;
import gavel.core.message.LaneMessage;
import gavel.protocol.Cluster;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Promise;
import gavel.protocol.lane.StoredBatch;
import gavel.wire.Digest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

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

    private final Set<BatchId> uncertified = new TreeSet<>();

    private int underWay;
    private boolean stopped;

    /**
     * @param certified verified certificates. The highest in each lane is stored, to be handed on
     * @param offered batches with no certificate, to be copied unless q-1 peers lack them, which shows that they had no receipt
     */
    public CancelledLanes(
            Self self, Digest auction, List<BatchCertificate> certified, Set<BatchId> offered, Runnable onWhole) {
        this.onWhole = onWhole;
        this.self = self;
        this.disk = new LaneStore(self.store(), auction);
        this.fetcher = new Fetcher<>(
                self, Timer.BATCH_FETCH.duration(), self::holders, top -> new LaneMessage.Fetch(auction, top, 1));
        underWay++;
        self.host().work(Host.Priority.BACKGROUND, () -> withStored(certified), page -> {
            disk.put(page);
            uncertified.addAll(offered);
            for (BatchCertificate tip : page.certificates().certificates(self.cluster())) {
                waiting.add(tip.batch());
                uncertified.removeIf(
                        batch -> batch.lane().equals(tip.batch().lane()) && batch.number() <= tip.number());
            }
            waiting.addAll(uncertified);
            self.store().afterSync(this::endOne);
        });
    }

    /** What the disk has at the top of each lane. For any thread. */
    public static LastTips tips(Cluster cluster, LaneStore disk, List<BatchCertificate> heardOf) {
        List<Promise> withBids = new ArrayList<>();
        List<BatchCertificate> known = stored(cluster, disk, batch -> {
            if (batch.entries().count() > 0) {
                withBids.add(batch.promise());
            }
        });
        known.addAll(heardOf);
        CertificateBundle certificates = highest(known);
        return new LastTips(
                disk.auction(), Optional.of(certificates), above(certificates.certificates(cluster), withBids));
    }

    /** Those that are next above these tips, in as many lanes as an owner may have. */
    public static List<Promise> above(List<BatchCertificate> tips, Collection<Promise> offered) {
        Map<LaneId, Integer> heights = new TreeMap<>();
        tips.forEach(tip -> heights.merge(tip.batch().lane(), tip.number(), Math::max));
        Map<Integer, Integer> taken = new TreeMap<>();
        List<Promise> above = new ArrayList<>();
        for (Promise promise : offered) {
            BatchId batch = promise.batch();
            if (batch.number() == heights.getOrDefault(batch.lane(), 0) + 1
                    && taken.merge(batch.lane().owner(), 1, Integer::sum) <= ShardLimits.LANES_PER_OWNER) {
                above.add(promise);
            }
        }
        return above;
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
        boolean alone = uncertified.contains(reply.asked());
        if (alone && said.cardinality() >= cluster.quorum() - 1) {
            lackedBy.remove(reply.asked());
            fetcher.drop(reply.asked());
            endOne();
            return;
        }
        fetcher.onReply(
                reply.asked(),
                self.shardPeers().get(sender - 1),
                Host.Priority.BACKGROUND,
                () -> Fetched.chained(cluster, reply).map(batches -> alone ? batches.subList(0, 1) : batches),
                batches -> {
                    lackedBy.remove(reply.asked());
                    batches.forEach(fetched -> disk.put(fetched.batch(), fetched.id()));
                    self.store()
                            .afterSync(
                                    () -> goOn(below(batches.getLast().batch()).filter(_ -> !alone)));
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
                    goOn(below(held.getLast()).filter(_ -> !uncertified.contains(top)));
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
        List<BatchCertificate> all = stored(self.cluster(), disk, _ -> {});
        all.addAll(certified);
        long last =
                disk.pages().stream().mapToLong(LaneStore.Page::sequence).max().orElse(0);
        return new LaneStore.Page(LaneStore.Page.wholeAfter(last), highest(all), List.of(), 0);
    }

    /** @param visitor sees the batches of version 1 */
    private static List<BatchCertificate> stored(Cluster cluster, LaneStore disk, Consumer<StoredBatch> visitor) {
        List<BatchCertificate> certificates = new ArrayList<>();
        disk.pages().forEach(page -> certificates.addAll(page.certificates().certificates(cluster)));
        certificates.addAll(disk.v1().certificates(cluster, visitor));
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
