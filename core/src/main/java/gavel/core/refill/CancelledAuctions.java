package gavel.core.refill;

import gavel.core.Host;
import gavel.core.Self;
import gavel.core.Store;
import gavel.core.Table;
import gavel.core.fetch.Fetcher;
import gavel.core.lane.CancelledLanes;
import gavel.core.lane.LaneStore;
import gavel.core.log.ControlLog;
import gavel.core.message.HoldingsMessage.AskLastTips;
import gavel.core.message.HoldingsMessage.LastTips;
import gavel.core.message.LaneMessage;
import gavel.protocol.Cluster;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets back the batches of the auctions that were cancelled before this process had refilled. They are never opened, but
 * a trader learns from them which of its bids stood. Such an auction has no cut. A receipt's batch has its certificate on
 * q disks, though, so the highest certificates of any q-1 peers cover it.
 *
 * <p>If archives leave too few to ask, the auction counts as archived here too, which tells traders that it is not known.
 */
public final class CancelledAuctions {
    /** How many of the ended auctions, from the first on, need no copying. */
    private static final Table<Integer> CHECKED = new Table<>("cancelled-checked", Integer.class);

    private static final long ASK_AGAIN_NS = Duration.ofSeconds(1).toNanos();

    /** How long the other peers have, once q-1 have answered and it is not enough. */
    private static final long PATIENCE_NS = Duration.ofSeconds(30).toNanos();

    private static final class Copy {
        final int place;
        final BitSet told = new BitSet();
        final BitSet archivedBy = new BitSet();
        final BitSet checking = new BitSet();
        final List<BatchCertificate> certified = new ArrayList<>();
        long askAtNs;
        long hopefulNs;

        @Nullable
        CancelledLanes lanes;

        Copy(int place, long nowNs) {
            this.place = place;
            this.askAtNs = nowNs;
            this.hopefulNs = nowNs;
        }
    }

    private final Self self;
    private final ControlLog log;
    private final BooleanSupplier refilled;
    private final BitSet serving = new BitSet();

    /** It is the first one's turn. */
    private final SequencedMap<Digest, Copy> copies = new LinkedHashMap<>();

    private int seen;
    private int checked;
    private int syncing;

    /** @param refilled whether this process has got back all that it may once have held, since its start */
    public CancelledAuctions(Self self, ControlLog log, BooleanSupplier refilled) {
        this.self = self;
        this.log = log;
        this.refilled = refilled;
        // A store of an earlier release has only the other count.
        this.checked = CHECKED.get(self.store())
                .or(() -> Refill.CHECKED.get(self.store()))
                .orElse(0);
        this.seen = checked;
        CHECKED.put(self.store(), checked);
    }

    /** Whether a stopped process has yet to copy the cancelled auction with this place among the ended ones. */
    public static boolean isOwed(Store store, int place) {
        return CHECKED.get(store).filter(checked -> place >= checked).isPresent();
    }

    /** Whether all are copied, and a process that is stopped now would know that. */
    public boolean isIdle() {
        return copies.isEmpty() && syncing == 0;
    }

    public boolean isCopying(Digest auction) {
        return copies.containsKey(auction);
    }

    /** Looks at the auctions that have ended since the last call. */
    public void follow() {
        for (; seen < log.ledger().endedCount(); seen++) {
            Ended ended = log.ledger().ended(seen);
            if (ended.stage() == Stage.CANCELLED && !refilled.getAsBoolean() && !isArchived(ended.id())) {
                copies.put(ended.id(), new Copy(seen, self.host().monotonicNs()));
            }
        }
    }

    /** Called a few times a second. */
    public void tick() {
        if (self.active() && !copies.isEmpty()) {
            step(copies.firstEntry().getKey(), copies.firstEntry().getValue());
        }
        int done = copies.isEmpty() ? seen : copies.firstEntry().getValue().place;
        if (done > checked) {
            checked = done;
            CHECKED.put(self.store(), checked);
            if (!refilled.getAsBoolean()) {
                syncing++;
                self.store().afterSync(() -> syncing--);
            }
        }
    }

    public void onAsk(int sender, Digest auction) {
        if (serving.get(sender)
                || log.ledger()
                        .ended(auction)
                        .filter(ended -> ended.stage() == Stage.CANCELLED)
                        .isEmpty()) {
            return;
        }
        serving.set(sender);
        Cluster cluster = self.cluster();
        LaneStore disk = new LaneStore(self.store(), auction);
        self.store()
                .afterSync(() -> self.host()
                        .work(
                                Host.Priority.BACKGROUND,
                                () -> Optional.of(disk)
                                        .filter(_ -> !isArchived(auction))
                                        .map(_ -> CancelledLanes.tips(cluster, disk)),
                                tips -> {
                                    serving.clear(sender);
                                    self.send(sender, new LastTips(auction, tips));
                                }));
    }

    public void onTips(int sender, LastTips message) {
        Copy copy = copies.get(message.auction());
        if (copy == null || copy.lanes != null || copy.told.get(sender) || copy.checking.get(sender)) {
            return;
        }
        message.tips()
                .ifPresentOrElse(
                        tips -> check(copy, sender, message.auction(), tips), () -> copy.archivedBy.set(sender));
    }

    public void onBatches(int sender, LaneMessage.Batches batches) {
        Copy copy = copies.get(batches.auction());
        if (copy != null && copy.lanes != null) {
            copy.lanes.onBatches(sender, batches);
        }
    }

    private void check(Copy copy, int sender, Digest auction, CertificateBundle tips) {
        Cluster cluster = self.cluster();
        int shard = self.shard();
        copy.checking.set(sender);
        self.host().work(Host.Priority.BACKGROUND, () -> tips.verify(cluster, auction, shard), sound -> {
            copy.checking.clear(sender);
            if (sound) {
                copy.told.set(sender);
                copy.archivedBy.clear(sender);
                copy.certified.addAll(
                        CancelledLanes.highest(tips.certificates(cluster)).certificates(cluster));
            }
        });
    }

    private void step(Digest auction, Copy copy) {
        int enough = self.cluster().quorum() - 1;
        long nowNs = self.host().monotonicNs();
        if (copy.lanes == null && copy.told.cardinality() >= enough) {
            copy.lanes = new CancelledLanes(self, auction, List.copyOf(copy.certified));
        }
        CancelledLanes lanes = copy.lanes;
        boolean stuck = lanes == null
                ? copy.told.cardinality() + copy.archivedBy.cardinality() >= enough
                : lanes.isLackedBy(enough);
        boolean tooFewKeepIt =
                lanes == null && copy.archivedBy.cardinality() >= self.cluster().size() - enough;
        if (!stuck) {
            copy.hopefulNs = nowNs;
        }
        if (lanes != null && lanes.isWhole()) {
            copies.remove(auction);
        } else if (tooFewKeepIt || nowNs - copy.hopefulNs > PATIENCE_NS) {
            Optional.ofNullable(lanes).ifPresent(CancelledLanes::stop);
            Refill.ARCHIVED.put(self.store(), true, auction);
            self.store().afterSync(() -> copies.remove(auction));
        } else if (lanes == null && nowNs - copy.askAtNs >= 0) {
            copy.askAtNs = nowNs + ASK_AGAIN_NS;
            self.host()
                    .send(
                            Fetcher.others(self).stream()
                                    .filter(peer -> !copy.told.get(peer.validator()))
                                    .toList(),
                            new AskLastTips(auction));
        }
    }

    private boolean isArchived(Digest auction) {
        return Refill.ARCHIVED.get(self.store(), auction).isPresent();
    }
}
