package gavel.core.refill;

import gavel.core.Host;
import gavel.core.Self;
import gavel.core.Store;
import gavel.core.Table;
import gavel.core.lane.LaneStore;
import gavel.core.log.ControlLog;
import gavel.core.log.LogArchive;
import gavel.core.opening.Tables;
import gavel.core.tally.Results;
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
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Reads through the auctions that a store of version 1 may have settled, once, in the background. A power cut could
 * take a write from such a store and leave a later one, so its marks that an auction is whole prove nothing.
 */
final class HoleSearch {
    /** How many of the ended auctions, from the first on, have yet to be searched. */
    private static final Table<Integer> LEFT = new Table<>("hole-search", Integer.class);

    private static final int READ_BYTES = 4 << 20;

    /** Whether each part is all there. */
    private record Found(boolean opening, boolean rows) {}

    private final Self self;
    private final ControlLog log;
    private final Consumer<Ended> refill;
    private int left;
    private boolean busy;

    /** @param refill gets each auction that is no longer marked as whole */
    HoleSearch(Self self, ControlLog log, Consumer<Ended> refill) {
        this.self = self;
        this.log = log;
        this.refill = refill;
        this.left = LEFT.get(self.store()).orElse(log.ledger().endedCount());
        LEFT.put(self.store(), left);
    }

    /** Called a few times a second, while no auction is being refilled. */
    void tick() {
        while (!busy && left > 0 && left <= log.ledger().endedCount()) {
            Ended ended = log.ledger().ended(left - 1);
            if (ended.stage() != Stage.SETTLED
                    || Refill.ARCHIVED.get(self.store(), ended.id()).isPresent()) {
                next();
            } else if (log.holdsHistory(ended)) {
                busy = true;
                LogArchive archive = log.archive();
                self.host().work(Host.Priority.BACKGROUND, () -> search(archive, ended), found -> mend(ended, found));
            } else {
                return;
            }
        }
    }

    private void mend(Ended ended, Found found) {
        if (found.opening() && found.rows() && Refill.isWhole(self.store(), ended.id())) {
            next();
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

    /** On a worker. */
    private Found search(LogArchive archive, Ended ended) {
        Store store = self.store();
        Auction auction;
        try {
            auction =
                    archive.recall(self.cluster(), ended).ledger().lastSettled().orElseThrow();
        } catch (NoSuchElementException _) {
            // A page of its checkpoint is gone, so it could not be opened again either.
            return new Found(true, Results.hasEveryRow(store, ended.id()));
        }
        LaneStore lanes = new LaneStore(store, ended.id());
        List<Tip> tips = auction.cut(self.shard()).orElseThrow().tips();
        if (!tips.isEmpty()
                && tips.stream().allMatch(tip -> lanes.batch(tip.batch()).orElse(null) instanceof Batch)) {
            return new Found(true, true);
        }
        int reserves = self.shard() == 0 ? auction.reserves().size() : 0;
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
