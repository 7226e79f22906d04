package gavel.core.refill;

import gavel.core.host.Archived;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Store;
import gavel.core.host.Table;
import gavel.core.host.Timer;
import gavel.core.legacy.HoleSearch;
import gavel.core.log.ControlLog;
import gavel.core.log.LogArchive;
import gavel.core.message.LaneMessage;
import gavel.core.message.OpeningMessage;
import gavel.core.message.RefillMessage;
import gavel.core.opening.Opening;
import gavel.core.tally.ResultCopier;
import gavel.core.tally.Results;
import gavel.crypto.tdh2.KeyShare;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that this process holds all that an export needs of every settled auction, unless that is archived. The
 * log fills its own gaps, the {@link ResultCopier} brings results and rows, and a {@link Reopening} the rest. One
 * auction is reopened at a time, in the memory that the unsettled ones leave.
 */
public final class Refill {

    /** How many of the ended auctions, from the first on, need no look at a start. */
    public static final Table<Integer> CHECKED = new Table<>("refill-checked", Integer.class);

    /** By the height of its end, each auction that was left to the archives, until the peers have been asked for its winners. */
    private static final Table<Digest> WINNERS_OWED = new Table<>("winners-owed", Digest.class);

    /** The work on one auction. */
    private static final class Turn {
        final Ended ended;
        final BitSet archivedBy = new BitSet();

        /** The peers that last said that they cannot give all of it, be it archived or not. */
        final BitSet lackedBy = new BitSet();

        boolean recalled;

        @Nullable
        Reopening reopening;

        Turn(Ended ended) {
            this.ended = ended;
        }
    }

    private final Self self;
    private final KeyShare share;
    private final ControlLog log;
    private final ResultCopier copier;
    private final Predicate<Digest> running;
    private final RefillRoom room;
    private final HoleSearch holes;

    // Between them, these hold each settled auction once at most.
    private final List<Ended> lingering = new ArrayList<>();
    private final Deque<Ended> lacking = new ArrayDeque<>();
    private final List<Digest> unsought = new ArrayList<>();
    private long defersUntilNs;
    private boolean deferring;
    private boolean seeking;
    private @Nullable Turn turn;

    private int seen;
    private int checked;

    /**
     * @param running whether an auction is still in memory, where it may yet finish by itself
     * @param entriesLeft what those auctions leave of the heap
     */
    public Refill(
            Self self,
            KeyShare share,
            ControlLog log,
            ResultCopier copier,
            Predicate<Digest> running,
            IntSupplier entriesLeft) {
        this.self = self;
        this.share = share;
        this.log = log;
        this.copier = copier;
        this.running = running;
        this.room = new RefillRoom(self.host(), entriesLeft);
        this.holes = new HoleSearch(self, log, this::examineAgain);
        this.checked = CHECKED.get(self.store()).orElse(0);
        this.seen = checked;
        this.defersUntilNs = self.host().monotonicNs();
        WINNERS_OWED.scan(self.store(), unsought::add);
        unsought.removeIf(auction -> !isArchived(auction));
    }

    /** Whether the store has all of a settled auction: batches, opening, result and rows. */
    public static boolean isWhole(Store store, Digest auction) {
        return Opening.isStored(store, auction) && Results.isStored(store, auction);
    }

    /** Whether nothing may be missing of the auctions that have left memory. */
    public boolean isIdle() {
        return !deferring && turn == null && lacking.isEmpty() && copier.isIdle() && holes.isIdle();
    }

    /** For a spare, which a close may be waiting for: the past can wait for that close, if not for every later one. */
    public void giveWayToACloseAtFirst() {
        defersUntilNs = self.host().monotonicNs() + 2 * Timer.SPARE_PUTS_THE_PAST_OFF.ns();
    }

    /** An auction whose lanes had this weight has left memory. */
    public void onRetired(int weight) {
        room.letGo(weight);
    }

    /** Looks at the auctions that have settled or left memory since the last call. */
    public void follow() {
        for (; seen < log.ledger().endedCount(); seen++) {
            Ended ended = log.ledger().ended(seen);
            if (ended.stage() == Stage.SETTLED && log.involves(ended.id())) {
                lingering.add(ended);
            }
        }
        deferring = !lingering.isEmpty() && self.host().monotonicNs() - defersUntilNs < 0 && isACloseNear();
        if (!deferring) {
            lingering.stream().filter(this::isGone).forEach(this::examine);
            lingering.removeIf(this::isGone);
        }
        seekWinners();
    }

    /** Called a few times a second. */
    public void tick() {
        follow();
        copier.tick();
        if (turn != null) {
            step(turn);
        } else if (self.active()) {
            begin();
            holes.tick();
        }
        if (seeking && copier.isIdle()) {
            seeking = false;
            WINNERS_OWED.delete(self.store());
        }
        if (checked < seen && lingering.isEmpty() && isIdle()) {
            checked = seen;
            CHECKED.put(self.store(), checked);
        }
    }

    public void onMessage(int sender, RefillMessage message) {
        switch (message) {
            case RefillMessage.Lacks(Digest auction) -> {
                if (sender != self.validator()) {
                    self.send(
                            sender,
                            isArchived(auction)
                                    ? new RefillMessage.Archived(auction)
                                    : new RefillMessage.Kept(auction, isWhole(self.store(), auction)));
                }
            }
            case RefillMessage.Kept(Digest auction, boolean whole) ->
                turn(auction).ifPresent(current -> {
                    current.archivedBy.clear(sender);
                    current.lackedBy.set(sender, !whole);
                    if (whole && !Opening.isStored(self.store(), auction)) {
                        recall(current);
                    }
                });
            case RefillMessage.Archived(Digest auction) ->
                turn(auction).ifPresent(current -> {
                    current.archivedBy.set(sender);
                    current.lackedBy.set(sender);
                    if (current.archivedBy.cardinality() >= self.cluster().quorum() - 1 && lacksBids(current)) {
                        leaveToArchives(current);
                    }
                });
        }
    }

    /** For an auction that has no run in memory. */
    public void onMessage(Peer from, OpeningMessage message) {
        reopening(message.auction())
                .ifPresentOrElse(open -> open.onMessage(from, message), () -> Opening.serve(self, from, message));
    }

    /** For an auction that has no run in memory. */
    public void onBatches(int sender, LaneMessage.Batches batches) {
        reopening(batches.auction()).ifPresent(open -> open.onBatches(sender, batches));
    }

    /** Until recovery has ended, the log may have a close that this process has yet to see. */
    private boolean isACloseNear() {
        long soonNs = self.host().wallNs() + Timer.SPARE_PUTS_THE_PAST_OFF.ns();
        return !self.active()
                || log.ledger().unsettled().stream()
                        .anyMatch(auction -> auction.listing().closeNs() < soonNs);
    }

    private boolean isGone(Ended ended) {
        return !running.test(ended.id());
    }

    private void examineAgain(Ended ended) {
        checked = 0;
        CHECKED.put(self.store(), checked);
        lingering.add(ended);
        follow();
    }

    private void examine(Ended ended) {
        boolean archived = isArchived(ended.id());
        copier.want(ended.id());
        if (archived) {
            copier.forgoRows(ended.id());
        } else if (!Opening.isStored(self.store(), ended.id())) {
            lacking.add(ended);
        }
    }

    /** It goes on when a peer says that it has the auction, or a tick later, by when they have said whether they archived it. */
    private void begin() {
        Optional.ofNullable(lacking.poll())
                .or(() -> copier.starved().flatMap(log.ledger()::ended))
                .ifPresent(next -> {
                    turn = new Turn(next);
                    self.broadcast(new RefillMessage.Lacks(next.id()));
                });
    }

    private void step(Turn current) {
        Reopening reopening = current.reopening;
        if (Opening.isStored(self.store(), current.ended.id())) {
            awaitRows(current);
        } else if (reopening != null && reopening.starvedNs() > patienceNs(current)) {
            giveWay(current);
        } else {
            self.broadcast(new RefillMessage.Lacks(current.ended.id()));
            if (reopening != null) {
                reopening.tick();
            } else {
                recall(current);
            }
        }
    }

    /** The opening is here. If nobody gives the rows, they may have been archived since it was stored. */
    private void awaitRows(Turn current) {
        if (!lacksRows(current)) {
            end(current);
        } else if (isOnlyInArchives(current)) {
            leaveToArchives(current);
        } else {
            self.broadcast(new RefillMessage.Lacks(current.ended.id()));
        }
    }

    private void recall(Turn current) {
        if (current.recalled || !log.holdsHistory(current.ended)) {
            return;
        }
        current.recalled = true;
        LogArchive archive = log.archive();
        Cluster cluster = self.cluster();
        self.host()
                .work(
                        Host.Priority.BACKGROUND,
                        () -> archive.recall(cluster, current.ended)
                                .ledger()
                                .lastSettled()
                                .orElseThrow(),
                        auction -> {
                            if (current.equals(turn)) {
                                current.reopening = new Reopening(
                                        self,
                                        share,
                                        auction,
                                        room,
                                        () -> turn(auction.id()).ifPresent(this::awaitRows));
                            }
                        });
    }

    /** Whether batches or rows are missing. A process that archives keeps the result, so that can still come. */
    private boolean lacksBids(Turn current) {
        return !Opening.isStored(self.store(), current.ended.id()) || lacksRows(current);
    }

    private boolean lacksRows(Turn current) {
        return copier.starved().equals(Optional.of(current.ended.id()));
    }

    /**
     * Any 2q - n peers include an honest one, whose archive then has the auction. Silence says nothing: a peer that is
     * down or cut off may have kept it. So as many as are sure to answer must have said that they have not.
     */
    private boolean isOnlyInArchives(Turn current) {
        return current.archivedBy.cardinality() >= self.cluster().overlap()
                && current.lackedBy.cardinality() >= self.cluster().quorum() - 1;
    }

    private long patienceNs(Turn current) {
        boolean hopeless = current.lackedBy.cardinality() >= self.cluster().quorum() - 1
                && self.liveness().living().stream()
                        .allMatch(peer -> peer == self.validator() || current.lackedBy.get(peer));
        return hopeless ? Timer.REFILL_WAIT.ns() : Timer.HOPEFUL_REFILL_WAIT.ns();
    }

    /** Nobody gives its batches. */
    private void giveWay(Turn current) {
        if (isOnlyInArchives(current)) {
            leaveToArchives(current);
        } else {
            lacking.add(current.ended);
            end(current);
        }
    }

    private void leaveToArchives(Turn current) {
        Digest auction = current.ended.id();
        WINNERS_OWED.put(self.store(), auction, current.ended.endedAt());
        Archived.TABLE.put(self.store(), true, auction);
        copier.forgoRows(auction);
        unsought.add(auction);
        seekWinners();
        end(current);
    }

    private void seekWinners() {
        if (!unsought.isEmpty()) {
            unsought.forEach(copier::seekWinners);
            unsought.clear();
            seeking = true;
        }
    }

    private void end(Turn current) {
        if (current.reopening != null) {
            current.reopening.stop();
        }
        turn = null;
        begin();
    }

    private boolean isArchived(Digest auction) {
        return Archived.has(self.store(), auction);
    }

    private Optional<Turn> turn(Digest auction) {
        return Optional.ofNullable(turn).filter(current -> current.ended.id().equals(auction));
    }

    private Optional<Reopening> reopening(Digest auction) {
        return turn(auction).map(current -> current.reopening);
    }
}
