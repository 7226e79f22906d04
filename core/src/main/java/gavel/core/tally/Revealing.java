package gavel.core.tally;

import gavel.core.host.CloseTimes.Step;
import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.lane.FirmLanes;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.ledger.Auction;
import gavel.protocol.opening.Opened;
import gavel.protocol.tally.HashedPages;
import gavel.protocol.tally.OpenedCut;
import gavel.protocol.tally.Paging;
import gavel.protocol.tally.Register;
import gavel.protocol.tally.Standings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the rules on workers, each as early as it can be.
 *
 * <ol>
 *   <li>During bidding, firm batches go into the {@link Register}, one job at a time.
 *   <li>From the close entry, beside the opening, the funds are judged, and each lot is sorted and hashed. Until its shard is held, the hashing gets only idle cores.
 *   <li>With the amounts comes the credit limit, if the auction has one.
 * </ol>
 */
final class Revealing {
    private static final int ENTRIES_PER_JOB = 2_048;
    private static final int PAGES_PER_JOB = 512;

    private final Self self;
    private final Auction auction;
    private final FirmLanes lanes;
    private final Supplier<Optional<Opened>> opened;
    private final BiConsumer<OpenedCut, Opened> then;

    /** Each lane's batches as they were given to the register. */
    private final Map<LaneId, List<CheckedBatch>> filed = new HashMap<>();

    private int filedEntries;

    /** Absent while a job has it, and for good once the cut is being ranked. */
    private @Nullable Register register;

    /** Set from the end of the hashing until the amounts arrive. */
    private @Nullable List<HashedPages> waiting;

    Revealing(
            Self self,
            Auction auction,
            FirmLanes lanes,
            Supplier<Optional<Opened>> opened,
            BiConsumer<OpenedCut, Opened> then) {
        this.self = self;
        this.auction = auction;
        this.lanes = lanes;
        this.opened = opened;
        this.then = then;
        this.register = new Register(
                lanes.table(),
                auction.listing().lots().size(),
                auction.rules(),
                self.heapSpace().of(auction.id(), () -> register != null));
    }

    void advance() {
        boolean isWhole = register != null && auction.closeEntry().isPresent() && lanes.complete();
        if (isWhole) {
            self.closeTimes().reach(auction.listing(), Step.BATCHES);
        }
        if (givesWay()) {
            return;
        }
        if (register != null && isWhole) {
            rank(register);
        } else if (register != null && firmEntries() - filedEntries > Math.min(filedEntries, ENTRIES_PER_JOB)) {
            file(register);
        }
        List<HashedPages> pages = waiting;
        if (pages != null) {
            opened.get().ifPresent(amounts -> reveal(pages, amounts));
        }
    }

    /** The ranking is one long job, so it starts early unless the others are likely to wait for this validator. */
    private boolean givesWay() {
        return register != null
                && (self.host().workers() == 1 || lags())
                && auction.closeEntry().isPresent()
                && freeWorkers() == 0;
    }

    /**
     * The shares may need every validator, and the result needs only a majority's rows. Niceness is not enough: the kernel
     * gathers nice threads on one core, and leaves them all of it.
     */
    private int freeWorkers() {
        boolean isAwaited = !auction.held(self.shard()) && auction.unlock().isEmpty();
        return isAwaited ? self.host().spareWorkers() : self.host().workers();
    }

    private boolean lags() {
        return self.strain().hasLaggedWithin(Timer.LAG_AT_A_CLOSE.duration());
    }

    private int firmEntries() {
        return lanes.lanes().stream().map(lanes::firm).mapToInt(Opened::length).sum();
    }

    /** The batches that are not filed yet. */
    private List<CheckedBatch> takeUnfiled() {
        List<CheckedBatch> batches = new ArrayList<>();
        for (LaneId lane : lanes.lanes()) {
            List<CheckedBatch> firm = lanes.firm(lane);
            List<CheckedBatch> known = filed.computeIfAbsent(lane, _ -> new ArrayList<>());
            List<CheckedBatch> fresh = firm.subList(known.size(), firm.size());
            batches.addAll(fresh);
            known.addAll(fresh);
        }
        filedEntries = firmEntries();
        return batches;
    }

    /** Has each lane given to the register again from the first batch to which the cut has given another stamp. */
    private void forgetRestamped() {
        filed.forEach((lane, known) -> {
            int first = Arrays.mismatch(known.toArray(), lanes.firm(lane).toArray());
            known.subList(first < 0 ? known.size() : first, known.size()).clear();
        });
    }

    private void file(Register taken) {
        register = null;
        List<CheckedBatch> batches = takeUnfiled();
        // Not in the background: the close would find this job behind the share work, with the register in it.
        work(() -> taken.add(batches), returned -> {
            register = returned;
            advance();
        });
    }

    private void rank(Register taken) {
        register = null;
        forgetRestamped();
        List<CheckedBatch> batches = takeUnfiled();
        work(() -> new Paging(Standings.of(taken.add(batches), auction, self.shard())), this::hash);
    }

    /** In short jobs that yield to the opening, whose steps wait on one another, until only this is left. */
    private void hash(Paging paging) {
        int parts = Math.ceilDiv(paging.leaves(), PAGES_PER_JOB);
        ParallelTask.over(
                self.host(),
                parts,
                this::freeWorkers,
                () -> opened.get().isPresent() ? Host.Priority.NORMAL : Host.Priority.BACKGROUND,
                part -> paging.hash(part, parts),
                pages -> {
                    self.closeTimes().reach(auction.listing(), Step.ROWS);
                    waiting = pages;
                    advance();
                });
    }

    private void reveal(List<HashedPages> pages, Opened amounts) {
        waiting = null;
        OpenedCut cut = new OpenedCut(pages, amounts);
        if (cut.hasCreditLimit()) {
            ParallelTask.over(
                    self.host(),
                    cut.parts(),
                    cut::exposed,
                    exposed -> ParallelTask.over(
                            self.host(),
                            cut.parts(),
                            part -> cut.overLimit(exposed, part),
                            unfunded -> work(() -> cut.without(unfunded), judged -> then.accept(judged, amounts))));
        } else {
            then.accept(cut, amounts);
        }
    }

    private <T> void work(Supplier<T> job, Consumer<T> onDone) {
        self.host().work(Host.Priority.NORMAL, job, onDone);
    }
}
