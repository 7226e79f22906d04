package gavel.core.lane;

import gavel.core.host.HeapSpace;
import gavel.core.host.Host;
import gavel.core.host.Mark;
import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.core.host.Timer;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.BatchBody;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.opening.Opened;
import gavel.protocol.table.EntryTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Checks the signatures in each batch that has become firm, unless {@link Vouchers} cover it. It works behind the votes,
 * and across lanes to fill its jobs.
 */
public final class Checker implements FirmLanes {

    /** Computing an entry's slot costs about so many times less than checking its signature. */
    private static final int VOUCHED_PER_CHECKED = 8;

    /**
     * A backlog is checked in longer jobs, up to so many times the usual. A key that comes twice in a job costs only once, and that
     * is over half of a check.
     */
    private static final int LONGEST_JOB = 4;

    /** Each worker still gets several jobs, so that they end together. */
    private static final int BACKLOG_PER_JOB = 4;

    private record Ready(int turn, StampedBatch batch) {
        static final Comparator<Ready> ORDER =
                Comparator.comparingInt(Ready::turn).thenComparingLong(ready -> ready.batch.stampNs());
    }

    /** One job's batches. */
    private static final class Load {
        final List<StampedBatch> unchecked = new ArrayList<>();
        final List<StampedBatch> vouched = new ArrayList<>();

        /** Those that the job has read from the disk, each with its way back there. Filing them must not read them again. */
        final Map<BatchBody, Supplier<Entries>> broughtBack = new LinkedHashMap<>();

        /** Empty until the job has ended. */
        List<CheckedBatch> checked = List.of();

        private final int fullWeight;
        private final int times;
        private int weight;

        /** It has room for {@code times} as many unchecked entries, but for no more vouched ones, so its memory stays bounded. */
        Load(int entries, int times) {
            this.fullWeight = times * entries * VOUCHED_PER_CHECKED;
            this.times = times;
        }

        void add(StampedBatch batch, boolean isVouched) {
            (isVouched ? vouched : unchecked).add(batch);
            weight += batch.header().count() * (isVouched ? times : VOUCHED_PER_CHECKED);
        }

        boolean isEmpty() {
            return unchecked.isEmpty() && vouched.isEmpty();
        }

        boolean isFull() {
            return weight >= fullWeight;
        }

        List<CheckedBatch> check(HeapSpace space) {
            Stream.concat(vouched.stream(), unchecked.stream())
                    .map(StampedBatch::body)
                    .forEach(body -> body.bringBack().ifPresent(disk -> broughtBack.put(body, disk)));
            List<CheckedBatch> all = Stream.concat(
                            vouched.stream().map(CheckedBatch::vouchedFor), CheckedBatch.check(unchecked).stream())
                    .sorted(Comparator.comparingInt(
                            batch -> batch.batch().header().number()))
                    .toList();
            all.forEach(batch -> space.shelve(batch.batch().body()));
            return all;
        }
    }

    private static final class Progress {
        final List<CheckedBatch> checked = new ArrayList<>();
        int started;
        boolean complete;
    }

    private final Self self;
    private final Replica replica;
    private final EntryTable table;
    private final Vouchers vouchers;
    private final long closeNs;
    private final BooleanSupplier awaited;
    private final BiConsumer<List<CheckedBatch>, Runnable> file;
    private final Runnable onChange;
    private final Map<LaneId, Progress> progress = new TreeMap<>();

    /** Those that are being checked. They are filed in this order, so each lane's batches are too. */
    private final Queue<Load> checking = new ArrayDeque<>();

    private int jobs;

    /**
     * @param awaited whether bidding has ended, so that results wait on this work
     * @param file enters checked batches in the table and the book, in the order of its calls, and then says so. Only then do they count as firm here
     */
    public Checker(
            Self self,
            Replica replica,
            EntryTable table,
            Vouchers vouchers,
            long closeNs,
            BooleanSupplier awaited,
            BiConsumer<List<CheckedBatch>, Runnable> file,
            Runnable onChange) {
        this.self = self;
        this.replica = replica;
        this.table = table;
        this.vouchers = vouchers;
        this.closeNs = closeNs;
        this.awaited = awaited;
        this.file = file;
        this.onChange = onChange;
    }

    @Override
    public int behind() {
        return replica.lanes().stream()
                .mapToInt(lane -> lane.certifiedEntries() - Opened.length(firm(lane.id())))
                .sum();
    }

    public void tick() {
        if (behind() > self.host().threshold(Threshold.FAR_BEHIND) && !complete()) {
            vouchers.ask();
        }
        advance();
    }

    /** Starts jobs for whatever is firm and unchecked. */
    public void advance() {
        restampWholeLanes();
        boolean isLate = awaited.getAsBoolean();
        boolean isPressed = !isLate && isPressed();
        while (jobs < (isLate ? self.host().workers() : jobsBesideReceipts(isPressed))) {
            Load load = take(
                    (lane, number) -> (isLate || isPressed) ? vouchers.isChecker(lane) : !vouchers.await(lane, number));
            if (load.isEmpty() && isLate) {
                // Results wait, so no worker waits for the peers' word.
                load = take((_, _) -> true);
            }
            if (load.isEmpty()) {
                return;
            }
            start(load);
        }
    }

    @Override
    public EntryTable table() {
        return table;
    }

    @Override
    public List<LaneId> lanes() {
        return replica.lanes().stream().map(Lane::id).toList();
    }

    @Override
    public List<CheckedBatch> firm(LaneId lane) {
        Progress known = progress.get(lane);
        return known == null ? List.of() : Collections.unmodifiableList(known.checked);
    }

    @Override
    public boolean complete(LaneId lane) {
        return replica.isCut() && (replica.find(lane).map(Lane::goal).orElse(0) == 0 || of(lane).complete);
    }

    @Override
    public boolean complete() {
        return replica.isCut() && replica.lanes().stream().allMatch(lane -> complete(lane.id()));
    }

    /** Whether the cores are full so near the close that a slow round of votes loses bids. No vote waits for these checks. */
    private boolean isPressed() {
        return self.host().wallNs() >= closeNs - Timer.CHECKS_YIELD.ns()
                && self.host().spareWorkers() == 0;
    }

    private int jobsBesideReceipts(boolean isPressed) {
        if (isPressed && self.strain().hasSlowReceipts()) {
            return 0;
        }
        return self.strain().isHigh() ? 1 : self.host().workers();
    }

    private void start(Load load) {
        jobs++;
        checking.add(load);
        self.host().work(priority(), () -> load.check(self.heapSpace()), batches -> {
            load.checked = batches;
            while (!checking.isEmpty() && !checking.element().checked.isEmpty()) {
                Load next = checking.remove();
                file.accept(next.checked, () -> finish(next));
            }
        });
    }

    /** Once there is a cut, receipts wait for what is left, and must not queue behind the opening. */
    private Host.Priority priority() {
        return replica.isCut() ? Host.Priority.URGENT : Host.Priority.NORMAL;
    }

    /**
     * Takes the earliest batches of all lanes. After a start that reads the disk in the order in which it was written, finds each
     * link's target before the link, and leaves the latest entries in memory. But a process that cannot keep up stands in for others
     * last, since its peers wait for its word on its own share of the lanes.
     *
     * @param isDue whether to check the batch with this number, which lacks the peers' word
     */
    private Load take(BiPredicate<LaneId, Integer> isDue) {
        int least = self.host().threshold(Threshold.CHECKER_JOB);
        Load load = new Load(
                least,
                Math.clamp(behind() / least / (BACKLOG_PER_JOB * self.host().workers()), 1, LONGEST_JOB));
        Queue<Ready> ready = new PriorityQueue<>(Ready.ORDER);
        replica.lanes().forEach(lane -> nextReady(lane.id(), isDue).ifPresent(ready::add));
        while (!load.isFull() && !ready.isEmpty()) {
            StampedBatch batch = ready.remove().batch();
            LaneId lane = batch.header().lane();
            boolean vouched = vouchers.cover(lane, ++of(lane).started);
            if (vouched) {
                self.host().mark(Mark.TRUSTED_SIGNATURES);
            }
            // This boot's own lane has only entries that it checked on arrival.
            load.add(batch, vouched || self.hasOpened(lane));
            nextReady(lane, isDue).ifPresent(ready::add);
        }
        return load;
    }

    private Optional<Ready> nextReady(LaneId lane, BiPredicate<LaneId, Integer> isDue) {
        int number = of(lane).started + 1;
        boolean vouched = vouchers.cover(lane, number);
        return replica.lane(lane)
                .firm(number)
                .filter(_ -> vouched || isDue.test(lane, number))
                .map(batch -> new Ready(vouched ? 0 : vouchers.turn(lane), batch));
    }

    private void finish(Load load) {
        for (CheckedBatch batch : load.checked) {
            of(batch.batch().header().lane()).checked.add(batch);
            vouchers.add(batch);
        }
        jobs--;
        load.broughtBack.forEach((body, disk) -> self.heapSpace().keep(body, disk, true));
        restampWholeLanes();
        // During bidding the word goes with a tick, in its packet.
        if (awaited.getAsBoolean()) {
            vouchers.tell();
        }
        // After a small job, what has arrived since is smaller still: it waits for the next tick to be worth a job.
        if (load.isFull() || awaited.getAsBoolean()) {
            advance();
        }
        onChange.run();
    }

    /** Gives each lane that is checked up to the cut its final stamps. */
    private void restampWholeLanes() {
        for (Lane lane : replica.isCut() ? replica.lanes() : List.<Lane>of()) {
            Progress known = of(lane.id());
            if (known.started > lane.goal()) {
                throw new IllegalStateException("the cut leaves out a firm batch of lane " + lane.id());
            }
            if (!known.complete && known.checked.size() == lane.goal()) {
                known.complete = true;
                lane.restamped()
                        .forEach(number -> known.checked.set(
                                number - 1,
                                known.checked
                                        .get(number - 1)
                                        .stamped(lane.finalStampNs(number).orElseThrow())));
            }
        }
        if (complete()) {
            table.close();
        }
    }

    private Progress of(LaneId lane) {
        return progress.computeIfAbsent(lane, _ -> new Progress());
    }
}
