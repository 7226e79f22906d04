package gavel.core.tally;

import gavel.core.host.CloseTimes;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.ShardTree;
import gavel.core.host.Timer;
import gavel.core.lane.FirmLanes;
import gavel.core.message.TallyMessage;
import gavel.core.message.TallyMessage.Item;
import gavel.core.message.TallyMessage.Kind;
import gavel.protocol.Listing;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Stage;
import gavel.protocol.opening.Opened;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import gavel.protocol.tally.Certified;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.CertifiedTally;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.Revealed;
import gavel.protocol.tally.RowsStored;
import gavel.protocol.tally.Settlement;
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
import org.jspecify.annotations.Nullable;

/**
 * One auction in one process, from the close entry to the settlement.
 *
 * <ol>
 *   <li>Every process works out its shard's rows and tally.
 *   <li>Each shard but the first merges that with the tallies of those below it in the {@link ShardTree}, and certifies it.
 *   <li>The first shard merges in the reserves too, and certifies the result. Every process publishes it as it comes.
 *   <li>Every process stores its rows, and each shard certifies that.
 *   <li>The first shard submits the settlement.
 * </ol>
 *
 * <p>Nothing here is stored before step 3: a process that restarts before the settlement does it all again.
 */
public final class Tallying {

    private record Own(Revealed revealed, long[] reserveCents) {}

    private final Self self;
    private final Auction auction;
    private final Results results;
    private final Consumer<Command> submit;
    private final Runnable onChange;
    private final Revealing revealing;
    private final CertifiedValues certified;

    /** On the result in the first shard, and on the tally in any other. */
    private final SharedStatement outcome;

    private final SharedStatement storage;

    private @Nullable Own own;
    private final Set<Step> begun = EnumSet.noneOf(Step.class);
    private boolean resultStored;
    private boolean rowsStored;
    private boolean stopped;

    private enum Step {
        RETRYING,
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
        this.certified = new CertifiedValues(self, auction.id(), this::advance);
        this.outcome =
                new SharedStatement(self, auction.id(), self.shard() == 0 ? Kind.RESULT : Kind.TALLY, certified::hold);
        this.storage = new SharedStatement(self, auction.id(), Kind.ROWS_STORED, certified::hold);
        this.revealing = new Revealing(self, auction, lanes, opened, (revealed, amounts) -> {
            own = new Own(revealed, amounts.reserves());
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
        if (result.isPresent() && begun.add(Step.PUBLISHING)) {
            reach(CloseTimes.Step.RESULT);
            results.publish(result.get(), () -> {
                resultStored = true;
                onChange.run();
            });
        }
        if (own != null) {
            if (result.isPresent() || certified.holds(outcome.item())) {
                store(own.revealed());
            } else {
                sign(own);
            }
        }
        if (!settled()) {
            outcome.advance();
            storage.advance();
            result.ifPresent(this::settle);
        }
    }

    public void onMessage(Peer from, TallyMessage message) {
        if (stopped || settled()) {
            return;
        }
        switch (message) {
            case TallyMessage.Signed(var _, Kind kind, Vote vote) -> {
                for (SharedStatement statement : List.of(outcome, storage)) {
                    if (statement.item().equals(new Item(kind, from.shard()))) {
                        statement.onVote(from.validator(), vote);
                    }
                }
            }
            // The first to count a quorum would otherwise be asked for megabytes by all who are a moment behind it.
            case TallyMessage.Holds holds ->
                certified.onHolds(
                        from,
                        holds.items().stream()
                                .filter(item -> !(item.equals(outcome.item()) && outcome.expectsVotes()))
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
    }

    private boolean settled() {
        return auction.stage() == Stage.SETTLED;
    }

    private void sign(Own own) {
        List<Tally> tallies = new ArrayList<>(List.of(own.revealed().tally()));
        for (Peer child : ShardTree.children(self)) {
            Optional<CertifiedTally> below = certified.get(new Item(Kind.TALLY, child.shard()), CertifiedTally.class);
            if (below.isEmpty()) {
                return;
            }
            tallies.add(below.get().tally());
        }
        if (begun.add(Step.SIGNING)) {
            Listing listing = auction.listing();
            open(() -> {
                if (self.shard() != 0) {
                    Tally tally = Tally.merge(tallies);
                    return new Proposal(tally.statement(), certificate -> new CertifiedTally(tally, certificate));
                }
                Result result = Result.merge(listing, own.reserveCents(), tallies);
                return new Proposal(
                        result.summary().statement(), certificate -> new CertifiedResult(result, certificate));
            });
        }
    }

    private record Proposal(Digest statement, Function<Certificate, Certified> certify) {}

    private void open(Supplier<Proposal> job) {
        self.host().work(Host.Priority.NORMAL, job, proposal -> {
            reach(CloseTimes.Step.VOTE);
            outcome.open(proposal.statement(), proposal.certify());
        });
    }

    private void reach(CloseTimes.Step step) {
        self.closeTimes().reach(auction.listing(), step);
    }

    /** Only once the outcome is certified, so that the disk and the workers never hold that up. */
    private void store(Revealed revealed) {
        if (begun.add(Step.STORING)) {
            Digest root = revealed.tally().revealed();
            results.keep(revealed, () -> {
                rowsStored = true;
                reach(CloseTimes.Step.STORED);
                if (!stopped && !settled()) {
                    storage.open(
                            RowsStored.statement(auction.id(), root),
                            certificate -> new RowsStored(auction.id(), self.shard(), root, certificate));
                }
                onChange.run();
            });
        }
    }

    private void settle(CertifiedResult result) {
        List<Certificate> stored = IntStream.range(0, self.cluster().shards())
                .mapToObj(shard -> certified.get(new Item(Kind.ROWS_STORED, shard), RowsStored.class))
                .flatMap(Optional::stream)
                .map(RowsStored::certificate)
                .toList();
        if (self.shard() == 0 && stored.size() == self.cluster().shards() && begun.add(Step.SETTLING)) {
            submit.accept(new Command.Settle(new Settlement(result, stored)));
        }
    }

    private boolean retry() {
        if (stopped || settled()) {
            return false;
        }
        for (SharedStatement statement : List.of(outcome, storage)) {
            if (!certified.holds(statement.item())) {
                statement.vote();
            }
        }
        certified.advertise();
        return true;
    }
}
