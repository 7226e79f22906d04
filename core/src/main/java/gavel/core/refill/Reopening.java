package gavel.core.refill;

import gavel.core.Peer;
import gavel.core.Self;
import gavel.core.lane.Lanes;
import gavel.core.lane.Limits;
import gavel.core.lane.Rooms;
import gavel.core.lane.SharedHeap;
import gavel.core.message.LaneMessage;
import gavel.core.message.OpeningMessage;
import gavel.core.opening.Opening;
import gavel.crypto.tdh2.KeyShare;
import gavel.protocol.close.Cut;
import gavel.protocol.ledger.Auction;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.function.IntSupplier;

/**
 * Opens a settled auction again, as a process does that is late for it. That fetches, verifies and stores its batches,
 * combinations and blinds by the same code as on the day. It may have filled the heap by itself, so beside other auctions
 * it takes one owner's lanes at a time.
 */
final class Reopening {
    /** The lanes of a run of owners, in memory. */
    private final class Part implements SharedHeap {
        final int firstOwner;
        final int lastOwner;
        final Lanes lanes;
        final Opening opening;
        int batches;

        Part(int firstOwner, int lastOwner) {
            this.firstOwner = firstOwner;
            this.lastOwner = lastOwner;
            this.lanes =
                    new Lanes(self, () -> auction, () -> false, _ -> 0, this, Reopening.this::onProgress, () -> {});
            this.opening = new Opening(
                    self,
                    share,
                    auction,
                    lanes.firm(),
                    _ -> {},
                    Reopening.this::advanceSoon,
                    ownerAfter(lastOwner).isEmpty());
            opening.prepareAtMost(0);
            lanes.cut(new Cut(cut.points().stream()
                    .filter(point -> loads(point.lane().owner()))
                    .toList()));
        }

        void stop() {
            lanes.stop();
            opening.stop();
        }

        @Override
        public int takenElsewhere(int owner) {
            return 0;
        }

        @Override
        public boolean isExhausted() {
            return lanes.certifiedWeight() > entriesLeft.getAsInt() + slack();
        }

        @Override
        public Rooms rooms() {
            return new Rooms();
        }

        @Override
        public boolean loads(int owner) {
            return owner >= firstOwner && owner <= lastOwner;
        }
    }

    private final Self self;
    private final KeyShare share;
    private final Auction auction;
    private final Cut cut;
    private final IntSupplier entriesLeft;
    private final Runnable onOpened;
    private Part part;
    private long fetchedNs;
    private boolean advanceDue;
    private boolean stopped;

    /**
     * @param auction as the log had it at the settlement
     * @param entriesLeft what the auctions in memory leave of the heap
     * @param onOpened runs once the store has all of it, and may run again
     */
    Reopening(Self self, KeyShare share, Auction auction, IntSupplier entriesLeft, Runnable onOpened) {
        this.self = self;
        this.share = share;
        this.auction = auction;
        this.cut = auction.cut(self.shard()).orElseThrow();
        this.entriesLeft = entriesLeft;
        this.onOpened = onOpened;
        onProgress();
        this.part = isHeapFree() ? new Part(1, self.cluster().size()) : new Part(firstOwner(), firstOwner());
    }

    void tick() {
        if (part.opening.opened().isEmpty()
                && part.firstOwner < part.lastOwner
                && (!isHeapFree() || part.isExhausted())) {
            takeOnly(firstOwner());
        }
        part.lanes.round();
        // Batches come from the top of each lane down, so none is firm until nearly all are here.
        int arrived = part.lanes.heldBatches(part.batches).size();
        if (arrived > 0) {
            part.batches += arrived;
            onProgress();
        }
        advance();
    }

    void onBatches(int sender, LaneMessage.Batches batches) {
        part.lanes.onMessage(sender, batches);
    }

    void onMessage(Peer from, OpeningMessage message) {
        part.opening.onMessage(from, message);
    }

    /** How long it has lacked batches and got none. */
    long starvedNs() {
        return part.lanes.firm().complete() ? 0 : self.host().monotonicNs() - fetchedNs;
    }

    void stop() {
        stopped = true;
        part.stop();
    }

    private void advance() {
        part.opening.advance();
        if (part.opening.opened().isPresent()) {
            ownerAfter(part.lastOwner)
                    .ifPresentOrElse(this::takeOnly, () -> self.store().afterSync(onOpened));
        }
    }

    private void advanceSoon() {
        if (!advanceDue) {
            advanceDue = true;
            self.host().after(Duration.ZERO, () -> {
                advanceDue = false;
                if (!stopped) {
                    advance();
                }
            });
        }
    }

    private void takeOnly(int owner) {
        part.stop();
        onProgress();
        part = new Part(owner, owner);
    }

    private int firstOwner() {
        return ownerAfter(0).orElse(1);
    }

    /** The next that has a lane in the cut. */
    private OptionalInt ownerAfter(int owner) {
        return cut.points().stream()
                .mapToInt(point -> point.lane().owner())
                .filter(next -> next > owner)
                .findFirst();
    }

    private boolean isHeapFree() {
        return entriesLeft.getAsInt() + slack() >= Limits.entriesIn(self.host().heapBytes());
    }

    private int slack() {
        return Limits.slackIn(self.host().heapBytes());
    }

    private void onProgress() {
        fetchedNs = self.host().monotonicNs();
        advanceSoon();
    }
}
