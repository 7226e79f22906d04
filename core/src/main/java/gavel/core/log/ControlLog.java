package gavel.core.log;

import gavel.core.host.DeferredStep;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.LogMemory;
import gavel.core.message.LogMessage;
import gavel.core.message.LogMessage.Abstention;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.log.Block;
import gavel.protocol.log.Body;
import gavel.protocol.log.Chain;
import gavel.protocol.log.Commit;
import gavel.protocol.log.LogState;
import gavel.protocol.log.OrderReply;
import gavel.protocol.log.ViewProof;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** One process's part in the control log. The first shard agrees on blocks, and every process applies them. */
public final class ControlLog {
    private final Self self;
    private final DeferredStep advancing;
    private final Runnable onChange;
    private final LogArchive archive;
    private final Checkpoints checkpoints;
    private final StoredLedger replica;
    private final Proofs proofs;
    private final Links links;
    private final CatchUp catchUp;
    private final SnapshotJoin join;
    private final Backfill backfill;
    private final UrgentOrders urgent;
    private final Pool pool;
    private final Turns turns;
    private final Adoption adoption;
    private final Postponements postponements;
    private final OrderDesk orders;
    private final ReadBarrier reads;
    private final Optional<Agreement> agreement;
    private long adoptedHeight;
    private long adoptedView;
    private int placement = -1;

    /**
     * Loads the ledger from the store, and from then on follows the log and serves its peers.
     *
     * @param entriesTaken what this process holds of the unsettled auctions, which decides whether a listing has room
     * @param onChange runs after each block, and after a jump to a snapshot
     */
    public ControlLog(Self self, IntSupplier entriesTaken, Runnable onChange) {
        this(self, new Chain(self.cluster()), entriesTaken, onChange);
    }

    /** The same, going on from the chain of a {@link FollowedLog} on this store. */
    public ControlLog(Self self, Chain chain, IntSupplier entriesTaken, Runnable onChange) {
        this.self = self;
        this.advancing = new DeferredStep(self.host(), this::advance);
        this.onChange = onChange;
        this.archive = new LogArchive(self.store());
        this.checkpoints = new Checkpoints(self, archive);
        this.replica = new StoredLedger(chain, archive, checkpoints::make);
        this.proofs = new Proofs(self);
        this.links = new Links(self, replica, proofs);
        this.catchUp = new CatchUp(self, replica, archive, links, this::apply);
        this.join = new SnapshotJoin(self, replica, this::joined);
        this.urgent = new UrgentOrders(self, replica.ledger());
        this.pool = new Pool(self, replica.ledger(), urgent, this::leader, _ -> advanceSoon());
        this.turns = new Turns(self.cluster(), replica.ledger(), pool, urgent);
        this.adoption = new Adoption(self, replica.ledger(), pool::submit);
        this.postponements = new Postponements(self, replica.ledger(), entriesTaken);
        this.backfill = new Backfill(self, replica.ledger(), archive, checkpoints, postponements::onFilledIn);
        this.orders = new OrderDesk(self, replica.ledger(), archive, pool, adoption, postponements, entriesTaken);
        this.reads = new ReadBarrier(self, replica.ledger(), proofs);
        this.agreement = self.shard() == 0
                ? Optional.of(new Agreement(self, replica.chain(), proofs, links, pool, urgent, turns, this::apply))
                : Optional.empty();
        followPlacement();
        adopt(List.of(), () -> {});
        self.repeat(Timer.LOG_ROUND.duration(), this::tick);
    }

    public Ledger ledger() {
        return replica.ledger();
    }

    /** Whether this process has a part in the auction. Only placements make that false. */
    public boolean involves(Digest auction) {
        return ledger().placements().involves(self.shard(), auction);
    }

    public LogArchive archive() {
        return archive;
    }

    /** The lots of postponed auctions that have yet to be listed again. No bid may take their room. */
    public int keptLots() {
        return postponements.kept(Ended::lots, Set.of());
    }

    /** Whether the archive has the log up to this auction's end. After a jump to a snapshot, that takes a while. */
    public boolean holdsHistory(Ended auction) {
        return backfill.holds(auction);
    }

    /** Whether that is so for every ended auction. */
    public boolean holdsHistory() {
        return backfill.isIdle();
    }

    /** The present view or, outside the first shard, that of the latest block. */
    public long view() {
        return Math.max(
                proofs.view(),
                self.shard() == 0
                        ? 0
                        : proofs.state().commit().map(Commit::view).orElse(0L));
    }

    public int leader() {
        return Views.leader(self.cluster(), view());
    }

    /** Gets a command logged, unless the ledger ceases to want it first. Repeating it is cheap. */
    public void submit(Command command) {
        pool.submit(command);
    }

    /** Gets an order logged. While there is no quorum the reply waits. */
    public void order(Verified<Order> order, Consumer<OrderReply> reply) {
        orders.order(order, reply);
    }

    /**
     * Takes an order that {@linkplain gavel.protocol.ledger.Instruction#isUrgent is urgent}, also with no quorum and
     * during recovery. It replies true once that is on this disk, if this process has voted for no block that could defeat
     * it, and so will not before the order is {@linkplain UrgentOrders overdue}. A key's revocation outlasts any block, so it is held
     * also after a vote for one of that key's orders.
     */
    public void hold(Verified<Order> verified, Consumer<Boolean> reply) {
        Order order = verified.command();
        if (order.isRetired() || !ledger().wants(order)) {
            reply.accept(false);
            return;
        }
        pool.add(verified, true);
        advanceSoon();
        boolean holds = urgent.covers(order)
                && !urgent.isUndone(order)
                && !urgent.isPartlyLate(order)
                && agreement
                        .filter(it -> UrgentOrders.revokesKey(order) || !it.mayHaveVotedAgainst(order))
                        .isPresent();
        self.store().afterSync(() -> reply.accept(holds));
    }

    /**
     * Calls {@code reader} once the ledger has every block committed before this call, or after a second if no quorum
     * is in reach, or after some seconds if this process fails to catch up.
     */
    public void whenCurrent(Consumer<Freshness> reader) {
        reads.await(reader);
    }

    /** The highest block that it has committed or is locked on. A block's commit takes a quorum that has got so far. */
    public long promisedHeight() {
        return proofs.promisedHeight();
    }

    public LogState state() {
        return proofs.state();
    }

    /** What a returning peer must learn. Ask only once that peer's new boot is registered here. */
    public LogMemory memory() {
        return agreement.map(it -> it.locks().memory()).orElseGet(() -> new LogMemory(state(), Optional.empty()));
    }

    /** Takes the highest true claims of the peers that have registered this boot, and then runs {@code then}. */
    public void adopt(List<LogMemory> memories, Runnable then) {
        memories.forEach(memory -> proofs.check(memory.state()));
        adoptedHeight = proofs.height();
        adoptedView = proofs.view();
        advanceSoon();
        agreement.ifPresentOrElse(it -> it.locks().inherit(memories, then), then);
    }

    /** Takes the urgent orders of the running machine that this one takes over from, and then runs {@code then}. */
    public void inheritOrders(Runnable then) {
        agreement.ifPresentOrElse(it -> it.bequest().claim(then), then);
    }

    /** Whether it has applied every block up to the highest commit adopted. */
    public boolean caughtUp() {
        return replica.height() >= adoptedHeight;
    }

    /**
     * Starts to vote, once recovery has ended. An earlier boot's vote can only count beside that of a peer who voted
     * before registering this boot, and who therefore reported that view and the commit before that height.
     */
    public void start() {
        links.start(new Abstention(adoptedView, adoptedHeight + 1));
        advanceSoon();
    }

    public void onMessage(Peer from, LogMessage message) {
        switch (message) {
            case LogMessage.Submit(Command command) -> agreement.ifPresent(_ -> pool.onSubmit(from, command));
            case LogMessage.Offer(Digest subject) -> agreement.ifPresent(_ -> pool.onOffer(from, subject));
            case LogMessage.FetchCommand(Digest subject) -> pool.onFetch(from, subject);
            case LogMessage.Propose proposal -> agree(from, it -> it.onPropose(from.validator(), proposal));
            case LogMessage.Voted voted -> agree(from, it -> it.onVoted(from.validator(), voted));
            case LogMessage.Wished(var wish) -> agree(from, it -> it.onWish(from.validator(), wish));
            case LogMessage.NewView(ViewProof proof) -> agree(from, _ -> proofs.check(proof));
            case LogMessage.FetchedBody(Body body) -> agree(from, it -> it.onBody(from, body));
            case LogMessage.FetchBody(long height, Digest body) -> {
                agree(from, it -> it.onFetchBody(from, body));
                catchUp.onFetch(from, new LogMessage.FetchBlocks(height, false));
            }
            case LogMessage.Status status -> {
                links.onStatus(from, status);
                agree(from, it -> status.lock().ifPresent(lock -> it.locks().onShown(from.validator(), lock)));
                if (status.height() > catchUp.expectedHeight()) {
                    catchUp.advance();
                }
            }
            case LogMessage.AskHeight(long question) -> {
                reads.onAsk(from, question);
                links.onQuestion(from);
            }
            case LogMessage.Height height -> reads.onHeight(from, height);
            case LogMessage.Probe(long sentNs) -> self.send(from, new LogMessage.Echo(sentNs));
            case LogMessage.Echo(long sentNs) -> agree(from, it -> it.onEcho(from.validator(), sentNs));
            case LogMessage.FetchBlocks fetch -> catchUp.onFetch(from, fetch);
            case LogMessage.FetchHistory fetch -> catchUp.onFetchHistory(from, fetch);
            case LogMessage.Blocks blocks -> {
                catchUp.onBlocks(from, blocks);
                backfill.onBlocks(from, blocks.blocks());
            }
            case LogMessage.OfferSnapshot(CertifiedCheckpoint offer) -> {
                join.onOffer(from, offer);
                if (!join.downloading()) {
                    catchUp.askAnother();
                }
            }
            case LogMessage.FetchPage fetch -> catchUp.onFetchPage(from, fetch);
            case LogMessage.SnapshotPage page -> join.onPage(from, page);
            case LogMessage.Vouch vouch -> checkpoints.onVouch(from, vouch);
            case LogMessage.Vouched vouched -> checkpoints.onVouched(vouched);
            case LogMessage.Sighted sighted ->
                agree(from, _ -> urgent.sightings().onMessage(from, sighted, this::advanceSoon));
            case LogMessage.ClaimBequest(int index) ->
                agreement.ifPresent(it -> it.bequest().onClaim(from, index));
            case LogMessage.Bequeathed item ->
                agreement.ifPresent(it -> it.bequest().onBequeathed(from, item));
            case LogMessage.RulesVote vote -> adoption.onVote(from, vote);
        }
    }

    private void agree(Peer from, Consumer<Agreement> step) {
        if (from.shard() == 0) {
            agreement.ifPresent(step.andThen(Agreement::advance));
        }
    }

    private boolean tick() {
        agreement.ifPresent(Agreement::tick);
        links.tick();
        catchUp.tick();
        join.tick();
        // The pool lacks them after a restart, and may have had no room.
        urgent.all().forEach(pool::spread);
        urgent.tick();
        pool.tick();
        adoption.tick();
        reads.tick();
        checkpoints.tick();
        backfill.advance();
        return true;
    }

    private void apply(Block block) {
        proofs.learn(block.commit());
        int bytes = replica.apply(block);
        if (block.height() == proofs.height()) {
            links.passOn(block, bytes);
        }
        turns.onApplied(block.body());
        postponements.onApplied(block);
        orders.onApplied(block.commit());
        moved();
    }

    private void joined() {
        catchUp.findMissingListings();
        moved();
        catchUp.advance();
    }

    private void followPlacement() {
        Cluster placed = ledger().placements().present();
        if (placed.placement().number() != placement) {
            placement = placed.placement().number();
            self.host().place(placed.roster());
            links.place(placed);
        }
    }

    private void moved() {
        followPlacement();
        agreement.ifPresent(Agreement::onBlock);
        pool.onBlock();
        urgent.dropSpent();
        postponements.onBlock();
        orders.onBlock();
        advanceSoon();
        onChange.run();
        reads.release();
    }

    private void advance() {
        agreement.ifPresent(Agreement::advance);
    }

    /** Callers are often inside {@code onChange}, which must not run again beneath itself. */
    private void advanceSoon() {
        if (agreement.isPresent()) {
            advancing.request();
        }
    }
}
