package gavel.core.refill;

import gavel.core.bidding.Lanes;
import gavel.core.host.DeferredStep;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.lane.SharedHeap;
import gavel.core.message.LaneMessage;
import gavel.core.message.OpeningMessage;
import gavel.core.opening.Opening;
import gavel.core.room.Room;
import gavel.crypto.tdh2.KeyShare;
import gavel.protocol.close.Cut;
import gavel.protocol.ledger.Auction;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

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
            this.lanes = new Lanes(
                    self, () -> auction, () -> false, _ -> 0, this, new Room(), Reopening.this::onProgress, () -> {});
            this.opening = new Opening(
                    self,
                    share,
                    auction,
                    lanes.firm(),
                    _ -> {},
                    advancing::request,
                    ownerAfter(lastOwner).isEmpty() ? Opening.Purpose.LAST_EVIDENCE : Opening.Purpose.SOME_EVIDENCE);
            opening.prepareAtMost(0);
            lanes.cut(new Cut(cut.points().stream()
                    .filter(point -> loads(point.lane().owner()))
                    .toList()));
        }

        boolean mustBeSplit() {
            return !opening.isFinished() && firstOwner < lastOwner && (!room.isFree() || isExhausted());
        }

        void tick() {
            lanes.round();
            // Batches come from the top of each lane down, so none is firm until nearly all are here.
            int arrived = lanes.heldBatches(batches).size();
            if (arrived > 0) {
                batches += arrived;
                onProgress();
            }
        }

        void advance() {
            opening.advance();
            if (opening.isFinished()) {
                ownerAfter(lastOwner)
                        .ifPresentOrElse(
                                Reopening.this::goOnWith, () -> self.store().afterSync(onOpened));
            }
        }

        @Override
        public boolean readsEveryBatch() {
            return true;
        }

        @Override
        public int mostToLoad() {
            return room.mostToLoad();
        }

        @Override
        public int takenElsewhere(int owner) {
            return 0;
        }

        @Override
        public boolean isExhausted() {
            return lanes.certifiedWeight() > room.most();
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
    private final RefillRoom room;
    private final Runnable onOpened;
    private final DeferredStep advancing;

    /** None while the last is leaving memory. */
    private @Nullable Part part;

    /** Present once it goes one owner at a time. */
    private OptionalInt nextOwner = OptionalInt.empty();

    private long fetchedNs;

    /**
     * @param auction as the log had it at the settlement
     * @param onOpened runs once the store has all of it, and may run again
     */
    Reopening(Self self, KeyShare share, Auction auction, RefillRoom room, Runnable onOpened) {
        this.self = self;
        this.share = share;
        this.auction = auction;
        this.cut = auction.cut(self.shard()).orElseThrow();
        this.room = room;
        this.onOpened = onOpened;
        this.advancing = new DeferredStep(self.host(), this::advance);
        onProgress();
    }

    void tick() {
        if (part != null && part.mustBeSplit()) {
            goOnWith(firstOwner());
        }
        if (part != null) {
            part.tick();
        }
        advance();
    }

    void onBatches(int sender, LaneMessage.Batches batches) {
        if (part != null) {
            part.lanes.onMessage(sender, batches);
        }
    }

    void onMessage(Peer from, OpeningMessage message) {
        if (part != null) {
            part.opening.onMessage(from, message);
        }
    }

    /** How long it has lacked batches and got none. */
    long starvedNs() {
        return part == null || part.lanes.firm().complete() ? 0 : self.host().monotonicNs() - fetchedNs;
    }

    void stop() {
        advancing.stop();
        dropPart();
    }

    private void advance() {
        if (part != null) {
            part.advance();
        } else if (room.isClear()) {
            onProgress();
            int owner = nextOwner.orElse(firstOwner());
            part = nextOwner.isEmpty() && room.isFree()
                    ? new Part(1, self.cluster().size())
                    : new Part(owner, owner);
        }
    }

    private void goOnWith(int owner) {
        dropPart();
        nextOwner = OptionalInt.of(owner);
        advancing.request();
    }

    private void dropPart() {
        if (part != null) {
            part.lanes.stop();
            part.opening.stop();
            room.letGo(part.lanes.certifiedWeight());
            part = null;
        }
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

    private void onProgress() {
        fetchedNs = self.host().monotonicNs();
        advancing.request();
    }
}
