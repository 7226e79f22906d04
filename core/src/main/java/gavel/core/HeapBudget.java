package gavel.core;

import gavel.core.lane.Limits;
import gavel.core.lane.Rooms;
import gavel.core.lane.SharedHeap;
import gavel.wire.Digest;
import java.util.Collection;
import java.util.LongSummaryStatistics;

/**
 * Weighs the auctions that are in memory against the heap, in entries. A lane counts up to its highest certified batch
 * that is held. Batches are fetched from the top down, so an auction's size is known before it takes that memory.
 */
final class HeapBudget {
    private final Self self;
    private final Collection<AuctionRun> runs;
    private final Rooms rooms = new Rooms();

    /** @param runs a live view */
    HeapBudget(Self self, Collection<AuctionRun> runs) {
        this.self = self;
        this.runs = runs;
    }

    /** What is left of the limit. It is negative if peers have certified more than this process would have voted for. */
    int left() {
        return leftByBatches() - runs.stream().mapToInt(HeapBudget::lotsWeight).sum();
    }

    private int leftByBatches() {
        return limit()
                - runs.stream().mapToInt(run -> run.lanes().certifiedWeight()).sum();
    }

    private int limit() {
        return Limits.entriesIn(self.host().heapBytes());
    }

    /** Whether peers with larger heaps have taken more than this one can, so that no bid can count on its vote. */
    boolean isOutgrown() {
        return isSmall() && left() < 0;
    }

    SharedHeap of(Digest auction) {
        return new SharedHeap() {
            @Override
            public int takenElsewhere(int owner) {
                int taken = 0;
                for (AuctionRun run : runs) {
                    taken += Math.ceilDiv(lotsWeight(run), self.cluster().size());
                    taken +=
                            run.auction().id().equals(auction) ? 0 : run.lanes().taken(owner);
                }
                return taken;
            }

            @Override
            public boolean isExhausted() {
                int least = -Limits.slackIn(self.host().heapBytes());
                // Lots are listed whatever room is left, and must not stop the settlement that would make some.
                return isSmall() && left() < least && (leftByBatches() < least || !isNeededToOpen(auction));
            }

            @Override
            public Rooms rooms() {
                return rooms;
            }
        };
    }

    /** The memory for work ahead of an opening goes to the auctions that close next. */
    int chunksToPrepare(AuctionRun run) {
        LongSummaryStatistics notLater = runs.stream()
                .filter(other -> !other.isSettled())
                .mapToLong(other -> other.auction().listing().closeNs())
                .filter(closeNs -> closeNs <= run.auction().listing().closeNs())
                .summaryStatistics();
        return notLater.getMin() == run.auction().listing().closeNs()
                ? Limits.preparedChunksIn(self.host().heapBytes()) / (int) notLater.getCount()
                : 0;
    }

    /** Whether the auction's close has come, and the peers that take part are no quorum. */
    private boolean isNeededToOpen(Digest auction) {
        long peers = self.liveness().living().stream()
                .filter(it -> it != self.validator() && self.liveness().voting(it))
                .count();
        return peers < self.cluster().quorum()
                && runs.stream()
                        .anyMatch(run -> run.auction().id().equals(auction)
                                && run.auction().listing().closeNs()
                                        <= self.host().wallNs());
    }

    /** No heap holds more than a full one, so one of those must go on whatever liars have got certified. */
    private boolean isSmall() {
        return limit() < Limits.ENTRIES_PER_SHARD;
    }

    private static int lotsWeight(AuctionRun run) {
        return Limits.ENTRIES_PER_LOT * run.auction().listing().lots().size();
    }
}
