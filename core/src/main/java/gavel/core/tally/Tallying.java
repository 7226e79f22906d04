package gavel.core.tally;

import gavel.core.host.Backoff;
import gavel.core.host.CloseTimes;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Repeat;
import gavel.core.host.Self;
import gavel.core.host.ShardTree;
import gavel.core.host.Timer;
import gavel.core.lane.FirmLanes;
import gavel.core.message.TallyMessage;
import gavel.core.message.TallyMessage.Item;
import gavel.core.message.TallyMessage.Kind;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Stage;
import gavel.protocol.opening.Opened;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.tally.Certified;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.CertifiedTally;
import gavel.protocol.tally.Clearing;
import gavel.protocol.tally.OpenedCut;
import gavel.protocol.tally.OpenedPages;
import gavel.protocol.tally.PerLot;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.Revealed;
import gavel.protocol.tally.RowsStored;
import gavel.protocol.tally.Settlement;
import gavel.protocol.tally.Summary;
import gavel.protocol.tally.Tally;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One auction in one process, from the close entry to the settlement.
 *
 * <ol>
 *   <li>If any lots are divisible, the shards clear them together, in one {@link ClearingPass} and then another.
 *   <li>Every process works out its shard's rows and tally. In a confidential auction, a third pass brings the first shard its bulletins.
 *   <li>Each shard but the first merges that with the tallies of those below it in the {@link ShardTree}, and certifies it.
 *   <li>The first shard merges in the reserves too, and certifies the result. Every process publishes it as it comes.
 *   <li>Every process stores its rows, and each shard certifies that.
 *   <li>The first shard submits the settlement.
 * </ol>
 *
 * <p>Nothing here is stored before step 4: a process that restarts before the settlement does it all again.
 */
public final class Tallying {

    private record Own(OpenedCut cut, long[] reserveCents) {}

    private final Self self;
    private final Auction auction;
    private final Results results;
    private final Consumer<Command> submit;
    private final Runnable onChange;
    private final Revealing revealing;
    private final CertifiedValues certified;
    private final AwardsCertifier awards;

    /** On the result in the first shard, and on the tally in any other. */
    private final SharedStatement outcome;

    private final SharedStatement storage;

    private final List<ClearingPass> passes;
    private final Optional<ClearingPass> bulletinPass;
    private final List<SharedStatement> statements;
    private final Backoff repeating;
    private @Nullable Own own;

    /** What the last pass decided, from the time that the rows are being worked out. */
    private PerLot cleared = PerLot.NOTHING;

    private List<OpenedPages> runs = List.of();
    private @Nullable Revealed revealed;
    private final Set<Step> begun = EnumSet.noneOf(Step.class);
    private boolean resultStored;
    private boolean rowsStored;
    private boolean stopped;

    private enum Step {
        RETRYING,
        REVEALING,
        JOINING,
        SIGNING,
        PUBLISHING,
        STORING,
        SETTLING
    }

    /** {@code onChange} runs when {@link #finished} may have turned true. */
    public Tallying(
            Self self,
            Auction auction,
            FirmLanes lanes,
            Supplier<Optional<Opened>> opened,
            Results results,
            Consumer<Command> submit,
            Runnable onChange) {
        this.self = self;
        this.auction = auction;
        this.results = results;
        this.submit = submit;
        this.onChange = onChange;
        this.certified = new CertifiedValues(self, auction.cluster(), auction.id(), this::advance);
        this.repeating = new Backoff(self, Repeat.TALLY);
        this.awards = new AwardsCertifier(self, auction, results);
        this.outcome = self.shard() == 0
                ? new SharedStatement(
                        self,
                        auction.id(),
                        Kind.RESULT,
                        roots -> Summary.ofRoots(auction.id(), auction.cluster().shards(), roots)
                                .map(Summary::statement))
                : new SharedStatement(
                        self,
                        auction.id(),
                        Kind.TALLY,
                        roots -> roots.size() == 1 ? Optional.of(Tally.statement(roots.getFirst())) : Optional.empty());
        this.storage = new SharedStatement(self, auction.id(), Kind.ROWS_STORED);
        this.passes = Clearing.Pass.ofAwards(auction.listing()).stream()
                .map(pass -> new ClearingPass(self, auction, pass, certified, this::advance))
                .toList();
        this.bulletinPass = Optional.of(Clearing.Pass.BULLETINS)
                .filter(_ -> auction.listing().isConfidential())
                .map(pass -> new ClearingPass(self, auction, pass, certified, this::advance));
        this.statements = Stream.concat(
                        Stream.concat(passes.stream(), bulletinPass.stream()).map(ClearingPass::statement),
                        Stream.of(outcome, storage))
                .toList();
        this.revealing = new Revealing(self, auction, lanes, opened, (cut, amounts) -> {
            own = new Own(cut, amounts.reserves());
            advance();
        });
    }

    public void advance() {
        if (stopped) {
            return;
        }
        revealing.advance();
        if (auction.closeEntry().isEmpty()) {
            return;
        }
        if (begun.add(Step.RETRYING)) {
            self.repeat(Timer.TALLY_RETRY.duration(), this::retry);
        }
        Optional<CertifiedResult> result = auction.result().or(() -> certified.get(Item.RESULT, CertifiedResult.class));
        result.ifPresent(known -> awards.advance(known.result(), runs));
        if (result.isPresent() && begun.add(Step.PUBLISHING)) {
            reach(CloseTimes.Step.RESULT);
            results.publish(result.get(), () -> {
                resultStored = true;
                onChange.run();
            });
        }
        if (own != null) {
            if (revealed == null) {
                clear(own, result);
            } else if (result.isPresent() || certified.holdsWhole(outcome.item())) {
                store(revealed);
            } else {
                sign(revealed, own.reserveCents(), cleared);
            }
            if (begun.contains(Step.REVEALING)) {
                bulletins(own).ifPresent(this::join);
            }
        }
        if (!settled()) {
            statements.forEach(SharedStatement::advance);
            result.ifPresent(this::settle);
        }
    }

    public void onMessage(Peer from, TallyMessage message) {
        if (message instanceof TallyMessage.Signed signed
                && signed.kind() == Kind.WINNERS
                && from.shard() == self.shard()) {
            awards.onVote(from.validator(), signed);
        }
        if (stopped || settled()) {
            return;
        }
        switch (message) {
            case TallyMessage.Signed signed -> {
                for (SharedStatement statement : statements) {
                    if (statement.item().equals(new Item(signed.kind(), from.shard()))) {
                        statement.onVote(from.validator(), signed);
                    }
                }
            }
            // The first to count a quorum would otherwise be asked for megabytes by all who are a moment behind it.
            case TallyMessage.Holds holds ->
                certified.onHolds(
                        from,
                        holds.items().stream()
                                .filter(item -> !expectsVotesOn(item))
                                .toList());
            case TallyMessage.Wants wants -> certified.onWants(from, wants.item());
            case TallyMessage.Gives gives -> certified.onGives(from, gives.value());
        }
    }

    /** Whether the result and this shard's rows are on disk here. */
    public boolean finished() {
        return resultStored && rowsStored;
    }

    /** Ends all timers. Rows that are being stored still get there. */
    public void stop() {
        stopped = true;
        awards.stop();
    }

    private boolean settled() {
        return auction.stage() == Stage.SETTLED;
    }

    private boolean expectsVotesOn(Item item) {
        return item.kind() != Kind.ROWS_STORED
                && statements.stream()
                        .anyMatch(statement -> statement.item().equals(item.withPart(0)) && statement.expectsVotes());
    }

    /** A process that has the result needs no pass, so it can finish when nobody takes part in them any more. */
    private void clear(Own own, Optional<CertifiedResult> result) {
        if (result.isPresent()) {
            reveal(own.cut(), result.get().result()::cleared);
            return;
        }
        Optional<PerLot> decided = Optional.of(PerLot.NOTHING);
        for (ClearingPass pass : passes) {
            decided = pass.advance(own.cut(), own.reserveCents(), decided);
        }
        decided.ifPresent(last -> reveal(own.cut(), () -> last));
    }

    private void reveal(OpenedCut cut, Supplier<PerLot> decision) {
        if (begun.add(Step.REVEALING)) {
            PerLot decided = decision.get();
            cleared = decided;
            ParallelTask.over(self.host(), cut.parts(), part -> cut.open(decided, part), opened -> {
                runs = opened;
                advance();
            });
        }
    }

    /** Takes part in their pass, and returns those that this shard's pages end with, once it has them. */
    private Optional<PerLot> bulletins(Own own) {
        return bulletinPass
                .map(pass -> pass.advance(own.cut(), own.reserveCents(), Optional.of(cleared)))
                .filter(_ -> self.shard() == 0)
                .orElse(Optional.of(PerLot.NOTHING));
    }

    private void join(PerLot bulletins) {
        List<OpenedPages> opened = runs;
        if (!opened.isEmpty() && begun.add(Step.JOINING)) {
            self.host().work(Host.Priority.NORMAL, () -> new Revealed(opened, bulletins), rows -> {
                revealed = rows;
                advance();
            });
        }
    }

    private void sign(Revealed revealed, long[] reserveCents, PerLot cleared) {
        List<Tally> tallies = new ArrayList<>(List.of(revealed.tally()));
        for (Peer child : ShardTree.children(self, auction.cluster())) {
            Optional<CertifiedTally> below = certified.get(new Item(Kind.TALLY, child.shard()), CertifiedTally.class);
            if (below.isEmpty()) {
                return;
            }
            tallies.add(below.get().tally());
        }
        if (begun.add(Step.SIGNING)) {

            open(() -> {
                if (self.shard() != 0) {
                    Tally tally = Tally.merge(tallies);
                    Digest digest = tally.digest();
                    return new Proposal(
                            Tally.statement(digest),
                            List.of(digest),
                            certificate -> new CertifiedTally(tally, certificate));
                }
                Result result = Result.merge(auction, reserveCents, cleared, tallies);
                Summary summary = result.summary();
                return new Proposal(
                        summary.statement(), summary.roots(), certificate -> new CertifiedResult(result, certificate));
            });
        }
    }

    private record Proposal(Digest statement, List<Digest> roots, Function<Certificate, Certified> certify) {}

    private void open(Supplier<Proposal> job) {
        self.host().work(Host.Priority.NORMAL, job, proposal -> {
            reach(CloseTimes.Step.VOTE);
            outcome.open(
                    proposal.statement(),
                    proposal.roots(),
                    certificate -> certified.hold(proposal.certify().apply(certificate)));
        });
    }

    private void reach(CloseTimes.Step step) {
        self.closeTimes().reach(auction.listing(), step);
    }

    /** Only once the outcome is certified, so that the disk and the workers never hold that up. */
    private void store(Revealed revealed) {
        if (begun.add(Step.STORING)) {

            results.keep(revealed, () -> {
                rowsStored = true;
                reach(CloseTimes.Step.STORED);
                if (!stopped && !settled()) {
                    vouchFor(revealed);
                }
                onChange.run();
            });
        }
    }

    private void vouchFor(Revealed revealed) {
        Digest root = revealed.tally().revealed();
        self.host()
                .work(
                        Host.Priority.NORMAL,
                        revealed::charges,
                        charges -> storage.open(
                                RowsStored.statement(auction.id(), root, charges),
                                certificate -> certified.hold(
                                        new RowsStored(auction.id(), self.shard(), root, charges, certificate))));
    }

    private void settle(CertifiedResult result) {
        List<RowsStored> stored = IntStream.range(0, auction.cluster().shards())
                .mapToObj(shard -> certified.get(new Item(Kind.ROWS_STORED, shard), RowsStored.class))
                .flatMap(Optional::stream)
                .toList();
        if (self.shard() == 0 && stored.size() == auction.cluster().shards() && begun.add(Step.SETTLING)) {
            submit.accept(new Command.Settle(Settlement.of(result, stored)));
        }
    }

    private boolean retry() {
        if (stopped || settled()) {
            return false;
        }
        revealing.advance();
        List<SharedStatement> open = statements.stream()
                .filter(statement -> statement.hasAVote() && !certified.holdsWhole(statement.item()))
                .toList();
        if ((!open.isEmpty() || certified.count() > 0)
                && repeating.isDue(Timer.TALLY_RETRY.ns(), List.of(open, certified.count()))) {
            open.forEach(SharedStatement::vote);
            certified.advertise();
        }
        return true;
    }
}
