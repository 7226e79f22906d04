package gavel.core.bidding;

import gavel.core.host.Mark;
import gavel.core.host.Meter;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.TickStep;
import gavel.core.host.Timer;
import gavel.core.lane.Checker;
import gavel.core.lane.Replica;
import gavel.core.lane.TickInbox;
import gavel.core.lane.Ticker;
import gavel.core.lane.Voter;
import gavel.core.lane.Vouchers;
import gavel.core.lane.Waves;
import gavel.core.message.LaneMessage;
import gavel.core.receipt.Pace;
import gavel.core.receipt.Receipts;
import gavel.core.repair.Repair;
import gavel.core.repair.StalledBatches;
import gavel.protocol.lane.Batch;
import gavel.protocol.ledger.Auction;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs one auction's ticks: read the peers, decide, sync, and send. After bidding it only counts votes and acks again. */
final class Ticks implements Ticker.Steps {
    private final Self self;
    private final BooleanSupplier open;
    private final Runnable onCertified;
    private final List<Peer> others;
    private final Replica replica;
    private final TickInbox inbox;
    private final Pace pace;
    private final Receipts receipts;
    private final Repair repair;
    private final Vouchers vouchers;
    private final Checker checker;
    private final Ticker ticker;
    private final Waves waves;
    private final Standbys standbys;
    private final Voter voter;
    private final Meter.Stopwatch watch;
    private Voter.Decision decision = Voter.Decision.NOTHING;
    private @Nullable OwnLane owner;
    private OptionalLong syncingSinceNs = OptionalLong.empty();
    private long sentNumber;
    private boolean proposes;
    private boolean ended;
    private boolean draining;
    private boolean settling;
    private long settledNs;

    Ticks(
            Self self,
            Auction auction,
            BooleanSupplier open,
            Runnable onCertified,
            Replica replica,
            TickInbox inbox,
            Pace pace,
            Receipts receipts,
            Repair repair,
            Vouchers vouchers,
            Checker checker,
            StalledBatches stalled) {
        this.self = self;
        this.open = open;
        this.onCertified = onCertified;
        this.others = self.others();
        this.replica = replica;
        this.inbox = inbox;
        this.pace = pace;
        this.receipts = receipts;
        this.repair = repair;
        this.vouchers = vouchers;
        this.checker = checker;
        this.watch = self.host().meter().stopwatch();
        this.settledNs = self.host().monotonicNs() - Timer.BETWEEN_SETTLES.ns();
        this.ticker = new Ticker(self, this);
        this.standbys = new Standbys(self, ticker);
        this.waves = new Waves(self.host(), auction.listing().closeNs());
        this.voter = new Voter(
                self, replica, auction.listing().closeNs(), auction.hasLines(), stalled::has, this::wakeAfter);
    }

    Ticker ticker() {
        return ticker;
    }

    Standbys standbys() {
        return standbys;
    }

    Voter voter() {
        return voter;
    }

    /** From now on a tick may propose. */
    void proposeIn(OwnLane lane) {
        owner = lane;
    }

    /** Bidding is over here. */
    void end() {
        ended = true;
        standbys.end();
    }

    @Override
    public void prepare() {
        watch.start();
        inbox.drain();
        watch.lap(TickStep.PREPARE);
    }

    /** One sync makes the decisions durable. Meanwhile they are signed, and the latest bids are checked. */
    @Override
    public void tick(long number) {
        watch.lap(TickStep.GATHER);
        inbox.drain();
        onCertified.run();
        watch.lap(TickStep.READ);
        long wallNs = self.host().wallNs();
        boolean decided = open.getAsBoolean() && voter.decide(wallNs);
        repair.askOwners(voter.unbacked());
        replica.save();
        watch.lap(TickStep.DECIDE);
        decision = Voter.Decision.NOTHING;
        if (decided) {
            long startNs = self.host().monotonicNs();
            syncingSinceNs = OptionalLong.of(startNs);
            self.store().afterSync(() -> onSynced(number, startNs));
            decision = voter.sign();
            ticker.signingTook(self.host().monotonicNs() - startNs);
            watch.lap(TickStep.SIGN);
        }
        standbys.onTick();
        if (owner != null) {
            proposes = waves.takeTurn(number, decided, owner.admission().waiting());
            if (proposes) {
                owner.admission().checkForTick();
            }
            watch.lap(TickStep.CHECK);
        }
        if (!decided) {
            send(number);
        }
    }

    private void onSynced(long number, long startNs) {
        watch.lap(TickStep.SYNC);
        syncingSinceNs = OptionalLong.empty();
        pace.syncTook(self.host().monotonicNs() - startNs);
        send(number);
    }

    /** A proposal promises nothing, so it is made after the sync, and has this process's own vote a tick later. */
    private void send(long number) {
        Optional<Batch> batch = propose();
        watch.lap(TickStep.PROPOSE);
        boolean speaks = batch.isPresent() || !decision.equals(Voter.Decision.NOTHING);
        if (speaks) {
            sentNumber = number;
            self.host().meter().ticked();
            vouchers.tell();
            self.host()
                    .send(
                            others,
                            new LaneMessage.Tick(replica.auction(), number, batch, decision.votes(), decision.acks()));
        }
        decision.votes().forEach(replica.votes()::add);
        decision.acks().ifPresent(acks -> receipts.onAcks(self.validator(), acks));
        boolean heldBack = speaks && owner != null && !proposes;
        if (batch.isPresent() || heldBack || replica.votes().hasNews()) {
            wake();
        }
        if (owner != null && speaks) {
            owner.admission().advance();
        }
        watch.lap(TickStep.SEND);
        ticker.finish(speaks ? OptionalLong.of(number) : OptionalLong.empty());
    }

    /**
     * Only votes and acks wait for a slow sync. Meanwhile it fetches what the next tick's votes will need, and goes on proposing,
     * since a batch needs no disk of its owner's.
     */
    void goOnDuringASlowSync() {
        if (syncingSinceNs.isEmpty()
                || self.host().monotonicNs() - syncingSinceNs.getAsLong() < Timer.TICK_PATIENCE.ns()) {
            return;
        }
        inbox.drain();
        repair.askOwners(voter.unbackedAhead());
        if (owner != null) {
            owner.admission().checkForTick();
            proposes = true;
            Optional<Batch> batch = propose();
            if (batch.isPresent()) {
                self.host().mark(Mark.PROPOSED_DURING_A_SYNC);
                self.host()
                        .send(
                                others,
                                new LaneMessage.Tick(
                                        replica.auction(), sentNumber, batch, List.of(), Optional.empty()));
                wake();
            }
        }
    }

    private Optional<Batch> propose() {
        if (owner == null || !open.getAsBoolean()) {
            return Optional.empty();
        }
        owner.proposer().recordNewCertificates();
        return proposes ? owner.admission().propose(self.host().wallNs()) : Optional.empty();
    }

    void onTick(int sender, LaneMessage.Tick tick) {
        tick.acks().ifPresent(acks -> receipts.onAcks(sender, acks));
        inbox.add(sender, tick);
        if (ended) {
            wake();
        } else {
            ticker.heard(sender, tick.number());
            if (!draining && ticker.isIdle() && inbox.isHeavy()) {
                draining = true;
                self.host().after(Duration.ZERO, this::drainAhead);
            }
        }
    }

    private void drainAhead() {
        draining = false;
        if (ticker.isIdle() && !ended) {
            inbox.drain();
        }
    }

    private void wakeAfter(Duration delay) {
        self.host().after(delay, this::wake);
    }

    /** After bidding there is no pace to keep, and no disk to wait for. */
    void wake() {
        if (!ended) {
            ticker.wake();
        } else if (!settling) {
            settling = true;
            long restNs = settledNs + Timer.BETWEEN_SETTLES.ns() - self.host().monotonicNs();
            self.host().after(Duration.ofNanos(Math.max(0, restNs)), this::settle);
        }
    }

    /** Goes on counting votes after the seal, and acks again after the cut. */
    private void settle() {
        settling = false;
        settledNs = self.host().monotonicNs();
        inbox.drain();
        replica.save();
        checker.advance();
        onCertified.run();
        if (replica.isCut() && self.active()) {
            sendAcks(voter.decideAfterCut());
        }
    }

    void sendAcks(Voter.Decision decision) {
        decision.acks()
                .ifPresent(acks -> self.broadcast(
                        new LaneMessage.Tick(replica.auction(), 0, Optional.empty(), List.of(), Optional.of(acks))));
    }
}
