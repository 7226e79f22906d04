package gavel.core;

import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.lane.ShardLimits;
import gavel.core.lane.SharedHeap;
import gavel.core.room.Room;
import gavel.protocol.Edition;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.Collection;
import java.util.LongSummaryStatistics;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Weighs the auctions that are in memory against the heap, in entries. A lane counts up to its highest certified batch
 * that is held. Batches are fetched from the top down, so an auction's size is known before it takes that memory.
 */
final class HeapBudget {
    /** An upgrade must not put a process past its limit with the lots that 4.0.0 took. */
    private static final int ENTRIES_PER_OLD_LOT = 2;

    private final Self self;
    private final Collection<AuctionRun> runs;
    private final IntSupplier keptLots;
    private final Room room = new Room();

    /** @param runs a live view */
    HeapBudget(Self self, Collection<AuctionRun> runs, IntSupplier keptLots) {
        this.self = self;
        this.runs = runs;
        this.keptLots = keptLots;
    }

    /** Call it often. */
    void apportion(int accounts) {
        self.heapSpace().apportion(accounts, lots(_ -> true), room.heapBytes());
    }

    /** What is left of the limit. It is negative if peers have certified more than this process would have voted for. */
    int left() {
        return leftByBatches() - lotsWeight();
    }

    int lotsThatFit() {
        return ShardLimits.lotsThatFit(self.host().heapBytes(), entriesTaken());
    }

    /** By the auctions that are not settled. */
    int entriesTaken() {
        return runs.stream()
                .filter(run -> !run.isSettled())
                .mapToInt(run -> run.lanes().certifiedWeight())
                .sum();
    }

    /** A small heap holds no more than its limit and its slack, whatever its peers have certified. */
    long takenBytes() {
        int weight = Math.min(
                limit() - left(), limit() + ShardLimits.slackIn(self.host().heapBytes()));
        return (long) self.heapSpace().entries() * (Entries.SIZE + Digest.SIZE)
                + Math.max(self.heapSpace().tableBytes(), ShardLimits.heapBytesOf(weight));
    }

    private int leftByBatches() {
        return limit()
                - runs.stream().mapToInt(run -> run.lanes().certifiedWeight()).sum();
    }

    private int limit() {
        return ShardLimits.entriesIn(self.host().heapBytes());
    }

    /** Whether peers with larger heaps have taken more than this one can, so that no bid can count on its vote. */
    boolean isOutgrown() {
        return isSmall() && left() < 0;
    }

    Room room() {
        return room;
    }

    SharedHeap of(Digest auction) {
        return new SharedHeap() {
            @Override
            public int takenElsewhere(int owner) {
                return Math.ceilDiv(lotsWeight(), self.cluster().size())
                        + sumOverOthers(run -> run.lanes().taken(owner));
            }

            @Override
            public int bidsElsewhere(int owner) {
                return sumOverOthers(run -> run.lanes().bids(owner));
            }

            @Override
            public int unsharedElsewhere(int owner) {
                return sumOverOthers(run -> run.isSettled() ? 0 : run.lanes().unshared(owner));
            }

            @Override
            public boolean isFiledElsewhere() {
                return sumOverOthers(run -> run.isSettled() || run.lanes().isFiled() ? 0 : 1) == 0;
            }

            private int sumOverOthers(ToIntFunction<AuctionRun> each) {
                int sum = 0;
                for (AuctionRun run : runs) {
                    sum += run.auction().id().equals(auction) ? 0 : each.applyAsInt(run);
                }
                return sum;
            }

            @Override
            public boolean isExhausted() {
                int least = -ShardLimits.slackIn(self.host().heapBytes());
                // A quorum of larger heaps may list more lots than fit, and those must not stop the settlement that
                // would make some.
                return isSmall() && left() < least && (leftByBatches() < least || !isNeededToOpen(auction));
            }

            @Override
            public int mostToLoad() {
                int elsewhere = IntStream.rangeClosed(1, self.cluster().size())
                        .map(this::takenElsewhere)
                        .sum();
                return isSmall()
                        ? limit() + ShardLimits.slackIn(self.host().heapBytes()) - elsewhere
                        : Integer.MAX_VALUE;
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
                ? ShardLimits.preparedChunksIn(self.heapSpace().cacheBytes()) / (int) notLater.getCount()
                : 0;
    }

    /**
     * Whether the auction's close has come, and the peers that take part are no quorum. A liar may say that it does and give
     * nothing, so an opening that is overdue needs this process too.
     */
    private boolean isNeededToOpen(Digest auction) {
        long peers = self.liveness().living().stream()
                .filter(it -> it != self.validator() && self.liveness().voting(it))
                .count();
        return runs.stream().filter(run -> run.auction().id().equals(auction)).anyMatch(run -> {
            long sinceCloseNs = self.host().wallNs() - run.auction().listing().closeNs();
            return peers < self.cluster().quorum()
                    ? sinceCloseNs >= 0
                    : sinceCloseNs >= Timer.OPENING_OVERDUE.ns()
                            && run.auction().stage() == Stage.CLOSED;
        });
    }

    /** No heap holds more than a full one, so one of those must go on whatever liars have got certified. */
    private boolean isSmall() {
        return limit() < ShardLimits.ENTRIES_PER_SHARD;
    }

    private int lotsWeight() {
        int free = ShardLimits.freeLotsIn(self.host().heapBytes());
        int all = Math.max(0, lots(_ -> true) + keptLots.getAsInt() - free);
        int old = Math.max(0, lots(rules -> !rules.has(Edition.V5)) - free);
        return ShardLimits.ENTRIES_PER_LOT * (all - old) + ENTRIES_PER_OLD_LOT * old;
    }

    private int lots(Predicate<Edition> listedUnder) {
        int lots = 0;
        for (AuctionRun run : runs) {
            lots += listedUnder.test(run.auction().rules())
                    ? run.auction().listing().lots().size()
                    : 0;
        }
        return lots;
    }
}
