package gavel.core.refill;

import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.message.HoldingsMessage.AskLastTips;
import gavel.core.message.LaneMessage;
import gavel.core.repair.CancelledLanes;
import gavel.protocol.Cluster;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.Promise;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Gathers the peers' highest certificates in one cancelled auction, and fetches the batches under them. */
final class CancelledCopy {
    private final Self self;
    private final Digest auction;
    private final Runnable onNews;
    private final BitSet told = new BitSet();
    private final BitSet archivedBy = new BitSet();
    private final BitSet checking = new BitSet();
    private final List<BatchCertificate> certified = new ArrayList<>();
    private final Set<BatchId> uncertified = new TreeSet<>();
    private @Nullable CancelledLanes lanes;
    private int fetchingFor;
    private int copiedFrom;

    /** @param onNews runs when a peer has answered, and when the fetching has all that it sought */
    CancelledCopy(Self self, Digest auction, Runnable onNews) {
        this.onNews = onNews;
        this.self = self;
        this.auction = auction;
    }

    /** How many peers have shown their certificates. */
    int told() {
        return told.cardinality() - (told.get(self.validator()) ? 1 : 0);
    }

    /** Its certificates may be the only ones that an honest disk in reach has. */
    boolean lacksFormersWord() {
        return self.needsFormer() && !told.get(self.validator()) && !archivedBy.get(self.validator());
    }

    boolean hasFormersTips() {
        return told.get(self.validator());
    }

    List<BatchCertificate> certified() {
        return List.copyOf(certified);
    }

    /** For how many of those the disk has every batch. */
    int copiedFrom() {
        return copiedFrom;
    }

    int archivedBy() {
        return archivedBy.cardinality() - (archivedBy.get(self.validator()) ? 1 : 0);
    }

    boolean haveAllTheLivingAnswered() {
        return self.liveness().living().stream()
                .allMatch(peer -> peer == self.validator() || told.get(peer) || archivedBy.get(peer));
    }

    boolean isFetching() {
        return lanes != null;
    }

    /** Whether all that is left to fetch are batches which so many peers have said that they lack. */
    boolean isLackedBy(int peers) {
        return lanes != null && lanes.isLackedBy(peers);
    }

    void ask() {
        self.host()
                .send(
                        (self.needsFormer() ? self.holders() : self.others())
                                .stream()
                                        .filter(peer -> !told.get(peer.validator()))
                                        .toList(),
                        new AskLastTips(auction));
    }

    void fetch() {
        fetchingFor = told();
        lanes = new CancelledLanes(self, auction, List.copyOf(certified), new TreeSet<>(uncertified), onNews);
    }

    /** Ends the fetching if it has all that it sought, and says whether it had. */
    boolean endIfWhole() {
        if (lanes == null || !lanes.isWhole()) {
            return false;
        }
        copiedFrom = fetchingFor;
        lanes = null;
        return true;
    }

    void stopFetching() {
        Optional.ofNullable(lanes).ifPresent(CancelledLanes::stop);
        lanes = null;
    }

    void onTips(int sender, Optional<CertificateBundle> tips, List<Promise> above) {
        if (!told.get(sender) && !checking.get(sender)) {
            tips.ifPresentOrElse(bundle -> check(sender, bundle, above), () -> {
                archivedBy.set(sender);
                onNews.run();
            });
        }
    }

    void onBatches(int sender, LaneMessage.Batches batches) {
        if (lanes != null) {
            lanes.onBatches(sender, batches);
        }
    }

    private void check(int sender, CertificateBundle tips, List<Promise> above) {
        Cluster cluster = self.cluster();
        int shard = self.shard();
        checking.set(sender);
        self.host()
                .work(
                        Host.Priority.BACKGROUND,
                        () -> Optional.of(tips)
                                .filter(_ -> tips.verify(cluster, auction, shard))
                                .map(_ -> CancelledLanes.above(tips.certificates(cluster), above).stream()
                                        .filter(promise -> cluster.has(
                                                        promise.batch().lane().owner())
                                                && promise.check(auction, shard, new Checks(cluster))
                                                        .getAsBoolean())
                                        .map(Promise::batch)
                                        .toList()),
                        sound -> {
                            checking.clear(sender);
                            sound.ifPresent(signed -> take(sender, tips, signed));
                        });
    }

    private void take(int sender, CertificateBundle tips, List<BatchId> above) {
        Cluster cluster = self.cluster();
        told.set(sender);
        archivedBy.clear(sender);
        certified.addAll(CancelledLanes.highest(tips.certificates(cluster)).certificates(cluster));
        uncertified.addAll(above);
        onNews.run();
    }
}
