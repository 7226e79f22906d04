package gavel.core.opening;

import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.core.host.Timer;
import gavel.core.lane.FirmLanes;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.ledger.Auction;
import gavel.protocol.opening.HeadTable;
import gavel.protocol.opening.Heads;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Files the firm batches in a {@link HeadTable}, one job at a time, and keeps what that last showed. */
final class HeadFinder {
    @FunctionalInterface
    interface Listener {
        /** {@code stricter} says whether a combination that did {@link Chunks#fits fit} may no longer do so */
        void onHeads(boolean stricter);
    }

    private final Self self;
    private final Auction auction;
    private final FirmLanes lanes;
    private final Listener onChange;
    private @Nullable HeadTable table;
    private final Map<LaneId, Integer> filedBatches = new HashMap<>();
    private Heads heads = Heads.NONE;
    private int knownBars;
    private long latestStampNs;
    private long filedAtNs;
    private boolean isFinal;
    private boolean filing;
    private boolean pausing;
    private boolean stopped;

    HeadFinder(Self self, Auction auction, FirmLanes lanes, Listener onChange) {
        this.self = self;
        this.auction = auction;
        this.lanes = lanes;
        this.onChange = onChange;
        this.table = new HeadTable(
                auction.barredIn(self.shard()),
                self.host().random().nextLong(),
                self.heapSpace().of(auction.id(), () -> !filing));
        this.filedAtNs = self.host().monotonicNs();
        this.knownBars = barCount();
    }

    Heads heads() {
        return heads;
    }

    /** Whether they are those of the whole cut. No bar reaches an auction after its first cut. */
    boolean isFinal() {
        return isFinal;
    }

    /** Until when it has seen the bids, and so their links. On a full machine that can be seconds ago. */
    long seenUntilNs() {
        long wallNs = self.host().wallNs();
        boolean isQuiet = !filing && self.host().monotonicNs() - filedAtNs > Timer.LINK_WAIT.ns();
        return isQuiet ? wallNs : Math.min(wallNs, latestStampNs);
    }

    /** Whether so many entries are still unseen that their links would take away many of the heads that it knows. */
    boolean isFarBehind() {
        return !isFinal && lanes.behind() > self.host().workers() * self.host().threshold(Threshold.UNSEEN_LINKS);
    }

    /** Hands over the table, once it is final, so that its memory is freed when the links have been followed. */
    Optional<HeadTable> takeTable() {
        Optional<HeadTable> taken = Optional.ofNullable(table).filter(_ -> isFinal);
        taken.ifPresent(_ -> table = null);
        return taken;
    }

    void stop() {
        stopped = true;
    }

    void advance() {
        boolean closed = auction.cut(self.shard()).isPresent()
                || self.host().wallNs() >= auction.listing().closeNs();
        if (isFinal || filing || stopped || (pausing && !closed)) {
            return;
        }
        List<CheckedBatch> batches = takeUnfiled();
        boolean newBars = knownBars != barCount();
        boolean last = lanes.complete();
        if (batches.isEmpty() && !newBars && !last) {
            return;
        }
        knownBars = barCount();
        filing = true;
        HeadTable filed = Objects.requireNonNull(table);
        self.host()
                .work(
                        closed ? Host.Priority.URGENT : Host.Priority.NORMAL,
                        () -> file(filed, batches, newBars, last),
                        found -> {
                            filing = false;
                            heads = found;
                            filedAtNs = self.host().monotonicNs();
                            latestStampNs = batches.stream()
                                    .mapToLong(checked -> checked.batch().stampNs())
                                    .reduce(latestStampNs, Math::max);
                            isFinal = last;
                            pause();
                            onChange.onHeads(newBars || last);
                        });
    }

    /** An enrolment bars its key in all shards but one. */
    private int barCount() {
        return auction.bidders().barCount()
                + (auction.cluster().shards() > 1 ? auction.bidders().count() : 0);
    }

    private static Heads file(HeadTable table, List<CheckedBatch> batches, boolean newBars, boolean last) {
        if (newBars) {
            table.reviewBars();
        }
        batches.forEach(table::add);
        return last ? table.finalHeads() : table.headsSoFar();
    }

    private void pause() {
        pausing = true;
        boolean isLate = self.host().wallNs() >= auction.listing().closeNs() - 2 * Timer.LAST_BIDS.ns();
        self.host().after(isLate ? Timer.BETWEEN_LAST_FILINGS.duration() : Timer.BETWEEN_FILINGS.duration(), () -> {
            pausing = false;
            advance();
        });
    }

    private List<CheckedBatch> takeUnfiled() {
        List<CheckedBatch> batches = new ArrayList<>();
        for (LaneId lane : lanes.lanes()) {
            List<CheckedBatch> firm = lanes.firm(lane);
            batches.addAll(firm.subList(filedBatches.getOrDefault(lane, 0), firm.size()));
            filedBatches.put(lane, firm.size());
        }
        return batches;
    }
}
