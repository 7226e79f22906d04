package gavel.core.opening;

import gavel.core.Host.Priority;
import gavel.core.Peer;
import gavel.core.Self;
import gavel.core.lane.FirmLanes;
import gavel.core.message.OpeningMessage;
import gavel.core.message.OpeningMessage.Ask;
import gavel.core.message.OpeningMessage.Confirm;
import gavel.core.message.OpeningMessage.OfChunk;
import gavel.core.message.OpeningMessage.Shared;
import gavel.core.message.OpeningMessage.Want;
import gavel.crypto.tdh2.KeyShare;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Command;
import gavel.protocol.opening.Opened;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens one auction's cut in one process. {@link Chunks} checks the ciphertexts; {@link Opener} combines this
 * validator's part of the chunks, {@link Sharer} helps the other openers, and {@link Keeper} verifies what they all
 * produce. {@link Gate} holds every rule about when a share may be made.
 */
public final class Opening {
    private static final Duration TICK = Duration.ofMillis(50);

    /** The facts that decide what can be done. When one changes, everything that waits is looked at again. */
    private record Conditions(boolean sharing, boolean hurried, boolean permitted) {}

    private final Self self;
    private final Auction auction;
    private final Runnable onChange;
    private final Parts parts;
    private final Sharer sharer;
    private final Keeper keeper;
    private final Opener opener;
    private Conditions conditions = new Conditions(false, false, false);
    private @Nullable Opened opened;
    private boolean ticking;
    private boolean stopped;

    /** It does nothing until {@link #advance} is called. {@code onChange} runs when {@link #opened} has its value. */
    public Opening(
            Self self, KeyShare key, Auction auction, FirmLanes lanes, Consumer<Command> submit, Runnable onChange) {
        this.self = self;
        this.auction = auction;
        this.onChange = onChange;
        if (self.shard() == 0) {
            Tables.putReserves(self.store(), auction.id(), auction.reserves());
        }
        Turns turns = new Turns(self, auction);
        Jobs jobs = new Jobs(self.host(), () -> turns.hurried() ? Priority.NORMAL : Priority.BACKGROUND);
        Chunks chunks = new Chunks(self, auction, lanes, jobs, turns);
        parts = new Parts(
                self,
                auction.id(),
                new Gate(self, key, auction),
                turns,
                jobs,
                new Inbox(self.cluster().size()),
                chunks);
        sharer = new Sharer(parts, this::review);
        keeper = new Keeper(parts, this::progress);
        opener = new Opener(parts, this::review);
    }

    /** Answers from the store, for an auction that has left memory. */
    public static void serve(Self self, Peer from, OpeningMessage message) {
        if (from.shard() == self.shard() && (message instanceof Want || message instanceof Ask)) {
            Keeper.serve(self, from.validator(), message.auction(), ((OfChunk) message).chunk());
        }
    }

    /** Does whatever the ledger and the lanes now allow. */
    public void advance() {
        if (stopped) {
            return;
        }
        parts.chunks().discover(state -> {
            keeper.load(state);
            progress(state);
        });
        Conditions now = new Conditions(
                parts.gate().isSharing(),
                parts.turns().hurried(),
                parts.gate().permit().isPresent());
        if (!now.equals(conditions)) {
            conditions = now;
            parts.turns().restart();
            List.copyOf(parts.chunks().unheld()).forEach(this::review);
            opener.advance();
        }
        conclude();
    }

    public void onMessage(Peer from, OpeningMessage message) {
        int sender = from.validator();
        if (stopped || from.shard() != self.shard()) {
            return;
        }
        switch (message) {
            case Want want -> serve(self, from, want);
            case OfChunk _ when parts.turns().isLiar(sender) -> {}
            case Shared shared -> opener.attempt(shared.chunk()).ifPresent(attempt -> attempt.onShared(sender, shared));
            case Confirm confirm ->
                opener.attempt(confirm.chunk()).ifPresent(attempt -> attempt.onConfirm(sender, confirm));
            case OfChunk waiting -> {
                parts.inbox().put(sender, waiting);
                parts.chunks().get(waiting.chunk()).ifPresent(state -> review(state, sender));
            }
        }
    }

    /** Every amount in this shard's cut, once all are opened and verified. */
    public Optional<Opened> opened() {
        return Optional.ofNullable(opened);
    }

    public void stop() {
        stopped = true;
        parts.jobs().stop();
    }

    private void progress(ChunkState state) {
        review(state);
        opener.advance();
        conclude();
    }

    private void review(ChunkState state) {
        for (int sender = 1; sender <= self.cluster().size(); sender++) {
            review(state, sender);
        }
    }

    private void review(ChunkState state, int sender) {
        keeper.review(state, sender);
        if (!state.held) {
            sharer.review(state, sender);
        }
    }

    /** Hands over the amounts if that was the last of them, and otherwise keeps the timer going while it is needed. */
    private void conclude() {
        if (opened == null && auction.closeEntry().isPresent()) {
            parts.chunks().opened().ifPresent(all -> {
                opened = all;
                Tables.FINISHED.put(
                        self.store(), new Tables.Finished(auction.listing().closeNs()), auction.id());
                self.host().after(Duration.ZERO, onChange);
            });
        }
        if (!ticking && isWaiting()) {
            ticking = true;
            self.repeat(TICK, this::tick);
        }
    }

    private boolean isWaiting() {
        return !stopped && parts.gate().isSharing() && !parts.chunks().unheld().isEmpty();
    }

    private boolean tick() {
        if (isWaiting()) {
            advance();
            opener.advance();
            opener.tick();
            keeper.fetchOverdue();
        }
        ticking = isWaiting();
        return ticking;
    }
}
