package gavel.core.opening;

import gavel.core.host.CloseTimes.Step;
import gavel.core.host.CloseTimes.Work;
import gavel.core.host.Host.Priority;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Store;
import gavel.core.host.Timer;
import gavel.core.lane.FirmLanes;
import gavel.core.message.OpeningMessage;
import gavel.core.message.OpeningMessage.Ask;
import gavel.core.message.OpeningMessage.Confirm;
import gavel.core.message.OpeningMessage.Enough;
import gavel.core.message.OpeningMessage.Held;
import gavel.core.message.OpeningMessage.OfChunk;
import gavel.core.message.OpeningMessage.Release;
import gavel.core.message.OpeningMessage.Shared;
import gavel.core.message.OpeningMessage.Want;
import gavel.core.message.OpeningMessage.WantRelease;
import gavel.core.message.OpeningMessage.Witnessed;
import gavel.core.opening.ChunkState.Locked;
import gavel.core.opening.ChunkState.Uncombined;
import gavel.crypto.tdh2.KeyShare;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Stage;
import gavel.protocol.opening.Blind;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.OpenBlinds;
import gavel.protocol.opening.Opened;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens one auction's cut in one process. {@link Gate} holds every rule about when a share may be made.
 *
 * <ol>
 *   <li>During bidding, {@link HeadFinder} finds the bids that nothing links to, and
 *       {@link Chunks} divides the lanes. {@link Opener} combines blinded shares of this
 *       validator's part of them, {@link Sharer} helps the other openers, and {@link CombinationStore} verifies all the results.
 *   <li>When the whole cut is through, {@link Unlocker} votes for the unlock.
 *   <li>After the unlock, {@link Releaser} opens the blinds and {@link Unblinder} takes them off. The
 *       {@link Witnesses} sign what the heads open to, and {@link Follower} opens the rest through their links.
 *   <li>A chunk with a wrong blind in it, from a log of version 1, goes through the first step again, in plain form.
 * </ol>
 */
public final class Opening {
    public enum Purpose {
        AMOUNTS,
        /** To store the evidence of some of a settled auction's lanes. */
        SOME_EVIDENCE,
        /** The same for its last lanes, after which the store has all of it. */
        LAST_EVIDENCE
    }

    /** The facts that decide what can be done. When one changes, everything that waits is looked at again. */
    private record Conditions(
            boolean enoughBlinds,
            boolean quorate,
            Form form,
            boolean active,
            boolean hurried,
            boolean awaitsLinks,
            boolean mayRelease) {}

    private final Self self;
    private final Auction auction;
    private final Runnable onChange;
    private final Purpose purpose;
    private final Parts parts;
    private final HeadStart headStart;
    private final Sharer sharer;
    private final CombinationStore combinations;
    private final Opener opener;
    private final Unlocker unlocker;
    private final Releaser releaser;
    private final Witnesses witnesses;
    private final Unblinder unblinder;
    private final Follower follower;
    private final SharedCounts sharedCounts;
    private final Set<Step> reached = EnumSet.noneOf(Step.class);
    private @Nullable Conditions conditions;
    private @Nullable Opened opened;
    private Work byTheClose = Work.NONE;
    private long advancedNs;
    private boolean finished;
    private boolean ticking;
    private boolean dozing;
    private boolean stopped;

    /** It does nothing until {@link #advance} is called. {@code onChange} runs when it has finished. */
    public Opening(
            Self self, KeyShare key, Auction auction, FirmLanes lanes, Consumer<Command> submit, Runnable onChange) {
        this(self, key, auction, lanes, submit, onChange, Purpose.AMOUNTS);
    }

    public Opening(
            Self self,
            KeyShare key,
            Auction auction,
            FirmLanes lanes,
            Consumer<Command> submit,
            Runnable onChange,
            Purpose purpose) {
        this.purpose = purpose;
        this.self = self;
        this.auction = auction;
        this.onChange = onChange;
        if (self.shard() == 0) {
            Tables.putReserves(self.store(), auction.id(), auction.reserves());
        }

        Jobs jobs = new Jobs(self, this::priority);
        PeerHealth peers = new PeerHealth(self);
        Turns turns = new Turns(self, auction, peers, jobs);
        HeadFinder finder = new HeadFinder(self, auction, lanes, this::onHeads);
        Chunks chunks = new Chunks(self, auction, lanes, finder, turns, purpose == Purpose.AMOUNTS);
        Blinds blinds = new Blinds(self, auction);
        Inbox inbox = new Inbox(
                self.cluster().size(),
                message -> message.form() == Form.BLINDED || blinds.open().isPresent());
        parts = new Parts(
                self,
                auction.id(),
                blinds,
                new Gate(self, key, auction, blinds),
                peers,
                turns,
                jobs,
                inbox,
                finder,
                chunks);

        sharedCounts = new SharedCounts(self.store(), auction.id());
        headStart = new HeadStart(parts, lanes, auction.listing().closeNs());
        sharer = new Sharer(parts, this::review);
        combinations = new CombinationStore(parts, this::progress);
        opener = new Opener(parts, this::review);
        unlocker = new Unlocker(parts, auction, submit);
        releaser = new Releaser(parts, auction, this::onBlindsOpen);
        witnesses = new Witnesses(parts);
        unblinder = new Unblinder(parts, witnesses, purpose == Purpose.AMOUNTS, this::conclude);
        follower = new Follower(parts, self.shard() == 0 ? auction.reserves().size() : 0, this::conclude);
    }

    /** Whether the store has a whole opening of the auction, with the batches under it. */
    public static boolean isStored(Store store, Digest auction) {
        return Tables.FINISHED.get(store, auction).isPresent();
    }

    /** Answers from the store, for an auction that has left memory. */
    public static void serve(Self self, Peer from, OpeningMessage message) {
        if (from.shard() != self.shard()) {
            return;
        }
        switch (message) {
            case Want(Digest auction, ChunkId chunk) -> CombinationStore.serve(self, from.validator(), auction, chunk);
            case Ask ask -> CombinationStore.serve(self, from.validator(), ask.auction(), ask.chunk());
            case WantRelease(Digest auction) ->
                Tables.BLINDS
                        .get(self.store(), auction)
                        .ifPresent(open -> self.send(from, new Release(auction, open.releases())));
            default -> {}
        }
    }

    /** Does whatever the ledger and the lanes now allow. */
    public void advance() {
        if (stopped) {
            return;
        }
        parts.turns().refresh();
        boolean yields = parts.turns().closing();
        // A share of a bid whose link is about to be seen would be wasted, and would delay the seeing.
        boolean awaitsLinks = parts.turns().closed() && parts.finder().isFarBehind();
        int mostJobs = yields || awaitsLinks ? spareWorkers() : Integer.MAX_VALUE;
        parts.jobs().limit(mostJobs);
        advancedNs = parts.nowNs();
        parts.finder().advance();
        boolean moreBlinds = parts.blinds().refresh();
        List<ChunkState> found = parts.chunks().discover();
        parts.chunks().releaseDue();
        long longAgoNs = Math.min(self.host().wallNs(), auction.listing().closeNs()) - Timer.COMBINED_AFTER.ns();
        found.forEach(state -> combinations.load(state, longAgoNs));
        found.forEach(this::review);
        unblinder.start(found);
        Conditions now = new Conditions(
                parts.blinds().suffice(),
                parts.peers().quorate(),
                parts.blinds().form(),
                self.active(),
                parts.turns().hurried(),
                awaitsLinks,
                parts.gate().mayRelease());
        if (!now.equals(conditions)) {
            conditions = now;
            parts.turns().restart();
            reviewInbox();
        } else if (moreBlinds) {
            // This restarts no wait, or each liar could do so with a late blind.
            reviewInbox();
        }
        combinations.fetchOverdue();
        if (mostJobs > 0 || !awaitsLinks) {
            opener.advance();
        }
        if (yields && mostJobs > 0) {
            headStart.whileClosing();
        } else if (parts.turns().closed() && !parts.peers().quorate() && !awaitsLinks) {
            headStart.withoutAQuorum();
        } else if (parts.turns().closed() && !parts.turns().hurried() && !awaitsLinks) {
            headStart.afterTheClose();
        }
        releaser.advance();
        unblinder.advance();
        conclude();
    }

    public void onMessage(Peer from, OpeningMessage message) {
        int sender = from.validator();
        if (stopped || from.shard() != self.shard()) {
            return;
        }
        switch (message) {
            case Want want -> serve(self, from, want);
            case WantRelease _ -> releaser.onWant(sender);
            case Held held -> unlocker.onHeld(sender, held);
            case OfChunk _, Release _, Witnessed _ when parts.peers().isLiar(sender) -> {}
            case Release release -> releaser.onRelease(sender, release);
            case Witnessed witnessed -> witnesses.onWitnessed(sender, witnessed);
            case Shared shared -> opener.attempt(shared.chunk()).ifPresent(attempt -> attempt.onShared(sender, shared));
            case Confirm confirm ->
                opener.attempt(confirm.chunk()).ifPresent(attempt -> attempt.onConfirm(sender, confirm));
            case Enough enough -> sharer.onEnough(sender, enough.chunk());
            case OfChunk waiting -> {
                parts.inbox().put(sender, waiting);
                parts.chunks().get(waiting.chunk()).ifPresent(state -> review(state, sender));
            }
        }
    }

    /** How many chunks idle workers may make ready for the blinds, which takes memory. */
    public void prepareAtMost(int chunks) {
        unblinder.prepareAtMost(chunks);
    }

    /** Whether it has done what it is for. */
    public boolean isFinished() {
        return finished;
    }

    /** Every amount in this shard's cut, once all are opened and verified. */
    public Optional<Opened> opened() {
        return Optional.ofNullable(opened);
    }

    /**
     * How far behind a process's jobs are. Peers give it less work and more time for that. Work ahead of a close yields to
     * an auction that has closed, so it then does not count: its queue would excuse a delay that it does not cause.
     */
    public static long backlogNs(List<Opening> all) {
        List<Opening> pressing = all.stream()
                .filter(opening -> !opening.finished && opening.priority() != Priority.BACKGROUND)
                .toList();
        return (pressing.isEmpty() ? all : pressing)
                .stream()
                        .mapToLong(opening -> opening.parts.jobs().backlogNs())
                        .max()
                        .orElse(0);
    }

    /** How many of each validator's entries have their shares, or need none. */
    public Map<Integer, Integer> sharedByOwner() {
        return sharedCounts.update(parts.chunks().sharedByOwner());
    }

    public void stop() {
        stopped = true;
        parts.jobs().stop();
        parts.finder().stop();
        combinations.stop();
    }

    /** A job keeps the priority that it starts with, so this rises at the close and does not wait for the cut. */
    private Priority priority() {
        return parts.turns().closed() && auction.stage() != Stage.SETTLED ? Priority.NORMAL : Priority.BACKGROUND;
    }

    /** With few validators left, any one's delay is every receipt's. */
    private int spareWorkers() {
        int spare = self.host().spareWorkers();
        return self.strain().hasSlowReceipts() ? 0 : self.strain().isHigh() ? Math.min(1, spare) : spare;
    }

    private void onHeads(boolean stricter) {
        if (stopped) {
            return;
        }
        if (stricter) {
            parts.chunks().dropMisfits();
            parts.inbox()
                    .bringBack(ask -> parts.heads().allow(ask.chunk(), ask.skipped())
                            && !parts.chunks().get(ask.chunk()).orElseThrow().isCombined());
            unblinder.start(List.copyOf(parts.chunks().locked()));
        }
        advance();
        reviewInbox();
    }

    private void onBlindsOpen(OpenBlinds open) {
        parts.blinds().open(open);
        auction.blinds().stream()
                .map(Blind::validator)
                .filter(validator -> !open.has(validator))
                .forEach(parts.peers()::caught);
        List<ChunkState> locked = List.copyOf(parts.chunks().locked());
        locked.stream()
                .filter(state -> state.stage() instanceof Locked(var combination, var _) && !open.opens(combination))
                .forEach(state -> parts.chunks().move(state, new Uncombined()));
        unblinder.start(locked);
        advance();
    }

    /** After a chunk has moved on a stage, or failed to. */
    private void progress(ChunkState state) {
        review(state);
        unblinder.start(List.of(state));
        combinations.fetchOverdue();
        if (opener.attempt(state.id).isPresent()) {
            opener.advance();
        }
        conclude();
    }

    private void reviewInbox() {
        for (int sender = 1; sender <= self.cluster().size(); sender++) {
            for (ChunkId id : parts.inbox().chunks(sender)) {
                Optional<ChunkState> state = parts.chunks().get(id);
                if (state.isPresent()) {
                    review(state.get(), sender);
                }
            }
        }
    }

    private void review(ChunkState state) {
        for (int sender = 1; sender <= self.cluster().size(); sender++) {
            review(state, sender);
        }
    }

    private void review(ChunkState state, int sender) {
        combinations.review(state, sender);
        if (state.stage() instanceof Uncombined given) {
            sharer.review(state, given, sender);
        } else {
            unblinder.review(state, sender);
        }
    }

    /** Votes or hands over the amounts if that was the last chunk, and keeps the timer going while it is needed. */
    private void conclude() {
        byTheClose = parts.turns().closed() ? byTheClose : work();
        reach(Step.HEADS, parts.finder().isFinal());
        reach(Step.COMBINED, parts.chunks().allHeld());
        reach(Step.BLINDS, parts.blinds().open().isPresent());
        reach(Step.KEYS, parts.chunks().allOpen());
        unlocker.advance();
        if (purpose == Purpose.AMOUNTS) {
            follower.advance().ifPresent(all -> {
                opened = all;
                finish();
            });
        } else if (!finished
                && parts.blinds().open().isPresent()
                && parts.chunks().allHeld()) {
            finish();
        }
        if (!dozing && parts.chunks().holdsAnyBack()) {
            dozing = true;
            self.host().after(Timer.LINK_WAIT.duration(), () -> {
                dozing = false;
                advance();
            });
        }
        if (!ticking && isWaiting()) {
            ticking = true;
            self.repeat(Timer.OPENING_ROUND.duration(), this::tick);
        }
    }

    private void reach(Step step, boolean isReached) {
        if (isReached && !parts.turns().settled() && reached.add(step)) {
            self.closeTimes()
                    .reach(
                            auction.listing(),
                            step,
                            step == Step.COMBINED
                                    ? Optional.of(parts.chunks().load(byTheClose, work()))
                                    : Optional.empty());
        }
    }

    Work work() {
        return new Work(parts.chunks().combinedHeads(), parts.gate().sharesMade());
    }

    private void finish() {
        finished = true;
        if (purpose != Purpose.SOME_EVIDENCE) {
            Tables.keep(
                    self.store(),
                    Tables.FINISHED,
                    new Tables.Finished(auction.listing().closeNs()),
                    auction.id());
        }
        self.host().after(Duration.ZERO, onChange);
    }

    private boolean isWaiting() {
        boolean combining =
                parts.blinds().suffice() && !parts.chunks().uncombined().isEmpty();
        return !stopped && (!finished ? combining || parts.turns().hurried() : !witnesses.isIdle());
    }

    private boolean tick() {
        if (isWaiting()) {
            if (parts.nowNs() - advancedNs >= Timer.OPENING_ROUND.ns() / 2) {
                advance();
            }
            unblinder.takeOver();
            witnesses.tick();
            opener.tick();
            releaser.tick();
        }
        ticking = isWaiting();
        return ticking;
    }
}
