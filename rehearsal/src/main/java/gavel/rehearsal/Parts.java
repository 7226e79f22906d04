package gavel.rehearsal;

import gavel.client.clock.Times;
import gavel.core.host.Peer;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.rehearsal.check.Findings;
import gavel.rehearsal.check.SliceCheck;
import gavel.rehearsal.check.Timeline;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.FaultPlan;
import gavel.rehearsal.cluster.Folders;
import gavel.rehearsal.cluster.Patience;
import gavel.rehearsal.cluster.Supervisor;
import gavel.rehearsal.files.JsonFiles;
import gavel.rehearsal.load.DayClock;
import gavel.rehearsal.load.EarlierAuction;
import gavel.rehearsal.load.GreedyAccounts;
import gavel.rehearsal.load.ListingWatch;
import gavel.rehearsal.load.LoadHost;
import gavel.rehearsal.load.Muster;
import gavel.rehearsal.load.Observer;
import gavel.rehearsal.load.SealingRate;
import gavel.rehearsal.load.Strangers;
import gavel.rehearsal.load.Traders;
import gavel.rehearsal.record.DayRecord;
import gavel.rehearsal.record.Usage;
import gavel.rehearsal.workload.Fault;
import gavel.rehearsal.workload.LotRow;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The parts of a rehearsal. Separate machines run one each, and {@link LocalRehearsal} runs them all on one. */
public final class Parts implements AutoCloseable {
    private static final String AUCTION = "rehearsal";
    private static final Duration REPORT_EVERY = Duration.ofSeconds(1);

    /** What a real trader takes of its load host to connect, and to read the listing and its account. */
    private static final long TRADER_START_MS = 15;

    private static final long QUIET_AFTER_CLOSE_MS = 10_000;
    /** The whole log stays beside the data. */
    private static final int REPORTED_LOG_BYTES = 32 << 10;

    private final Plan plan;
    private final String auction;
    private final Cluster cluster;
    private final Traders traders;
    private final Observer observer;
    private final Consumer<String> progress;

    /** What a load host hands back. */
    public record LoadReport(int slice, List<Integer> shards, List<Fault> faults, Findings findings) {}

    /** What a host of validators hands back. */
    public record HostReport(int version, List<Fault> faults, List<Usage> usage) {
        private static final int VERSION = 1;

        public HostReport {
            JsonFiles.requireKnown(version, VERSION);
        }

        HostReport(List<Fault> faults, List<Usage> usage) {
            this(VERSION, faults, usage);
        }
    }

    /** A day that a host of validators has seen listed. */
    private record Followed(Plan plan, DayClock clock, FaultPlan faults, Future<?> faultsDone) {
        /** A thousand hosts that asked for the next listing now would delay the results. */
        boolean isUnderWay() {
            return clock.nowMs() < QUIET_AFTER_CLOSE_MS;
        }

        void report(Supervisor supervisor, String host, Path out) throws Exception {
            if (faultsDone.isDone()) {
                faultsDone.get();
            }
            Reports.write(plan, out, host, new HostReport(faults.resolved(), supervisor.usage()));
            // The first report is costly, so it is made before the day, and not while one core opens the bids.
            clock.sleepUntilMs(0);
        }
    }

    /** The plan's ceremony must be over. */
    public Parts(Plan plan, Consumer<String> progress) {
        this.plan = plan;
        this.progress = progress;
        auction = plan.named(AUCTION);
        cluster = plan.cluster().cluster();
        traders = plan.traders(cluster);
        observer = new Observer(cluster);
    }

    /**
     * Runs one host's validators and their faults until this process is stopped, keeping a report and their logs up to
     * date in {@code out}.
     *
     * @param again whether to start on the data that is in {@code work}
     */
    public void runValidators(String host, Path work, Path out, boolean again) throws Exception {
        Files.createDirectories(out);
        if (!again) {
            // The processes run on a copy, so that the plan can be used again.
            Folders.createEmpty(work);
            Folders.copy(plan.cluster().dir(), work);
        }
        try (Supervisor supervisor = plan.supervisor(new ClusterFolder(work.toAbsolutePath()), host::equals)) {
            supervisor.start();
            Peer first = plan.cluster().processes(host::equals).getFirst();
            // A spare has no port open, so its host asks in the last shard.
            Peer own = new Peer(first.validator(), Math.floorMod(first.shard(), cluster.shards()));
            Optional<Followed> followed = Optional.empty();
            for (int number = 1; ; number++) {
                Optional<Plan> next = Optional.of(number)
                        .filter(n -> n <= plan.settings().days())
                        .map(plan::onDay);
                // It asks its own process alone, or a thousand hosts would all be asking the first shard.
                Optional<ListingWatch> listed = next.map(day -> new ListingWatch(observer, own, day.named(AUCTION)));
                while (followed.filter(Followed::isUnderWay).isPresent()
                        || listed.filter(ListingWatch::look).isEmpty()) {
                    supervisor.copyLogs(out.resolve("logs"), REPORTED_LOG_BYTES);
                    if (followed.isPresent()) {
                        followed.get().report(supervisor, host, out);
                    } else {
                        supervisor.requireNoFailure();
                    }
                    Thread.sleep(REPORT_EVERY);
                }
                Plan day = next.orElseThrow();
                DayClock clock = new DayClock(listed.orElseThrow().closeNs());
                FaultPlan faults = faults(day, clock, own.validator());
                followed = Optional.of(new Followed(
                        day, clock, faults, supervisor.follow(day.workload().day(), faults, clock)));
            }
        }
    }

    /**
     * Gives the accounts their funds. On the first day it enrols them, and waits for the processes to warm up.
     *
     * @param warmWithin how long that wait may be. The listing ends any warm-up that is slower
     */
    public void enrol(Duration warmWithin) throws IOException, InterruptedException {
        SigningKey exchange = plan.cluster().exchange();
        if (plan.dayNumber() > 1) {
            Plan before = plan.onDay(plan.dayNumber() - 1);
            observer.refund(exchange, before.named(AUCTION));
            observer.changeFunds(
                    exchange,
                    auction,
                    before.workload().accounts(),
                    plan.workload().accounts());
            observer.allow(exchange, plan.workload());
            progress.accept("Gave the last day's winners their money back.");
            return;
        }
        Muster muster = new Muster(observer, progress);
        muster.awaitFirstShard();
        observer.enrol(exchange, plan.workload().accounts(), traders);
        observer.allow(exchange, plan.workload());
        progress.accept(
                "Enrolled %,d accounts.".formatted(plan.workload().accounts().size()));
        muster.awaitReady();
        muster.awaitWarm(warmWithin);
        if (has(Fault.Action.READ_SHARES::equals)) {
            EarlierAuction.hold(
                    observer,
                    plan.cluster().exchange(),
                    traders,
                    plan.workload().accounts().size());
            progress.accept("Held an earlier auction, for strangers to read its shares.");
        }
    }

    /**
     * Lists the lots.
     *
     * @param opensIn by default, the time that a load host like this machine needs to seal its bids
     */
    public Listing list(Optional<Duration> opensIn) {

        Duration lead = opensIn.orElseGet(this::timeToSeal);
        long closeNs = Times.nowNs()
                + lead.minusMillis(plan.workload().day().opensMs()).toNanos();
        Listing listing = listing(closeNs);
        observer.list(plan.cluster().exchange(), listing, plan.workload().lots());
        progress.accept("Listed %,d lots. Bidding opens in %d s and closes at %s."
                .formatted(listing.lots().size(), lead.toSeconds(), Instant.ofEpochSecond(0, closeNs)));
        return listing;
    }

    /** Replays slice {@code index}, counted from 0, once the auction is listed. Its report goes to {@code out}. */
    public LoadReport runLoad(int index, Path out, Optional<Path> recordDir) throws Exception {
        try (LoadHost load = loadHost(index)) {
            Peer asked = new Muster(observer, progress)
                    .awaitOne(load.shards().stream().findFirst().orElse(0), index);
            load.connect();
            if (plan.dayNumber() > 1) {
                load.noteEarlierCharges(observer, plan.cluster().exchange());
            }
            progress.accept("Ready with %,d bids.".formatted(load.slice().bids().size()));
            ListingWatch listed = new ListingWatch(observer, asked, auction);
            Patience.await("the listing", listed::look);
            Listing listing = listing(listed.closeNs());
            DayClock clock = new DayClock(listing.closeNs());
            FaultPlan faults = faults(plan, clock, asked.validator());
            DayRecord record = replay(load, listing, clock, faults, CompletableFuture.completedFuture(null));
            if (recordDir.isPresent()) {
                record.write(recordDir.get());
            }
            LoadReport report = check(index, load, record, faults);
            Reports.write(plan, out, report);
            progress.accept(Reports.Figures.of(plan, report).toString());
            return report;
        }
    }

    @Override
    public void close() {
        observer.close();
    }

    Observer observer() {
        return observer;
    }

    LoadHost loadHost(int index) throws IOException {
        int count = plan.settings().loadHosts();
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException("the plan's slices are 0 to " + (count - 1) + ", not " + index);
        }
        return new LoadHost(
                plan.workload(),
                cluster,
                traders,
                auction,
                index,
                count,
                plan.settings().ownConnections(),
                plan.settings().noLinks());
    }

    DayRecord replay(LoadHost load, Listing listing, DayClock clock, FaultPlan faults, Future<?> faultsDone)
            throws Exception {
        if (!has(Fault.Action::isByStrangers)) {
            return bid(load, listing, clock, faults, faultsDone);
        }
        Digest earlier = has(Fault.Action.READ_SHARES::equals) ? EarlierAuction.id(observer) : Digest.ZERO;
        try (Strangers strangers = new Strangers(
                cluster,
                listing.id(cluster),
                earlier,
                load.index(),
                plan.settings().loadHosts())) {
            FutureTask<?> followed = new FutureTask<>(() -> {
                strangers.follow(faults.resolved(), clock);
                return true;
            });
            Thread.startVirtualThread(followed);
            DayRecord record = bid(load, listing, clock, faults, faultsDone);
            followed.get();
            progress.accept(strangers.summary());
            return record;
        }
    }

    private boolean has(Predicate<Fault.Action> kind) {
        return plan.workload().faults().stream().map(Fault::action).anyMatch(kind);
    }

    private DayRecord bid(LoadHost load, Listing listing, DayClock clock, FaultPlan faults, Future<?> faultsDone)
            throws Exception {
        return load.run(observer, plan.cluster().exchange(), listing, clock, progress, () -> {
            faultsDone.get();
            List<Fault> applied = faults.resolved();
            clock.sleepUntilMs(applied.isEmpty() ? 0 : applied.getLast().atMs());
            return new Timeline(plan.workload().day(), applied);
        });
    }

    LoadReport check(int index, LoadHost load, DayRecord record, FaultPlan faults) {
        load.greedy().map(GreedyAccounts::summary).ifPresent(progress);
        Timeline timeline = new Timeline(plan.workload().day(), faults.resolved());
        return new LoadReport(
                index,
                load.shards(),
                faults.resolved(),
                SliceCheck.run(
                        load.slice(),
                        record,
                        load.greedy().map(GreedyAccounts::acknowledged).orElse(Set.of()),
                        timeline,
                        cluster.shards(),
                        plan.settings().clockSlackMs()));
    }

    /** Every host must find the same leader, so all look before any fault, and each asks only one validator. */
    private FaultPlan faults(Plan day, DayClock clock, int asked) {
        return new FaultPlan(
                day.workload(), clock, day.workload().day().opensMs(), () -> observer.leaderFromOne(asked));
    }

    private Listing listing(long closeNs) {
        return new Listing(
                auction,
                closeNs,
                plan.workload().day().market(),
                plan.workload().lots().stream().map(LotRow::listed).toList());
    }

    /** The close is part of the auction id, which every bid is sealed under, so sealing cannot start before the listing. */
    private Duration timeToSeal() {
        int loadHosts = plan.settings().loadHosts();
        // Slices are uneven by up to one busy account, and other machines may be slower than this one.
        double bids = plan.settings().bids() * (loadHosts == 1 ? 1.2 : 2.0 / loadHosts);
        long listingMs =
                (loadHosts == 1 ? 2_500L : 10_000L) + plan.workload().lots().size() / 2;
        if (plan.workload().isReal()) {
            return Duration.ofMillis(
                    listingMs + TRADER_START_MS * plan.workload().accounts().size() / loadHosts);
        }
        return Duration.ofMillis(listingMs + (long) (1000 * bids / SealingRate.measure(cluster)));
    }
}
