package gavel.core;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Store;
import gavel.core.host.Timer;
import gavel.core.lane.Held;
import gavel.core.lane.Replica;
import gavel.core.log.ControlLog;
import gavel.core.log.Verified;
import gavel.core.message.BiddingMessage;
import gavel.core.message.HoldingsMessage;
import gavel.core.message.LaneMessage;
import gavel.core.message.LogMemory;
import gavel.core.message.LogMessage;
import gavel.core.message.Memory;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.core.message.RecoveryMessage;
import gavel.core.message.RefillMessage;
import gavel.core.message.ResultMessage;
import gavel.core.message.RollMessage;
import gavel.core.message.SlotsMessage;
import gavel.core.message.TallyMessage;
import gavel.core.opening.Opening;
import gavel.core.opening.Shares;
import gavel.core.receipt.Sender;
import gavel.core.recovery.Copying;
import gavel.core.recovery.HeldInquiry;
import gavel.core.recovery.Incarnation;
import gavel.core.recovery.Recovery;
import gavel.core.recovery.Whereabouts;
import gavel.core.refill.CancelledAuctions;
import gavel.core.refill.Refill;
import gavel.core.repair.BatchServer;
import gavel.core.roll.Rolls;
import gavel.core.tally.OtherShards;
import gavel.core.tally.ResultCopier;
import gavel.core.tally.Results;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.KeyShare;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Move;
import gavel.protocol.Moves;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Outlook;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Stage;
import gavel.protocol.log.Chain;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One validator's process in one shard: recovery, the control log, and a run for each auction that the log has listed.
 * Only the host's one thread may call it.
 */
public final class Validator {

    private final Self self;
    private final Results results;
    private final Shares shares;
    private final ResultCopier copier;
    private final OtherShards otherShards;
    private final ControlLog log;
    private final HeapBudget heap;
    private final Refill refill;
    private final CancelledAuctions cancelled;
    private final Incarnation incarnation;
    private final Whereabouts whereabouts;
    private final Recovery recovery;
    private final HeldInquiry heldInquiry;
    private final BatchServer batchServer;
    private final AuctionRun.Shared shared;
    private final Refusals refusals;
    private final Intake intake;
    private final Rolls rolls;
    private final Map<Digest, AuctionRun> runs = new LinkedHashMap<>();

    /** Recovery's next step, while it waits for the log to catch up. */
    private @Nullable Runnable onceCaughtUp;

    private boolean refilled;

    /** Loads what the store holds. Nothing is sent before {@link #start}. */
    public Validator(Cluster cluster, Peer peer, SigningKey identity, KeyShare share, Host host) {
        this(cluster, peer, identity, share, host, new Chain(cluster));
    }

    /** The same for a spare, which has the store's log applied to a chain already. */
    public Validator(Cluster cluster, Peer peer, SigningKey identity, KeyShare share, Host host, Chain chain) {
        this.self = new Self(cluster, peer, identity, host);
        this.results = new Results(self);
        this.shares = new Shares(self, share, results);
        this.copier = new ResultCopier(self, results);
        this.otherShards = new OtherShards(self, results);
        this.heap = new HeapBudget(self, runs.values(), () -> log().keptLots());
        this.log = new ControlLog(self, chain, heap::entriesTaken, this::followLedger);
        this.refill = new Refill(self, share, log, copier, runs::containsKey, heap::left);
        this.incarnation = new Incarnation(self, log.ledger().placements().present());
        this.whereabouts = new Whereabouts(self, log.ledger().placements().present());
        this.recovery =
                new Recovery(self, whereabouts, this::memoryFor, memories -> adopt(memories, this::inheritAuctions));
        this.heldInquiry = new HeldInquiry(self, recovery);
        this.cancelled = new CancelledAuctions(self, log, () -> refilled);
        this.batchServer = new BatchServer(self);
        this.shared = new AuctionRun.Shared(self, share, results, log::submit, this::committedCents, heap);
        this.refusals = new Refusals(self, log, runs);
        this.intake = new Intake(self, log, results, runs, refusals);
        this.rolls = new Rolls(self, log, this::replicasWithLines);
    }

    /** Marks a new data folder, so that a first start differs from a lost disk. */
    public static void genesis(Store store) {
        Recovery.genesis(store);
    }

    public void start() {
        if (recovery.isTakingOver()) {
            refill.giveWayToACloseAtFirst();
        }
        followLedger();
        beat();
        self.repeat(Timer.HEARTBEAT.duration(), this::beat);
        whereabouts.start();
        recovery.start();
    }

    /** Where the cluster's processes are, as far as this one knows. For any thread. */
    public Moves moves() {
        return whereabouts.moves();
    }

    /** Whether another machine runs this process. This one then only serves its disk, until it is told to take over. */
    public boolean superseded() {
        return recovery.superseded();
    }

    /** Whether a later start has reached some peers, though too few to stop this one. No quorum can rely on it until it restarts. */
    public boolean outvoted() {
        return recovery.isOutvoted();
    }

    /** As {@link ControlLog#hold}, but only the machine that has all of this validator's promises makes another. */
    public void hold(Verified<Order> order, Consumer<Boolean> reply) {
        boolean speaks = recovery.hasAllPromises();
        log.hold(order, holds -> reply.accept(holds && speaks));
    }

    /** The running machine that this process takes over from, while it cannot finish without it. */
    public Optional<Address> awaitedFormer() {
        return recovery.awaitedFormer();
    }

    public Self self() {
        return self;
    }

    public ControlLog log() {
        return log;
    }

    public Results results() {
        return results;
    }

    public OtherShards otherShards() {
        return otherShards;
    }

    public Rolls rolls() {
        return rolls;
    }

    public Shares shares() {
        return shares;
    }

    /**
     * Whether this process has yet to fetch all that it may once have held: blocks, the log, batches, openings,
     * results and rows. It is true after every start, since the disk may be an old one, and while it lacks part of an
     * auction that settled without it. Until it is false, no further disk should be replaced.
     */
    public boolean refilling() {
        return !refilled
                || !refill.isIdle()
                || cancelled.isBehind()
                || runs.values().stream()
                        .anyMatch(run -> run.isSettled()
                                && !results.hasRows(run.auction().id()));
    }

    /** Whether it has got back every batch of this unsettled auction that it may have voted for before this start. */
    public boolean holdsAllVotedFor(Digest auction) {
        return run(auction).orElseThrow().lanes().inheritance().holdsAllVotedFor();
    }

    /** Whether it may still read or write this ended auction for its own sake, so that it must stay in the store. */
    public boolean mayUse(Digest auction) {
        return runs.containsKey(auction) || refilling() || isCopying(auction);
    }

    /** Whether it has yet to get back the batches of this cancelled auction. */
    public boolean isCopying(Digest auction) {
        return cancelled.isCopying(auction);
    }

    /** Grows whenever the store may have gained batches of a cancelled auction. */
    public int cancelledCopies() {
        return cancelled.copied();
    }

    /** An auction that this validator of the shard has sealed before its close, and so gives no more votes in. */
    public Optional<Listing> sealedEarly(int validator) {
        return runs.values().stream()
                .filter(run -> run.isSealedEarlyBy(validator))
                .map(run -> run.auction().listing())
                .findFirst();
    }

    /** Whether its peers have taken more than its heap holds, so that it votes no more until those auctions have ended. */
    public boolean outgrown() {
        return heap.isOutgrown();
    }

    /** What the auctions in memory take of the heap, in bytes. */
    public long takenBytes() {
        return heap.takenBytes();
    }

    /** The validators of this shard whose votes a bid can count on, as far as this process can tell. */
    public List<Integer> voting() {
        return self.liveness().living().stream()
                .filter(it -> it == self.validator() ? votes() : self.liveness().voting(it))
                .filter(it -> sealedEarly(it).isEmpty())
                .toList();
    }

    /** Takes a message from any machine with a validator's key, whether or not that runs the process. */
    public void onMessage(Peer from, Address at, Message message) {
        boolean neighbour = from.shard() == self.shard();
        boolean runsIt = at.equals(whereabouts.of(from));
        boolean isOwn = from.equals(self.peer());
        if (runsIt && whereabouts.isHere() && !self.retired()) {
            if (isOwn && self.former().isPresent() && Copying.asks(message)) {
                self.host().sendAt(from, self.former().orElseThrow(), message);
            } else {
                onMessage(from, message);
            }
        } else if (message instanceof Message.Moved(List<Move> moves)) {
            whereabouts.learn(moves);
        } else if (message instanceof RecoveryMessage it && neighbour) {
            recovery.onMessage(from.validator(), at, it);
        } else if (message instanceof Message.Heartbeat && !runsIt && !isOwn) {
            whereabouts.tell(from, at);
        } else if (isOwn
                && (runsIt
                        ? Copying.asks(message)
                        : Copying.gives(message) && self.former().equals(Optional.of(at)))) {
            onMessage(from, message);
        }
    }

    /** Takes a message from the machine that runs the process. */
    public void onMessage(Peer from, Message message) {
        boolean neighbour = from.shard() == self.shard();
        int sender = from.validator();
        if (neighbour) {
            self.liveness().heard(sender);
        }
        switch (message) {
            case LogMessage it -> log.onMessage(from, it);
            case OpeningMessage it ->
                run(it.auction()).ifPresentOrElse(run -> run.onMessage(from, it), () -> refill.onMessage(from, it));
            case TallyMessage it -> run(it.auction()).ifPresent(run -> run.onMessage(from, it));
            case ResultMessage it -> copier.onMessage(from, it);
            case SlotsMessage it -> otherShards.onMessage(from, it);
            case Message.Heartbeat it
            when neighbour -> {
                self.liveness().heartbeat(sender, it);
                recovery.onVotingAs(sender, it.boot());
            }
            case Message.Lagging _ when neighbour -> self.strain().onLagging(sender);
            case Message.Ping(long sentNs) -> self.send(from, new Message.Echo(sentNs));
            case Message.Echo it when neighbour -> self.congestion().onEcho(sender, it);
            case RecoveryMessage it when neighbour -> recovery.onMessage(sender, whereabouts.of(from), it);
            case Message.Moved(List<Move> moves) -> whereabouts.learn(moves);
            case LaneMessage.Fetch it when neighbour -> batchServer.onFetch(sender, it);
            case RollMessage it when neighbour && self.active() -> rolls.onMessage(sender, it);
            case RefillMessage it when neighbour -> refill.onMessage(sender, it);
            case HoldingsMessage it when neighbour -> onHoldings(sender, it);
            case LaneMessage.Batches it when neighbour && isCopying(it.auction()) -> cancelled.onBatches(sender, it);
            case LaneMessage.Batches it
            when neighbour && !runs.containsKey(it.auction()) -> refill.onBatches(sender, it);
            case BiddingMessage it
            when neighbour && self.active() -> run(it.auction()).ifPresent(run -> run.onMessage(sender, it));
            case Message.Heartbeat _,
                    Message.Echo _,
                    Message.Lagging _,
                    RecoveryMessage _,
                    RollMessage _,
                    RefillMessage _,
                    HoldingsMessage _,
                    BiddingMessage _ -> {}
        }
    }

    /**
     * Says that a peer may lack messages that were sent to it, and can be sent them now: the link to it has a new
     * connection, or has room again after dropping some. A peer can cause this four times a second at most.
     */
    public void onLinkRenewed(Peer peer, Address at) {
        whereabouts.tell(peer, at);
        if (peer.shard() == self.shard() && at.equals(whereabouts.of(peer)) && !peer.equals(self.peer())) {
            self.liveness().sendNextBeat();
            recovery.registerAgainAt(peer);
        }
    }

    /** About how long an entry now takes to get its receipt. For any thread. */
    public long receiptsTakeNs() {
        return self.strain().receiptsTakeNs();
    }

    /** For the notice of a request that will wait at least so long. For any thread. */
    public Outlook outlook(long leastWaitNs) {
        return new Outlook(
                (int) Math.min(Math.max(leastWaitNs, receiptsTakeNs()) / 1_000_000, Integer.MAX_VALUE),
                self.strain().laggards());
    }

    /** Takes a client's entries, and replies once each has a receipt or will not get one here soon. */
    public void submit(Digest auction, Entries entries, Sender sender, Consumer<Answers> reply) {
        intake.submit(auction, entries, sender, reply);
    }

    /** Adds to what {@link #submit} has answered a proof that the late entries are late, if one can be had soon. */
    public void proveLate(Digest auction, Entries entries, Answers answers, Consumer<Answers> reply) {
        run(auction)
                .ifPresentOrElse(run -> run.exclusions().prove(entries, answers, reply), () -> reply.accept(answers));
    }

    /**
     * Stands by for so many entries that their client has also sent to {@code owner}. Within a few ticks it tells {@code then}
     * whether to {@link #submit} them, which is only if that validator has stalled.
     */
    public void standBy(Digest auction, int owner, int entries, Consumer<Boolean> then) {
        intake.standBy(auction, owner, entries, then);
    }

    /**
     * Replies with a receipt for each slot that has one here. Once there is a result, {@link #results} knows more.
     *
     * @param wait how long to hold the reply after the close, while any slot may still come to have one
     */
    public void receipts(Digest auction, List<Digest> slots, Duration wait, Sender sender, Consumer<Answers> reply) {
        intake.receipts(auction, slots, wait, sender, reply);
    }

    /** An unsettled auction's batches, certified or not, in the order that they were stored, less the first {@code skipped}. */
    public List<Held> heldBatches(Digest auction, int skipped) {
        return run(auction).orElseThrow().lanes().heldBatches(skipped);
    }

    /** What the account has put down in unsettled auctions, as this process sees it. It may exceed the funds. */
    public long heldCents(int account) {
        long cents = 0;
        for (AuctionRun run : runs.values()) {
            cents += run.isSettled() ? 0 : run.lanes().deposits().heldCents(account);
        }
        return cents;
    }

    /**
     * Tells {@code then} true once {@link #heldCents} has every entry with a receipt by now, or false if it cannot know.
     *
     * @param account the one that will be read, or empty for all
     */
    public void whenDepositsAreCounted(OptionalInt account, Consumer<Boolean> then) {
        refusals.whenCounted(account, then);
    }

    /**
     * How much of the account's funds in this auction is not free for a new deposit. A charge here also comes out of the
     * funds for its deposits in other auctions, which are less if a payout waits before them.
     */
    private long committedCents(Auction auction, int account) {
        long fundsCents = auction.bidders().fundsCents(account);
        long leastCents = fundsCents;
        for (AuctionRun run : runs.values()) {
            if (run.auction().stage() == Stage.OPEN && run.lanes().deposits().heldCents(account) > 0) {
                leastCents = Math.min(leastCents, run.auction().bidders().fundsCents(account));
            }
        }
        return heldCents(account) + fundsCents - leastCents;
    }

    private Optional<AuctionRun> run(Digest auction) {
        return Optional.ofNullable(runs.get(auction));
    }

    private List<Replica> replicasWithLines() {
        return Stream.concat(
                        log.ledger().unsettled().stream().flatMap(auction -> run(auction.id()).stream()),
                        runs.values().stream()
                                .filter(run -> run.isSettled()
                                        && log.ledger()
                                                .auction(run.auction().id())
                                                .isEmpty())
                                .sorted(Comparator.comparing(
                                        run -> run.auction().id())))
                .filter(run -> run.auction().hasLines())
                .map(run -> run.lanes().replica())
                .toList();
    }

    private void onHoldings(int sender, HoldingsMessage message) {
        switch (message) {
            case HoldingsMessage.AskHeld it ->
                heldInquiry.onQuestion(
                        sender, it, run(it.auction()).map(run -> run.lanes().inheritance()));
            case HoldingsMessage.NotHeld it ->
                run(it.auction())
                        .ifPresent(run ->
                                heldInquiry.onAnswer(sender, it, run.lanes().inheritance()));
            case HoldingsMessage.AskLastTips(Digest auction) ->
                cancelled.onAsk(sender, auction, sender != self.validator() && recovery.isCopyingFormer());
            case HoldingsMessage.LastTips it -> cancelled.onTips(sender, it);
        }
    }

    private boolean votes() {
        return works() && !outgrown();
    }

    /**
     * With all of a cut in memory it helps to open that auction, though it may have no room for another bid. The one that
     * has its close entry must be such, since all others wait for it.
     */
    private boolean opens() {
        return works()
                && runs.values().stream().anyMatch(run -> run.lanes().firm().complete())
                && runs.values().stream()
                        .allMatch(run ->
                                !run.isBeingOpened() || run.lanes().firm().complete());
    }

    private boolean works() {
        return self.active() && !self.store().isStalled();
    }

    private boolean beat() {
        if (self.retired() || !whereabouts.isHere()) {
            return !self.retired();
        }
        long backlogNs = Opening.backlogNs(
                runs.values().stream().map(AuctionRun::opening).toList());
        long soonNs = self.host().wallNs() + Timer.REST_UNTIL_CLOSE.ns();
        boolean mayRest = !refilling()
                && runs.values().stream()
                        .allMatch(run -> run.auction().listing().closeNs() > soonNs);
        self.congestion().tick();
        retireRuns();
        heap.apportion(log.ledger().accountCount());
        self.liveness()
                .beat(
                        votes() || opens(),
                        backlogNs,
                        mayRest,
                        heap.lotsThatFit(),
                        beat -> self.host()
                                .send(
                                        self.shardPeers(),
                                        beat.ofBoot(self.boots().of(self.validator()))));
        refill.tick();
        cancelled.tick();
        if (self.active() && !refilled) {
            runs.forEach((auction, run) -> heldInquiry.ask(auction, run.lanes().inheritance()));
        }
        // Peers' recovery waits for this, so it must need no quorum: batches come from one peer, but rows may not.
        if (self.active()
                && recovery.refilling()
                && runs.values().stream()
                        .allMatch(run -> run.lanes().inheritance().isRefilled())) {
            recovery.refilled();
        }
        if (recovery.isTakingOver()
                && self.active()
                && !recovery.refilling()
                && cancelled.isIdle()
                && runs.values().stream()
                        .allMatch(run -> run.lanes().inheritance().holdsAllVotedFor())) {
            recovery.tookOver();
        }
        refilled |= self.active()
                && !recovery.refilling()
                && log.holdsHistory()
                && refill.isIdle()
                && cancelled.isIdle()
                && runs.values().stream().allMatch(AuctionRun::isRefilled);
        return true;
    }

    private void followLedger() {
        incarnation.requireCurrent(log.ledger().placements().present());
        whereabouts.place(log.ledger().placements().present());
        for (Auction auction : log.ledger().unsettled()) {
            if (log.involves(auction.id())) {
                runs.computeIfAbsent(auction.id(), _ -> new AuctionRun(shared, auction))
                        .follow(auction);
            }
        }
        retireRuns();
        List.copyOf(runs.values()).forEach(AuctionRun::advance);
        if (onceCaughtUp != null && log.caughtUp()) {
            Runnable step = onceCaughtUp;
            onceCaughtUp = null;
            step.run();
        }
    }

    /**
     * Drops the runs that are spent or cancelled, and the oldest settled ones while the heap is short, as after a long
     * absence. What a settled auction lacks after that is copied from peers.
     */
    private void retireRuns() {
        Ledger ledger = log.ledger();
        for (AuctionRun run : List.copyOf(runs.values())) {
            Digest auction = run.auction().id();
            if (run.isSettled()
                    ? run.isSpent() || heap.left() < 0
                    : ledger.auction(auction).isEmpty()) {
                runs.remove(auction);
                run.stop();
                refill.onRetired(run.lanes().certifiedWeight());
            }
        }
        refill.follow();
        cancelled.follow();
    }

    private Memory memoryFor(int validator, Optional<RecoveryMessage.Part> part) {
        return new Memory(
                part.isEmpty() ? log.memory() : LogMemory.EMPTY,
                part.flatMap(it -> run(it.auction())
                        .filter(run -> !run.isSettled())
                        .map(run -> run.memoryFor(validator, it.firstOwner()))));
    }

    private void adopt(Map<Integer, Memory> memories, Runnable then) {
        log.adopt(memories.values().stream().map(Memory::log).toList(), () -> {
            onceCaughtUp = then;
            followLedger();
        });
    }

    private void inheritAuctions() {
        if (runs.isEmpty()) {
            activate();
        } else {
            inherit(List.copyOf(runs.values()).iterator());
        }
    }

    private void inherit(Iterator<AuctionRun> left) {
        if (!left.hasNext()) {
            // Peers tell nothing of an auction that has ended meanwhile, so the log must show that end here too.
            recovery.askAbout(Optional.empty(), memories -> adopt(memories, this::activate));
            return;
        }
        inherit(left.next(), 1, () -> inherit(left));
    }

    /** Goes on from the first owner that some answer has left out, so that each owner's lanes have all their answers. */
    private void inherit(AuctionRun run, int firstOwner, Runnable then) {
        recovery.askAbout(Optional.of(new RecoveryMessage.Part(run.auction().id(), firstOwner)), memories -> {
            Map<Integer, Memory.OfAuction> ofAuction = new TreeMap<>();
            memories.forEach((peer, memory) -> memory.auction().ifPresent(part -> ofAuction.put(peer, part)));
            if (runs.containsValue(run)) {
                run.inherit(ofAuction);
            }
            int told = ofAuction.values().stream()
                    .mapToInt(part -> Math.max(firstOwner, part.lastOwner()))
                    .reduce(self.cluster().size(), Math::min);
            if (told < self.cluster().size()) {
                inherit(run, told + 1, then);
            } else {
                then.run();
            }
        });
    }

    private void activate() {
        if (recovery.lacksFormersMemory()) {
            log.inheritOrders(() -> {
                recovery.inherited();
                recovery.askAbout(Optional.empty(), memories -> adopt(memories, this::inheritAuctions));
            });
            return;
        }
        self.store().afterSync(() -> {
            if (self.retired()) {
                return;
            }
            self.activate();
            log.start();
            beat();
            followLedger();
        });
    }
}
