package gavel.core.refill;

import gavel.core.host.Archived;
import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.host.Store;
import gavel.core.host.Table;
import gavel.core.host.Timer;
import gavel.core.lane.LaneStore;
import gavel.core.log.ControlLog;
import gavel.core.message.HoldingsMessage.LastTips;
import gavel.core.message.LaneMessage;
import gavel.core.repair.CancelledLanes;
import gavel.protocol.Cluster;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Gets back the batches of the auctions that were cancelled before this process had refilled. They are never opened, but
 * a trader learns from them which of its bids stood. Such an auction has no cut. A receipt's batch has its certificate on
 * q disks, though, so the highest certificates of any q-1 peers cover it.
 *
 * <p>If archives leave too few to ask, the auction counts as archived here too, which tells traders that it is not known.
 * The process goes on asking, and copies it once it can.
 *
 * <p>Releases before 3.0.0 did not refill these auctions, so any number of disks may lack one of theirs. For those, every
 * peer is asked, and one that comes up late makes the auction owed again.
 */
public final class CancelledAuctions {
    /** How many of the ended auctions, from the first on, readiness need not wait for. */
    private static final Table<Integer> CHECKED = new Table<>("cancelled-checked", Integer.class);

    /** How many auctions had ended when a release before 3.0.0 last had the store. */
    private static final Table<Integer> EARLIER = new Table<>("cancelled-earlier", Integer.class);

    /** Those of them that have been copied from every peer. */
    private static final Table<Boolean> GATHERED = new Table<>("cancelled-gathered", Boolean.class);

    private final class Work {
        final Digest auction;
        final int place;
        final CancelledCopy copy;

        /** The peers that readiness has waited for. Each gets one turn, or a liar could come and go for ever. */
        final BitSet awaited = new BitSet();

        long dueNs = self.host().monotonicNs();
        long hopefulNs = dueNs;

        /** Whether readiness waits for it. */
        boolean owed;

        /** Whether it waits for its turn, which uses up no patience. */
        boolean queued;

        Work(Digest auction, int place, boolean owed) {
            this.auction = auction;
            this.place = place;
            this.owed = owed;
            this.copy = new CancelledCopy(self, auction, CancelledAuctions.this::advance);
        }

        boolean isEarlier() {
            return place < earlier;
        }

        boolean hasNewcomer() {
            return isEarlier() && self.liveness().living().stream().anyMatch(peer -> !awaited.get(peer));
        }
    }

    private final Self self;
    private final ControlLog log;
    private final BooleanSupplier refilled;
    private final int earlier;
    private final BitSet serving = new BitSet();

    /** In the order in which they ended. */
    private final Map<Digest, Work> works = new LinkedHashMap<>();

    private int seen;
    private int checked;
    private int syncing;
    private int copied;

    /** @param refilled whether this process has got back all that it may once have held, since its start */
    public CancelledAuctions(Self self, ControlLog log, BooleanSupplier refilled) {
        this.self = self;
        this.log = log;
        this.refilled = refilled;
        this.earlier = EARLIER.get(self.store()).orElse(log.ledger().endedCount());
        this.checked = CHECKED.get(self.store()).orElse(0);
        EARLIER.put(self.store(), earlier);
        CHECKED.put(self.store(), checked);
    }

    /** Whether a stopped process has yet to copy the cancelled auction with this place among the ended ones. */
    public static boolean isOwed(Store store, int place) {
        return CHECKED.get(store).filter(checked -> place >= checked).isPresent();
    }

    /** Whether none is owed, and a process that is stopped now would know that. */
    public boolean isIdle() {
        return firstOwed().isEmpty() && syncing == 0;
    }

    /** Whether it has yet to copy what the peers in reach hold, be it only since one of them came up. */
    public boolean isBehind() {
        return works.values().stream().anyMatch(work -> work.owed || work.hasNewcomer());
    }

    public boolean isCopying(Digest auction) {
        return work(auction).filter(work -> work.owed || work.copy.isFetching()).isPresent();
    }

    /** Grows whenever the disk may have gained batches of a cancelled auction. */
    public int copied() {
        return copied;
    }

    /** Looks at the auctions that have ended since the last call. */
    public void follow() {
        for (; seen < log.ledger().endedCount(); seen++) {
            Ended ended = log.ledger().ended(seen);
            if (ended.stage() == Stage.CANCELLED && log.involves(ended.id())) {
                examine(ended.id(), seen);
            }
        }
    }

    /** Called a few times a second. */
    public void tick() {
        // One that waits only for a peer that may never answer can be archived meanwhile.
        works.keySet()
                .removeIf(auction -> Archived.TABLE.get(self.store(), auction).orElse(false));
        advance();
        int done = firstOwed().map(work -> work.place).orElse(seen);
        if (done > checked) {
            checked = done;
            CHECKED.put(self.store(), checked);
            if (!refilled.getAsBoolean()) {
                syncing++;
                self.store().afterSync(() -> syncing--);
            }
        }
    }

    /** With {@code forFormer}, the answer must also cover a running machine that this one has yet to copy. */
    public void onAsk(int sender, Digest auction, boolean forFormer) {
        Optional<CancelledCopy> copy = work(auction).map(work -> work.copy).filter(_ -> forFormer);
        if (forFormer
                && (!self.active() || copy.filter(it -> !it.hasFormersTips()).isPresent())) {
            return;
        }
        List<BatchCertificate> heardOf = copy.map(CancelledCopy::certified).orElse(List.of());
        // A machine that has handed over follows the log no more, and its disk is final.
        if (serving.get(sender)
                || (sender != self.validator()
                        && log.ledger()
                                .ended(auction)
                                .filter(ended -> ended.stage() == Stage.CANCELLED)
                                .isEmpty())) {
            return;
        }
        serving.set(sender);
        Cluster cluster = self.cluster();
        LaneStore disk = new LaneStore(self.store(), auction);
        self.store()
                .afterSync(() -> self.host()
                        .work(
                                Host.Priority.BACKGROUND,
                                () -> Archived.unless(
                                                self.store(),
                                                auction,
                                                Archived.Part.BIDS,
                                                () -> CancelledLanes.tips(cluster, disk, heardOf))
                                        .orElseGet(() -> new LastTips(auction, Optional.empty(), List.of())),
                                tips -> {
                                    serving.clear(sender);
                                    self.send(sender, tips);
                                }));
    }

    public void onTips(int sender, LastTips message) {
        work(message.auction()).ifPresent(work -> {
            // Elsewhere only a liar would offer batches that have no certificate.
            long upgradedAt = log.ledger().upgradedAt();
            boolean isOld = upgradedAt == 0 || log.ledger().ended(work.place).endedAt() < upgradedAt;
            work.copy.onTips(sender, message.tips(), isOld ? message.above() : List.of());
        });
    }

    public void onBatches(int sender, LaneMessage.Batches batches) {
        work(batches.auction()).ifPresent(work -> work.copy.onBatches(sender, batches));
    }

    private void examine(Digest auction, int place) {
        Optional<Boolean> archivedForGood = Archived.TABLE.get(self.store(), auction);
        boolean owed = archivedForGood.isEmpty() && place >= checked && !refilled.getAsBoolean();
        boolean unfinished = archivedForGood
                .map(forGood -> !forGood)
                .orElseGet(() ->
                        place < earlier && GATHERED.get(self.store(), auction).isEmpty());
        if (owed || unfinished) {
            works.put(auction, new Work(auction, place, owed));
        }
    }

    private void advance() {
        if (self.active()) {
            works.values().stream()
                    .filter(work -> !work.copy.isFetching() && work.hasNewcomer())
                    .forEach(this::awaitTheLiving);
            works.values().stream()
                    .filter(work -> work.copy.isFetching())
                    .findFirst()
                    .or(this::firstOwed)
                    .or(() -> works.values().stream().min(Comparator.comparingLong(work -> work.dueNs)))
                    .ifPresent(this::step);
        }
    }

    private void awaitTheLiving(Work work) {
        self.liveness().living().forEach(work.awaited::set);
        work.owed = true;
        work.dueNs = self.host().monotonicNs();
        work.queued = true;
    }

    private void step(Work work) {
        CancelledCopy copy = work.copy;
        long nowNs = self.host().monotonicNs();
        if (work.queued || !isStuck(work)) {
            work.queued = false;
            work.hopefulNs = nowNs;
        }
        boolean outOfPatience = nowNs - work.hopefulNs > Timer.CANCELLED_WAIT.ns();
        if (copy.isFetching()) {
            if (copy.endIfWhole()) {
                copied++;
                onCopied(work);
                advance();
            } else if (outOfPatience) {
                copied++;
                copy.stopFetching();
                work.dueNs = nowNs + Timer.CANCELLED_FETCH_AGAIN.ns();
                goOnWithout(work);
            }
        } else if (nowNs - work.dueNs >= 0 || work.owed) {
            if (isWorthFetching(work, outOfPatience)) {
                work.hopefulNs = nowNs;
                copy.fetch();
            } else if (work.owed && (outOfPatience || doTooFewKeepIt(work))) {
                goOnWithout(work);
            } else if (nowNs - work.dueNs >= 0) {
                work.dueNs = nowNs + (work.owed ? Timer.CANCELLED_ASK_AGAIN.ns() : Timer.CANCELLED_ASK_LATER.ns());
                copy.ask();
            }
        }
    }

    /**
     * Any 2q-n peers include an honest one, whose archive then has the auction. Fewer may all lie, and silent peers may
     * have kept it, so they are no reason to give up.
     */
    private boolean isStuck(Work work) {
        CancelledCopy copy = work.copy;
        return copy.isFetching()
                ? copy.isLackedBy(enough())
                : haveEnoughAnswered(copy)
                        && (work.isEarlier()
                                || copy.archivedBy() >= self.cluster().overlap());
    }

    private boolean isWorthFetching(Work work, boolean outOfPatience) {
        CancelledCopy copy = work.copy;
        if (!work.isEarlier()) {
            return copy.told() >= enough() && !copy.lacksFormersWord();
        }
        return work.owed
                ? outOfPatience || (haveEnoughAnswered(copy) && copy.haveAllTheLivingAnswered())
                : copy.told() > copy.copiedFrom();
    }

    private boolean doTooFewKeepIt(Work work) {
        return !work.isEarlier() && work.copy.archivedBy() >= self.cluster().size() - enough();
    }

    private void onCopied(Work work) {
        work.owed = false;
        if (!work.isEarlier()) {
            Archived.TABLE.delete(self.store(), work.auction);
            works.remove(work.auction);
        } else if (work.copy.copiedFrom() == self.cluster().size() - 1) {
            GATHERED.put(self.store(), true, work.auction);
            works.remove(work.auction);
        }
    }

    /** A store of an earlier release goes on serving what it has, or one upgrade could hide an auction everywhere. */
    private void goOnWithout(Work work) {
        if (!work.isEarlier()) {
            Archived.TABLE.put(self.store(), false, work.auction);
        }
        self.store().afterSync(() -> {
            work.owed = false;
            advance();
        });
    }

    private boolean haveEnoughAnswered(CancelledCopy copy) {
        return copy.told() + copy.archivedBy() >= enough();
    }

    private int enough() {
        return self.cluster().quorum() - 1;
    }

    private Optional<Work> firstOwed() {
        return works.values().stream().filter(work -> work.owed).findFirst();
    }

    private Optional<Work> work(Digest auction) {
        return Optional.ofNullable(works.get(auction));
    }
}
