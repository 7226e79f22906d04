import gavel.protocol.bid.PagedRows;
import gavel.protocol.table.EntryTable;
import gavel.core.host.CloseTimes;
import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.host.Store;
import gavel.core.host.Timer;
import gavel.core.lane.FirmLanes;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.core.message.TallyMessage;
import gavel.core.opening.Opening;
import gavel.core.tally.Results;
import gavel.core.tally.Tallying;
import gavel.crypto.field.Fields;
import gavel.crypto.field.ShortHashes;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.core.host.Peer;
import gavel.protocol.bid.Content;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Linker;
import gavel.protocol.bid.Prepared;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.close.Cut;
import gavel.protocol.close.CutProof;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Receipt;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.quorum.Certificate;
import gavel.sim.cast.Keys;
import gavel.sim.cast.Size;
import gavel.sim.world.Disk;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.RealTraders;
import gavel.rehearsal.workload.Recipe;
import gavel.rehearsal.workload.Scenario;
import gavel.rehearsal.workload.StandardDay;
import gavel.rehearsal.workload.TraderKind;
import gavel.rehearsal.workload.Workload;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import gavel.wire.Wire;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.*;
import java.util.random.RandomGenerator;
import java.util.stream.*;

/**
 * The real day's close on 21 modelled machines 20 ms apart, which takes a few real cores and a heap of 16 GB. The opening
 * and the tally are the real ones, and each event and job takes its real processor time. The lanes, the log, the disk and the
 * network are models, and the code is warm, so this compares versions and does not replace a rehearsal.
 *
 * <pre>java -Xmx16g --add-modules=jdk.incubator.vector -cp 'target/gavel/lib/*' benchmarks/CloseSpeed.java</pre>
 *
 * <p>Properties: {@code scale}, {@code seed}, {@code links}, {@code seconds} (of the day's end, to run only those), {@code gone}
 * (validators that stop 3 s before the close), {@code slow} (those that get a third of their speed), {@code slowness} (a factor for
 * all machines' times), {@code receipt} (the ms that one takes) and {@code spare} (the part of a core that the last seconds
 * leave for shares). With {@code -XX:UseAVX=2} it has the slower vectors.
 */
public class CloseSpeed {
    static final long MS = 1_000_000;
    static final long CLOSE_NS = 125_000 * MS;
    static final long TRIP_NS = 10 * MS;
    static final long LOG_NS = 40 * MS;
    static final long CUT_NS = CLOSE_NS + 200 * MS;
    static final long MESSAGE_NS = 50_000;
    static final int BATCH_MS = 20;
    static final int RECEIPT_MS = Integer.getInteger("receipt", 180);
    static final double SPARE_CORE = Double.parseDouble(System.getProperty("spare", "0.4"));
    static final int WORKER_CORES = 2;
    static final AtomicLong EVENTS = new AtomicLong();

    record Event(long atNs, long number, Runnable action) {}

    record Sent(List<Prepared> bids, CheckedBatch batch) {}

    final Keys keys = Keys.of(new Size(21, 14, 1));
    final Ledger ledger = new Ledger(keys.cluster());
    final Queue<Event> log = agenda();
    final Map<LaneId, List<CheckedBatch>> firm = new TreeMap<>();
    final Map<LaneId, LongStream.Builder> amounts = new TreeMap<>();
    final List<Machine> machines = new ArrayList<>();
    final Map<String, Long> spentNs = new ConcurrentSkipListMap<>();
    final Map<String, Long> sent = new ConcurrentSkipListMap<>();
    final Auction auction;

    CloseSpeed(Workload day) {
        Random random = new Random();
        List<SigningKey> traders =
                day.accounts().stream().map(_ -> SigningKey.generate(random)).toList();
        Listing listing = new Listing(
                "day",
                CLOSE_NS,
                day.lots().stream().map(lot -> Listing.Lot.named(lot.name())).toList());
        Sealer sealer = new Sealer(keys.cluster(), listing.id(keys.cluster()));
        order(new Instruction.Enrol(IntStream.range(0, traders.size())
                .mapToObj(at -> new Instruction.Enrolment("account-" + at, traders.get(at).verifyingKey(), Optional.empty()))
                .toList()));
        order(new Instruction.Credit("funds", IntStream.range(0, traders.size())
                .mapToObj(at -> new Instruction.Transfer("account-" + at, new Money(1 + day.accounts().get(at).funds())))
                .toList()));
        order(new Instruction.ListAuction(
                listing, sealer.reserves(Collections.nCopies(day.lots().size(), Money.ZERO), random)));
        auction = ledger.auction(sealer.auction()).orElseThrow();
        planBids(day, sealer, traders);
        submit(CUT_NS, new Command.CloseShard(new CutProof(auction.id(), 0, new Cut(List.of()), new Certificate(List.of()))));
        IntStream.rangeClosed(1, 21).forEach(number -> machines.add(new Machine(number)));
    }

    public static void main(String[] args) {
        Fields.warmUp();
        ShortHashes.warmUp();
        long seed = Long.getLong("seed", System.nanoTime());
        Recipe recipe = new Recipe(Double.parseDouble(System.getProperty("scale", "1")), seed, Recipe.STANDARD_BIDDING_MS, false, 0, 0,
                RealTraders.AMEND_PERCENT, 0);
        new CloseSpeed(RealTraders.of(StandardDay.make(recipe, 21, 14, Scenario.CALM), seed)).run();
    }

    /** No message takes less than a trip, so the machines can run side by side for that long. */
    void run() {
        List<Machine> living = machines.subList(Integer.getInteger("gone", 0), 21);
        for (long nowNs = 0; !living.stream().allMatch(Machine::hasResult); nowNs += TRIP_NS) {
            long untilNs = nowNs + TRIP_NS;
            while (!log.isEmpty() && log.peek().atNs() <= nowNs) {
                log.remove().action().run();
            }
            (nowNs < CLOSE_NS - 3_000 * MS ? machines : living).parallelStream().forEach(machine -> machine.runUntil(untilNs));
        }
        amounts.forEach((lane, builder) -> {
            long[] cents = builder.build().toArray();
            if (!living.stream().allMatch(it -> Arrays.equals(it.opening.opened().orElseThrow().amounts(lane), cents))) {
                throw new AssertionError("wrong amounts in lane " + lane);
            }
        });
        List<CloseTimes.Times> times = living.stream()
                .map(it -> it.self.closeTimes().latest().orElseThrow())
                .sorted(Comparator.comparing(it -> it.steps().get(CloseTimes.Step.AMOUNTS)))
                .toList();
        CloseTimes.Times median = times.get(times.size() / 2);
        System.out.println("ms after the close: " + median);
        System.out.println(median.load().orElseThrow());
        System.out.println("ms of processor time: " + median.cpuMs());
        System.out.println("ms of processor time in the day, in all: " + machines.stream().mapToLong(Machine::cpuNs).sum() / MS);
        spentNs.forEach((kind, ns) -> System.out.print(ns < 21 * 5 * MS ? "" : kind + " " + ns / living.size() / MS + "; "));
        System.out.println();
        sent.forEach((kind, count) -> System.out.print(kind + " " + count / living.size() + "; "));
        System.out.println();
    }

    void planBids(Workload day, Sealer sealer, List<SigningKey> traders) {
        SortedMap<Integer, Map<LaneId, List<Sealer.Value>>> ticks = new TreeMap<>();
        day.bids().forEach((BidRow row) -> ticks.computeIfAbsent(Math.floorDiv(row.atMs(), BATCH_MS) * BATCH_MS, _ -> new TreeMap<>())
                .computeIfAbsent(new LaneId(row.account() % 21 + 1, 1), _ -> new ArrayList<>())
                .add(value(row, new Sealer.Bidder(traders.get(row.account()), 0))));
        Set<SigningKey> cold = IntStream.range(0, traders.size())
                .filter(at -> Set.of(TraderKind.COMMAND, TraderKind.PROCESS).contains(day.accounts().get(at).trader()))
                .mapToObj(traders::get)
                .collect(Collectors.toSet());
        Linker linker = new Linker(_ -> true);
        Map<LaneId, BatchHeader> tops = new HashMap<>();
        Queue<List<Sent>> unanswered = new ArrayDeque<>();
        ticks.subMap(-1000 * Integer.getInteger("seconds", 120), 0).forEach((atMs, byLane) -> {
            List<Sent> sent = List.copyOf(byLane.entrySet()).parallelStream()
                    .map(lane -> batch(sealer, linker, cold, lane.getKey(), tops.get(lane.getKey()), lane.getValue(), CLOSE_NS + (atMs + lane.getKey().owner() % BATCH_MS) * MS))
                    .toList();
            byLane.forEach((lane, values) -> values.forEach(value ->
                    amounts.computeIfAbsent(lane, _ -> LongStream.builder()).add(value.amount().map(Money::cents).orElse(Content.NONE.cents()))));
            for (Sent one : sent) {
                CheckedBatch batch = one.batch();
                LaneId lane = batch.batch().header().lane();
                tops.put(lane, batch.batch().header());
                add(log, atMs > -RECEIPT_MS ? CUT_NS : CLOSE_NS + (atMs + RECEIPT_MS) * MS,
                        () -> firm.computeIfAbsent(lane, _ -> new ArrayList<>()).add(batch));
            }
            unanswered.add(System.getProperty("links", "true").equals("true") ? sent : List.of());
            if (unanswered.size() > RECEIPT_MS / BATCH_MS) {
                unanswered.remove().parallelStream().forEach(one -> acknowledge(linker, one));
            }
        });
    }

    static Sealer.Value value(BidRow row, Sealer.Bidder bidder) {
        Line line = Line.numbered(row.row());
        return row.withdraws()
                ? Sealer.Value.withdrawal(bidder, row.lot(), line, Revision.at(0), Entries.NO_MARK)
                : Sealer.Value.bid(bidder, row.lot(), line, Revision.at(0), Entries.NO_MARK, new Money(row.amount()), new Money(row.deposit()));
    }

    /** A cold command knows no earlier receipt, so its bid has no link. */
    Sent batch(Sealer sealer, Linker linker, Set<SigningKey> cold, LaneId lane, BatchHeader top, List<Sealer.Value> values, long stampNs) {
        // A burst that would overfill a batch loses its end.
        values.subList(Math.min(values.size(), 2048), values.size()).clear();
        List<Prepared> bids = sealer.prepare(values, false, new Random());
        IntStream.range(0, bids.size()).filter(at -> !cold.contains(values.get(at).bidder().key())).forEach(at -> linker.link(bids.get(at)));
        BatchHeader header = new BatchHeader(auction.id(), 0, lane, top == null ? 1 : top.number() + 1, top == null ? 0 : top.end(),
                bids.size(), Digest.ZERO, Digest.ZERO, BatchHeader.NO_AIM, List.of());
        return new Sent(bids, CheckedBatch.vouchedFor(new StampedBatch(header, stampNs, Prepared.signed(bids))));
    }

    static void acknowledge(Linker linker, Sent sent) {
        BatchHeader header = sent.batch().batch().header();
        MerkleTree tree = sent.batch().batch().entries().tree();
        CertifiedHeader acked = new CertifiedHeader(
                new ReceiptHeader(header.auction(), 0, header.lane(), header.number() + 1, header.end(), 0, Digest.ZERO,
                        new ReceiptHeader.Link(Digest.ZERO, tree.root(), 1)),
                new Certificate(List.of()));
        for (int index = 0; index < sent.bids().size(); index++) {
            linker.acknowledged(sent.bids().get(index), new Receipt(acked, tree.path(index)));
        }
    }

    void order(Instruction instruction) {
        ledger.apply(List.of(Order.sign(keys.cluster(), keys.exchange(), 1, new Order.After(Long.MAX_VALUE, instruction))));
    }

    void submit(long atNs, Command command) {
        add(log, atNs, () -> {
            if (ledger.wants(command)) {
                ledger.apply(List.of(command));
                machines.forEach(machine -> add(machine.events, atNs, machine::advance));
            }
        });
    }

    static Queue<Event> agenda() {
        return new PriorityBlockingQueue<>(1, Comparator.comparingLong(Event::atNs).thenComparingLong(Event::number));
    }

    static void add(Queue<Event> agenda, long atNs, Runnable action) {
        agenda.add(new Event(atNs, EVENTS.incrementAndGet(), action));
    }

    /** Two cores go to the core thread, the network and the JVM, and two to jobs. */
    final class Machine implements Host, FirmLanes {
        final Queue<Event> events = agenda();
        final Queue<Event> jobsByPriority = agenda();
        final Disk disk = new Disk(true);
        final Random random = new Random();
        final int slowness;
        final Self self;
        final Opening opening;
        final Tallying tallying;
        final EntryTable table = new EntryTable(1, PagedRows.Overflow.NONE);
        long nowNs;
        long cpuNs;
        int running;

        Machine(int number) {
            slowness = Integer.getInteger("slowness", 1) * (number > 21 - Integer.getInteger("slow", 0) ? 3 : 1);
            self = new Self(keys.cluster(), new Peer(number, 0), keys.identity(number), this);
            self.activate();
            Consumer<Command> toLog = command -> submit(nowNs + LOG_NS, command);
            opening = new Opening(self, keys.share(number), auction, this, toLog, this::advance);
            tallying = new Tallying(self, auction, this, opening::opened, new Results(self), toLog, () -> {});
            self.repeat(Timer.HEARTBEAT.duration(), () -> {
                self.liveness().beat(true, Opening.backlogNs(List.of(opening)), false, Integer.MAX_VALUE, self::broadcast);
                return true;
            });
            self.repeat(Duration.ofMillis(2 * BATCH_MS), () -> {
                advance();
                return nowNs < CLOSE_NS;
            });
            add(events, CLOSE_NS, () -> reach(CloseTimes.Step.SEAL));
        }

        @Override
        public EntryTable table() {
            return table;
        }

        void advance() {
            opening.advance();
            tallying.advance();
            auction.closeEntry().ifPresent(_ -> reach(CloseTimes.Step.CLOSE_ENTRY));
            auction.unlock().ifPresent(_ -> reach(CloseTimes.Step.UNLOCK));
            opening.opened().ifPresent(_ -> reach(CloseTimes.Step.AMOUNTS));
        }

        void reach(CloseTimes.Step step) {
            self.closeTimes().reach(auction.listing(), step);
        }

        boolean hasResult() {
            return opening.isFinished()
                    && self.closeTimes().latest().orElseThrow().steps().keySet().containsAll(Set.of(CloseTimes.Step.AMOUNTS, CloseTimes.Step.RESULT));
        }

        void runUntil(long untilNs) {
            nowNs = Math.max(nowNs, untilNs - TRIP_NS);
            while (nowNs < untilNs && events.element().atNs() < untilNs) {
                Event event = events.remove();
                nowNs = Math.max(nowNs, event.atNs());
                long tookNs = time("core thread", event.action());
                nowNs += tookNs;
                for (; running < WORKER_CORES && !jobsByPriority.isEmpty(); running++) {
                    jobsByPriority.remove().action().run();
                }
            }
        }

        long time(String kind, Runnable action) {
            long beforeNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            action.run();
            long tookNs = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - beforeNs) * slowness;
            cpuNs += tookNs;
            spentNs.merge(phase() + kind, tookNs, Long::sum);
            return tookNs;
        }

        String phase() {
            return nowNs >= CLOSE_NS ? "after, " : isClosing() ? "closing, " : "before, ";
        }

        boolean isClosing() {
            return nowNs < CLOSE_NS && nowNs >= CLOSE_NS - Timer.LAST_SECONDS.ns();
        }

        void count(Message message, int copies) {
            String kind = phase() + message.getClass().getSimpleName();
            sent.merge(kind, (long) copies, Long::sum);
            switch (message) {
                case OpeningMessage.Shared it -> sent.merge(kind + " heads", (long) copies * it.shares().size(), Long::sum);
                case OpeningMessage.Propose it -> sent.merge(kind + " heads", (long) copies * it.claim().elements().size(), Long::sum);
                case OpeningMessage.Keys it -> it.keys().forEach(keys -> sent.merge(kind + " heads", (long) copies * keys.size(), Long::sum));
                default -> {}
            }
        }

        void receive(Peer from, byte[] bytes) {
            nowNs += MESSAGE_NS;
            self.liveness().heard(from.validator());
            switch (Wire.decode(Message.class, bytes)) {
                case OpeningMessage it -> opening.onMessage(from, it);
                case TallyMessage it -> tallying.onMessage(from, it);
                case Message.Heartbeat it -> self.liveness().heartbeat(from.validator(), it);
                default -> {}
            }
        }

        @Override
        public <T> void work(Priority priority, Supplier<T> job, Consumer<T> then) {
            add(jobsByPriority, priority.ordinal(), () -> {
                List<T> result = new ArrayList<>();
                long tookNs = time(job.getClass().getSimpleName().replaceAll("\\$.*(.{5})", "@$1"), () -> result.add(job.get()));
                long crowdedNs = Math.min((long) (tookNs / SPARE_CORE), tookNs + CLOSE_NS - nowNs);
                add(events, nowNs + (priority == Priority.BACKGROUND && isClosing() ? crowdedNs : tookNs), () -> {
                    running--;
                    then.accept(result.getFirst());
                });
            });
        }

        @Override
        public void send(List<Peer> to, Message message) {
            byte[] bytes = Wire.encode(Message.class, message);
            count(message, to.size());
            for (Peer peer : to) {
                Machine other = machines.get(peer.validator() - 1);
                add(other.events, nowNs + (other == this ? 0 : TRIP_NS), () -> other.receive(self.peer(), bytes));
            }
        }

        @Override public int spareWorkers() { return 1; }

        @Override public int headsPerSecond() { return 25_000; }

        @Override public long wallNs() { return nowNs; }

        @Override public long monotonicNs() { return nowNs; }

        @Override public long cpuNs() { return cpuNs; }

        @Override public void after(Duration delay, Runnable action) { add(events, nowNs + delay.toNanos(), action); }

        @Override public Store store() { return disk; }

        @Override public int workers() { return WORKER_CORES + 2; }

        @Override public RandomGenerator random() { return random; }

        @Override public List<LaneId> lanes() { return List.copyOf(firm.keySet()); }

        @Override public List<CheckedBatch> firm(LaneId lane) { return firm.get(lane); }

        @Override public boolean complete(LaneId lane) { return complete(); }

        @Override public boolean complete() { return auction.cut(0).isPresent(); }
    }
}
