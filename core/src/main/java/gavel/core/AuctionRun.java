package gavel.core;

import gavel.core.bidding.Lanes;
import gavel.core.close.Closing;
import gavel.core.close.Exclusions;
import gavel.core.host.CloseTimes.Step;
import gavel.core.host.DeferredStep;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.ShardTree;
import gavel.core.host.Timer;
import gavel.core.message.BiddingMessage;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMemory;
import gavel.core.message.LaneMessage;
import gavel.core.message.Memory;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.core.message.TallyMessage;
import gavel.core.opening.Opening;
import gavel.core.tally.Results;
import gavel.core.tally.Tallying;
import gavel.crypto.tdh2.KeyShare;
import gavel.protocol.api.Reason;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Stage;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;

/** One auction at one process, from its listing until its revealed set is on disk: lanes, close, opening and tally. */
final class AuctionRun {
    /** What all of a process's auctions share. */
    record Shared(
            Self self,
            KeyShare share,
            Results results,
            Consumer<Command> submit,
            ToLongBiFunction<Auction, Integer> committedCents,
            HeapBudget heap) {}

    private final Shared shared;
    private final Self self;
    private final DeferredStep advancing;
    private final Lanes lanes;
    private final Closing closing;
    private Auction auction;
    private Opening opening;
    private Tallying tallying;
    private long unsettledAtNs;
    private boolean stopped;

    AuctionRun(Shared shared, Auction listed) {
        this.shared = shared;
        this.self = shared.self();
        this.auction = listed;
        this.advancing = new DeferredStep(self.host(), this::advance);
        this.lanes = new Lanes(
                self,
                () -> auction,
                this::open,
                account -> shared.committedCents().applyAsLong(auction, account),
                shared.heap().of(listed.id()),
                shared.heap().room(),
                advancing::request,
                this::onCertified);
        this.closing = new Closing(self, listed.id(), listed.listing(), lanes, proof -> {
            reach(Step.REPORTS);
            shared.submit().accept(new Command.CloseShard(proof));
        });
        this.opening = newOpening();
        this.tallying = newTallying();
        this.unsettledAtNs = self.host().monotonicNs();
        self.repeat(Timer.AUCTION_ROUND.duration(), this::tick);
        // The echo opens the bulk link, whose handshake would otherwise hold up the tally.
        ShardTree.parent(self).ifPresent(parent -> self.send(parent, new Message.Ping(0)));
    }

    Auction auction() {
        return auction;
    }

    Lanes lanes() {
        return lanes;
    }

    /** Follows the ledger's object for this auction, which is a new one after a snapshot. The lanes carry on. */
    void follow(Auction current) {
        if (!current.equals(auction)) {
            opening.stop();
            tallying.stop();
            auction = current;
            opening = newOpening();
            tallying = newTallying();
        }
    }

    void advance() {
        lanes.withdraw(auction.withdrawnLots());
        auction.cut(self.shard()).ifPresent(cut -> {
            closing.finish(Reason.CLOSED);
            lanes.cut(cut);
        });
        opening.advance();
        tallying.advance();
        auction.closeEntry().ifPresent(_ -> reach(Step.CLOSE_ENTRY));
        auction.unlock().ifPresent(_ -> reach(Step.UNLOCK));
        opening.opened().ifPresent(_ -> reach(Step.AMOUNTS));
        auction.result().ifPresent(_ -> reach(Step.SETTLEMENT));
    }

    Exclusions exclusions() {
        return closing.exclusions();
    }

    Opening opening() {
        return opening;
    }

    /** At most one auction is: from its close entry until its settlement. */
    boolean isBeingOpened() {
        return auction.closeEntry().isPresent() && !isSettled();
    }

    boolean isSettled() {
        return auction.stage() == Stage.SETTLED;
    }

    /** From the close entry on, an earlier boot may have vouched for the rows as well as the batches. */
    boolean isRefilled() {
        return auction.stage() == Stage.OPEN
                ? lanes.inheritance().isRefilled()
                        && lanes.inheritance().holdsVotesInFlight()
                        && lanes.inheritance().isFiledIn(lanes.firm())
                : tallying.finished();
    }

    /** Whether the validator has sealed, though the close has yet to come by most of the shard's clocks. */
    boolean isSealedEarlyBy(int validator) {
        return closing.hasSealed(validator)
                && self.host().wallNs() + self.liveness().medianClockAheadNs()
                        < auction.listing().closeNs() - Timer.SEALED_EARLY.ns();
    }

    /** Whether a settled auction can leave memory. */
    boolean isSpent() {
        return isSettled() && self.host().monotonicNs() - unsettledAtNs > Timer.LINGER.ns();
    }

    void stop() {
        stopped = true;
        advancing.stop();
        closing.finish(auction.stage() == Stage.CANCELLED ? Reason.CANCELLED : Reason.CLOSED);
        lanes.stop();
        opening.stop();
        tallying.stop();
    }

    void onMessage(int sender, BiddingMessage message) {
        if (lanes.affords(sender, message)) {
            switch (message) {
                case LaneMessage it -> lanes.onMessage(sender, it);
                case CloseMessage it -> closing.onMessage(sender, it);
            }
        }
    }

    void onMessage(Peer from, OpeningMessage message) {
        opening.onMessage(from, message);
    }

    void onMessage(Peer from, TallyMessage message) {
        tallying.onMessage(from, message);
    }

    Memory.OfAuction memoryFor(int validator, int firstOwner) {
        int lastOwner = lanes.inheritance().lastOwnerInOneMessage(firstOwner);
        return new Memory.OfAuction(
                auction.id(), closing.sealOf(validator), lanes.inheritance().memory(firstOwner, lastOwner), lastOwner);
    }

    /** Takes the peers' memories of this auction as its own. */
    void inherit(Map<Integer, Memory.OfAuction> memories) {
        Map<Integer, LaneMemory> ofLanes = new TreeMap<>();
        memories.forEach((peer, memory) -> ofLanes.put(peer, memory.lanes()));
        lanes.inheritance().inherit(ofLanes);
        memories.values().forEach(memory -> memory.yourReport().ifPresent(closing::inheritSeal));
    }

    private void reach(Step step) {
        self.closeTimes().reach(auction.listing(), step);
    }

    private void onCertified() {
        closing.onCertified();
    }

    private boolean open() {
        return closing.open();
    }

    private boolean tick() {
        if (!isSettled()) {
            unsettledAtNs = self.host().monotonicNs();
        }
        if (self.active() && !stopped) {
            closing.tick();
            opening.prepareAtMost(shared.heap().chunksToPrepare(this));
            lanes.setShared(opening.sharedByOwner());

            lanes.round();
        } else if (!stopped && !self.retired()) {
            lanes.fileStored();
        }
        return !stopped;
    }

    private Opening newOpening() {
        return new Opening(self, shared.share(), auction, lanes.firm(), shared.submit(), advancing::request);
    }

    private Tallying newTallying() {
        return new Tallying(
                self, auction, lanes.firm(), opening::opened, shared.results(), shared.submit(), advancing::request);
    }
}
