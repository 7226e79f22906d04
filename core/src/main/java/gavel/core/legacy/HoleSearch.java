package gavel.core.legacy;

import gavel.core.host.Archived;
import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.host.Store;
import gavel.core.host.Table;
import gavel.core.lane.LaneStore;
import gavel.core.log.ControlLog;
import gavel.core.log.LogArchive;
import gavel.core.opening.Tables;
import gavel.core.refill.Refill;
import gavel.core.tally.Results;
import gavel.protocol.Cluster;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.StoredBatch;
import gavel.protocol.lane.Tip;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Stage;
import gavel.protocol.opening.ChunkId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Reads through the auctions that a store of version 1 may have settled, once, in the background. A power cut could
 * take a write from such a store and leave a later one, so its marks that an auction is whole prove nothing.
 */
public final class HoleSearch {
    /** How many of the ended auctions, from the first on, have yet to be searched. */
    private static final Table<Integer> LEFT = new Table<>("hole-search", Integer.class);

    /** Stands for as many as have ended once the log has caught up, since a hole may hide its later part at first. */
    private static final int ALL = Integer.MAX_VALUE;

    private static final int READ_BYTES = 4 << 20;

    /** Whether each part is all there. */
    private record Found(boolean opening, boolean rows) {
        boolean isWhole() {
            return opening && rows;
        }
    }

    private final Self self;
    private final ControlLog log;
    private final Consumer<Ended> refill;
    private int left;
    private boolean busy;

    /** @param refill gets each auction that is no longer marked as whole */
    public HoleSearch(Self self, ControlLog log, Consumer<Ended> refill) {
        this.self = self;
        this.log = log;
        this.refill = refill;
        this.left = LEFT.get(self.store()).orElse(log.state().height() > 0 ? ALL : 0);
        LEFT.put(self.store(), left);
        if (left == ALL) {
            // These settle after the search has begun, and a tally writes no rows that are marked as there.
            log.ledger().unsettled().stream()
                    .map(Auction::id)
                    .filter(auction -> !Results.hasEveryRow(self.store(), auction))
                    .forEach(auction -> Results.forgetRows(self.store(), auction));
        }
    }

    /** Whether the process's search has ended. */
    public static boolean hasEnded(Store store) {
        return LEFT.get(store).equals(Optional.of(0));
    }

    /** Searches one settled auction now. Without the log's history it cannot tell. */
    public static boolean findsWhole(Store store, Cluster cluster, int shard, Ended ended) {
        return new LogArchive(store).history(ended).isPresent()
                && search(store, cluster, shard, ended).isWhole();
    }

    /** Has the process's next start search again. */
    public static void repeat(Store store) {
        LEFT.put(store, ALL);
    }

    public boolean isIdle() {
        return left == 0;
    }

    /** Called a few times a second once recovery has ended, while no auction is being refilled. */
    public void tick() {
        if (left > log.ledger().endedCount()) {
            left = log.ledger().endedCount();
            LEFT.put(self.store(), left);
        }
        while (!busy && left > 0) {
            Ended ended = log.ledger().ended(left - 1);
            if (ended.stage() != Stage.SETTLED || !log.involves(ended.id()) || Archived.has(self.store(), ended.id())) {
                next();
            } else if (log.holdsHistory(ended)) {
                busy = true;
                self.host()
                        .work(
                                Host.Priority.BACKGROUND,
                                () -> search(self.store(), self.cluster(), self.shard(), ended),
                                found -> mend(ended, found));
            } else {
                return;
            }
        }
    }

    private void mend(Ended ended, Found found) {
        if (found.isWhole() && Refill.isWhole(self.store(), ended.id())) {
            next();
            tick();
            return;
        }
        if (!found.opening()) {
            Tables.forgetFinished(self.store(), ended.id());
        }
        if (!found.rows()) {
            Results.forgetRows(self.store(), ended.id());
        }
        self.store().afterSync(() -> {
            refill.accept(ended);
            next();
        });
    }

    private void next() {
        busy = false;
        LEFT.put(self.store(), --left);
    }

    private static Found search(Store store, Cluster cluster, int shard, Ended ended) {
        Auction auction = new LogArchive(store)
                .recall(cluster, ended)
                .ledger()
                .lastSettled()
                .orElseThrow();
        LaneStore lanes = new LaneStore(store, ended.id());
        List<Tip> tips = auction.cut(shard).orElseThrow().tips();
        if (!tips.isEmpty()
                && tips.stream().allMatch(tip -> lanes.batch(tip.batch()).orElse(null) instanceof Batch)) {
            return new Found(true, true);
        }
        int reserves = shard == 0 ? auction.reserves().size() : 0;
        List<ChunkId> chunks = new ArrayList<>(ChunkId.covering(Optional.empty(), reserves));
        boolean hasBatches = tips.stream().allMatch(tip -> hasAllUnder(lanes, tip.batch()));
        tips.forEach(tip -> lanes.batch(tip.batch())
                .ifPresent(top -> chunks.addAll(
                        ChunkId.covering(Optional.of(tip.lane()), top.header().end()))));
        return new Found(
                hasBatches && Tables.hasAll(store, ended.id(), chunks, reserves),
                Results.hasEveryRow(store, ended.id()));
    }

    private static boolean hasAllUnder(LaneStore lanes, BatchId top) {
        for (BatchId next = top; ; ) {
            List<StoredBatch> run = lanes.descend(next, 1, READ_BYTES);
            if (run.isEmpty()) {
                return false;
            }
            BatchHeader lowest = run.getLast().header();
            if (lowest.number() == 1) {
                return true;
            }
            next = new BatchId(top.lane(), lowest.number() - 1, lowest.parent());
        }
    }
}
