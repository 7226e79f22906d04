package gavel.core.log;

import gavel.core.host.Backoff;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Repeat;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.LogMessage;
import gavel.core.message.LogMessage.Propose;
import gavel.core.message.LogMessage.Voted;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Order;
import gavel.protocol.log.Block;
import gavel.protocol.log.BlockHeader;
import gavel.protocol.log.Body;
import gavel.protocol.log.Chain;
import gavel.protocol.log.Commit;
import gavel.protocol.log.Lock;
import gavel.protocol.log.Phase;
import gavel.protocol.log.ViewProof;
import gavel.wire.Digest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses one block at a time, in three message delays: a proposal, and two rounds of votes from all to all.
 *
 * <ol>
 *   <li>A process votes PREPARE once in a round, for its leader's block, unless it is locked on another, or
 *       is not locked and holds an {@link UrgentOrders urgent order} that must come first, or finds the block's order overdue.
 *   <li>A quorum of those is a lock. A process that holds one from its present view, and its body, votes COMMIT.
 *   <li>A quorum of those commits the block.
 * </ol>
 *
 * <p>Two quorums share an honest process. So a view has one lock at a height, and after a commit every later lock is
 * for the same block. Votes are not stored: a restart abstains from the rounds that it may have voted in, which it
 * finds from the view and the commit that were synced, here and by its peers, before any such vote left.
 */
final class Agreement {
    /** What this process has done for one height in one view. */
    private static final class Round {
        final long view;
        final long height;
        final Map<Phase, BlockHeader> votes = new TreeMap<>();

        /** The leader's first proposal. Any other is a lie. */
        @Nullable
        BlockHeader proposed;

        boolean judged;
        boolean leading;

        Round(long view, long height) {
            this.view = view;
            this.height = height;
        }
    }

    private final Self self;
    private final Chain chain;
    private final Proofs proofs;
    private final Links links;
    private final Pool pool;
    private final UrgentOrders urgent;
    private final Turns turns;
    private final Views views;
    private final Consumer<Block> apply;
    private final Candidates candidates;
    private final Locks locks;
    private final Bequest bequest;
    private final Patience patience;
    private final Ballots ballots;
    private final Backoff resend;

    /** It does not back off, since the next peer may have what a liar has kept back. */
    private final Timing.Period bodyFetch;

    /** Each leader's latest proposal, until its round comes. */
    private final Map<Integer, Propose> proposals = new TreeMap<>();

    private Round round;

    Agreement(
            Self self,
            Chain chain,
            Proofs proofs,
            Links links,
            Pool pool,
            UrgentOrders urgent,
            Turns turns,
            Consumer<Block> apply) {
        this.self = self;
        this.chain = chain;
        this.proofs = proofs;
        this.links = links;
        this.pool = pool;
        this.urgent = urgent;
        this.turns = turns;
        this.patience = new Patience(self, chain.ledger(), pool, proofs.view());
        this.views = new Views(self, proofs, links, pool, patience);
        this.apply = apply;
        this.round = new Round(proofs.view(), chain.height() + 1);
        this.candidates = new Candidates(self);
        this.locks = new Locks(self, proofs, candidates);
        this.bequest = new Bequest(self, chain.ledger(), urgent, candidates);
        this.ballots = new Ballots(self.cluster());
        this.resend = new Backoff(self, Repeat.LOG_VOTES);
        this.bodyFetch = new Timing.Period(self.host(), Timer.LOG_RESEND.ns());
    }

    void onPropose(int sender, Propose proposal) {
        if (sender != Views.leader(self.cluster(), proposal.view())
                || proposal.header().height() < round.height) {
            return;
        }
        proposal.lock().ifPresent(lock -> locks.onShown(sender, lock));
        // Any validator leads some later view, so liars could each leave a body here. One that is needed is fetched.
        boolean isNear = proposal.view() >= round.view && proposal.view() - round.view <= 1;
        Propose kept = new Propose(
                proposal.view(),
                proposal.header(),
                Optional.empty(),
                proposal.body().filter(_ -> isNear));
        proposals.merge(sender, kept, (held, fresh) -> supersedes(fresh, held) ? fresh : held);
    }

    void onVoted(int sender, Voted voted) {
        BlockHeader header = voted.header();
        if (header.height() > proofs.height()) {
            ballots.add(sender, voted.phase().statement(voted.view(), header), voted.vote())
                    .ifPresent(certificate -> {
                        switch (voted.phase()) {
                            case PREPARE -> locks.onMade(new Lock(voted.view(), header, certificate));
                            case COMMIT -> proofs.learn(new Commit(voted.view(), header, certificate));
                        }
                    });
        }
    }

    Locks locks() {
        return locks;
    }

    Bequest bequest() {
        return bequest;
    }

    /** Whether this process, in any boot, may have voted for a next block that would defeat this urgent order. */
    boolean mayHaveVotedAgainst(Order order) {
        return candidates.anyMatch(body -> urgent.defeats(body, order));
    }

    void onEcho(int sender, long sentNs) {
        patience.onEcho(sender, sentNs);
    }

    void onWish(int sender, ViewProof.Wish wish) {
        views.onWish(sender, wish);
    }

    void onFetchBody(Peer from, Digest digest) {
        candidates.get(digest).ifPresent(body -> self.send(from, new LogMessage.FetchedBody(body)));
    }

    void onBody(Peer from, Body body) {
        Set<Digest> wanted = missingBodies().map(BlockHeader::commands).collect(Collectors.toUnmodifiableSet());
        if (!wanted.isEmpty()) {
            candidates.check(from, wanted, body, this::advance);
        }
    }

    /** Call it whenever the chain has moved, by whatever means. */
    void onBlock() {
        views.onBlock();
        // A lock outlasts a block if it was inherited from further on, or the chain jumped to a snapshot.
        if (proofs.lock().isEmpty()) {
            candidates.clear();
        }
        proposals.values().removeIf(proposal -> proposal.header().height() <= chain.height());
        enter(new Round(round.view, chain.height() + 1));
    }

    void advance() {
        Optional<Commit> commit = proofs.state().commit().filter(known -> known.height() == round.height);
        commit.flatMap(known -> candidates.get(known.header().commands()))
                .ifPresent(body -> apply.accept(new Block(commit.orElseThrow(), body)));
        if (round.view != proofs.view()) {
            enter(new Round(proofs.view(), round.height));
            views.onEntered(this::advance);
            links.announce();
            pool.onNewView();
        }
        readProposal();
        locks.bind(round.height);
        if (mayVote()) {
            lead();
            prepare();
            proofs.lock()
                    .filter(lock -> lock.view() == round.view)
                    .ifPresent(lock -> vote(Phase.COMMIT, lock.header()));
        }
    }

    void tick() {
        bequest.tick();
        keepTime();
        if (self.active()) {
            patience.tick(this::keepTime);
        }
        if (bodyFetch.due()) {
            missingBodies().forEach(header -> self.send(self.liveness().anyOther(), LogMessage.FetchBody.of(header)));
        }
        if (mayVote() && (round.leading || !round.votes.isEmpty()) && resend.isDue(Timer.LOG_RESEND.ns())) {
            if (round.leading && round.proposed != null) {
                self.broadcast(new Propose(round.view, round.proposed, proofs.lock(), Optional.empty()));
            }
            round.votes.forEach(this::send);
        }
    }

    private void keepTime() {
        advance();
        views.tick();
    }

    private void enter(Round next) {
        round = next;
        proposals.values().removeIf(proposal -> proposal.view() < next.view);
        bodyFetch.restart();
    }

    /** A process that knows of a later height does not vote at this one: it may have forgotten a lock here. */
    private boolean mayVote() {
        return proofs.height() + 1 == round.height
                && proofs.lock().map(Lock::height).orElse(round.height) == round.height
                && links.mayVote(self.validator(), round.view);
    }

    private void lead() {
        if (round.leading
                || views.leader() != self.validator()
                || !views.locksAreIn(locks.unbound().findAny().isEmpty())) {
            return;
        }
        if (proofs.lock().isPresent()) {
            BlockHeader locked = proofs.lock().get().header();
            candidates.get(locked.commands()).ifPresent(body -> propose(locked, body));
            return;
        }
        Round asked = round;
        List<Verified<?>> commands = turns.next();
        if (!commands.isEmpty()) {
            asked.leading = true;
            self.host().work(Host.Priority.URGENT, () -> new Candidates.Encoded(commands), encoded -> {
                asked.leading = false;
                if (asked.equals(round) && mayVote() && proofs.lock().isEmpty()) {
                    candidates.add(encoded);
                    propose(chain.next(encoded.body(), encoded.digest()).orElseThrow(), encoded.body());
                }
                advance();
            });
        }
    }

    private void propose(BlockHeader header, Body body) {
        round.leading = true;
        round.proposed = header;
        resend.restart();
        self.broadcast(new Propose(round.view, header, proofs.lock(), Optional.of(body)));
    }

    /** A process that may not vote reads it too, so that it has the body when the commit comes. */
    private void readProposal() {
        int leader = views.leader();
        Propose proposal = proposals.get(leader);
        if (proposal == null
                || proposal.view() != round.view
                || proposal.header().height() != round.height) {
            return;
        }
        BlockHeader header = proposal.header();
        if (round.proposed == null) {
            round.proposed = header;
            bodyFetch.restart();
        }
        if (proposal.body().isEmpty()
                || !header.equals(round.proposed)
                || candidates.get(header.commands()).isPresent()
                || candidates.check(
                        new Peer(leader, 0),
                        Set.of(header.commands()),
                        proposal.body().get(),
                        this::advance)) {
            proposals.remove(leader);
        }
    }

    private void prepare() {
        BlockHeader header = round.proposed;
        if (header == null
                || round.judged
                || proofs.lock().filter(lock -> !lock.header().equals(header)).isPresent()) {
            return;
        }
        // A locked block may be committed elsewhere already, so nothing stands in its way.
        candidates
                .get(header.commands())
                .filter(body -> proofs.lock().isPresent()
                        || !(urgent.precede(body)
                                || candidates.isForged(header.commands())
                                || body.commands().stream().anyMatch(pool::mustWait)
                                || body.commands().stream().anyMatch(Command::isRetired)))
                .ifPresent(body -> {
                    round.judged = true;
                    if (chain.next(body, header.commands()).equals(Optional.of(header))) {
                        vote(Phase.PREPARE, header);
                    }
                });
    }

    private void vote(Phase phase, BlockHeader header) {
        if (round.votes.putIfAbsent(phase, header) == null) {
            resend.restart();
            send(phase, header);
        }
    }

    /** A repeat is signed anew, since a vote that does not know of a peer's latest boot may no longer count. */
    private void send(Phase phase, BlockHeader header) {
        Voted voted = new Voted(phase, round.view, header, self.vote(phase.statement(round.view, header)));
        self.store().afterSync(() -> self.broadcast(voted));
    }

    /** The headers that matter at this height and whose bodies are not here. */
    private Stream<BlockHeader> missingBodies() {
        return Stream.of(
                        proofs.state().commit().map(Commit::header).stream(),
                        proofs.lock().map(Lock::header).stream(),
                        locks.unbound(),
                        Stream.ofNullable(round.proposed))
                .flatMap(headers -> headers)
                .filter(header -> header.height() == round.height)
                .distinct()
                .filter(header -> candidates.get(header.commands()).isEmpty());
    }

    private static boolean supersedes(Propose fresh, Propose held) {
        int order = Comparator.comparingLong(Propose::view)
                .thenComparingLong(proposal -> proposal.header().height())
                .compare(fresh, held);
        return order > 0 || (order == 0 && held.body().isEmpty());
    }
}
