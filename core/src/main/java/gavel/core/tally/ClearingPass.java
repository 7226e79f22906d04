package gavel.core.tally;

import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.host.ShardTree;
import gavel.core.message.TallyMessage.Item;
import gavel.core.message.TallyMessage.Kind;
import gavel.protocol.ledger.Auction;
import gavel.protocol.tally.CertifiedPart;
import gavel.protocol.tally.Clearing;
import gavel.protocol.tally.OpenedCut;
import gavel.protocol.tally.PerLot;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One pass of the {@link Clearing} in one process. A shard adds the reports of those below it to its own, and certifies the sum.
 * The first shard certifies a decision instead, which goes to all. Nothing is stored, since it all follows from the log.
 */
final class ClearingPass {
    private final Self self;
    private final Auction auction;
    private final Clearing.Pass pass;
    private final CertifiedValues certified;
    private final SharedStatement statement;
    private final Runnable onChange;
    private boolean reporting;

    /** This shard's own report, until it has been added to the others. */
    private @Nullable PerLot own;

    private boolean reading;
    private @Nullable PerLot decision;

    ClearingPass(Self self, Auction auction, Clearing.Pass pass, CertifiedValues certified, Runnable onChange) {
        this.self = self;
        this.auction = auction;
        this.pass = pass;
        this.certified = certified;
        this.statement = new SharedStatement(self, auction.id(), Kind.of(pass));
        this.onChange = onChange;
    }

    SharedStatement statement() {
        return statement;
    }

    /**
     * Does what can be done, and returns the decision if there is one.
     *
     * @param before the decision of the pass before, if that has one
     */
    Optional<PerLot> advance(OpenedCut cut, long[] reserveCents, Optional<PerLot> before) {
        Optional<List<CertifiedPart>> decided = parts(0);
        if (decided.isPresent()) {
            read(decided.get());
        } else if (before.isPresent() && parts(self.shard()).isEmpty()) {
            Clearing clearing = new Clearing(auction, auction.cluster().shards(), pass, before.get());
            report(cut, clearing);
            addUp(clearing, reserveCents);
        }
        return Optional.ofNullable(decision);
    }

    private void report(OpenedCut cut, Clearing clearing) {
        if (!reporting) {
            reporting = true;
            inParts(cut.parts(), part -> cut.report(clearing, part), report -> {
                own = report;
                onChange.run();
            });
        }
    }

    private void addUp(Clearing clearing, long[] reserveCents) {
        PerLot report = own;
        List<Optional<List<CertifiedPart>>> below = ShardTree.children(self, auction.cluster()).stream()
                .map(child -> parts(child.shard()))
                .toList();
        if (report == null || below.contains(Optional.<List<CertifiedPart>>empty())) {
            return;
        }
        own = null;
        int parts = self.host().workers();
        work(
                () -> Stream.concat(
                                Stream.of(report),
                                below.stream().flatMap(Optional::stream).map(CertifiedPart::join))
                        .toList(),
                reports -> inParts(
                        parts,
                        part -> self.shard() == 0
                                ? clearing.decide(reports, reserveCents, part, parts)
                                : clearing.sum(reports, part, parts),
                        isForOtherShards() ? this::sign : this::decide));
    }

    /** If not, every process works it out from what it has verified, and needs nobody's word. */
    private boolean isForOtherShards() {
        return pass == Clearing.Pass.BULLETINS
                ? self.shard() != 0
                : auction.cluster().shards() > 1;
    }

    private void sign(PerLot said) {
        work(
                () -> CertifiedPart.Draft.of(auction.id(), pass, self.shard(), said),
                draft -> statement.open(
                        draft.whole().statement(),
                        certificate -> draft.certify(certificate).forEach(certified::hold)));
    }

    private void read(List<CertifiedPart> decided) {
        if (!reading) {
            reading = true;
            work(() -> CertifiedPart.join(decided), this::decide);
        }
    }

    private void decide(PerLot decided) {
        decision = decided;
        onChange.run();
    }

    private Optional<List<CertifiedPart>> parts(int shard) {
        return certified.parts(new Item(Kind.of(pass), shard));
    }

    private void inParts(int parts, IntFunction<PerLot> job, Consumer<PerLot> then) {
        ParallelTask.over(self.host(), parts, job, runs -> then.accept(PerLot.concat(runs)));
    }

    private <T> void work(Supplier<T> job, Consumer<T> onDone) {
        self.host().work(Host.Priority.NORMAL, job, onDone);
    }
}
