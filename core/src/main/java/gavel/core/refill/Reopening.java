package gavel.core.refill;

import gavel.core.Peer;
import gavel.core.Self;
import gavel.core.lane.Lanes;
import gavel.core.message.LaneMessage;
import gavel.core.message.OpeningMessage;
import gavel.core.opening.Opening;
import gavel.crypto.tdh2.KeyShare;
import gavel.protocol.ledger.Auction;

/**
 * Opens a settled auction again, as a process does that is late for it. That fetches, verifies and stores its batches,
 * combinations and blinds by the same code as on the day.
 */
final class Reopening {
    private final Self self;
    private final Lanes lanes;
    private final Opening opening;
    private long fetchedNs;
    private int batches;

    /** @param auction as the log had it at the settlement */
    Reopening(Self self, KeyShare share, Auction auction) {
        this.self = self;
        this.fetchedNs = self.host().monotonicNs();
        this.lanes = new Lanes(self, () -> auction, () -> false, _ -> 0, _ -> 0, this::onProgress, () -> {});
        this.opening = new Opening(self, share, auction, lanes.firm(), _ -> {}, () -> {});
        lanes.cut(auction.cut(self.shard()).orElseThrow());
    }

    void tick() {
        lanes.round();
        // Batches come from the top of each lane down, so none is firm until nearly all are here.
        int arrived = lanes.heldBatches(batches).size();
        if (arrived > 0) {
            batches += arrived;
            onProgress();
        }
        opening.advance();
    }

    void onBatches(int sender, LaneMessage.Batches batches) {
        lanes.onMessage(sender, batches);
    }

    void onMessage(Peer from, OpeningMessage message) {
        opening.onMessage(from, message);
    }

    /** How long it has lacked batches and got none. */
    long starvedNs() {
        return lanes.firm().complete() ? 0 : self.host().monotonicNs() - fetchedNs;
    }

    void stop() {
        lanes.stop();
        opening.stop();
    }

    private void onProgress() {
        fetchedNs = self.host().monotonicNs();
    }
}
