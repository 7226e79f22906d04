package gavel.rehearsal;

import gavel.client.Times;
import gavel.core.host.Peer;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.rehearsal.check.Findings;
import gavel.rehearsal.check.SliceCheck;
import gavel.rehearsal.check.Timeline;
import gavel.rehearsal.check.Verdict;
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
import gavel.rehearsal.load.Observer;
import gavel.rehearsal.load.SealingRate;
import gavel.rehearsal.load.Strangers;
import gavel.rehearsal.load.Traders;
import gavel.rehearsal.record.DayRecord;
import gavel.rehearsal.record.Usage;
import gavel.rehearsal.workload.Day;
import gavel.rehearsal.workload.Fault;
import gavel.rehearsal.workload.LotRow;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The parts of a rehearsal. Separate machines run one each, and {@link LocalRehearsal} runs them all on one. */
public final class Parts implements AutoCloseable {
    /** The name of the one auction that a rehearsal lists. */
    private static final String AUCTION = "rehearsal";

    private static final Duration REPORT_EVERY = Duration.ofSeconds(1);

    /** The whole log stays beside the data. */
    private static final int REPORTED_LOG_BYTES = 32 << 10;

    private final Plan plan;
    private final Cluster cluster;
    private final Traders traders;
    private final Observer observer;
    private final Consumer<String> progress;

    /** What a load host hands back. */
    public record LoadReport(int slice, List<Fault> faults, Findings findings) {}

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

    /** The plan's ceremony must be over. */
    public Parts(Plan plan, Consumer<String> progress) {
        this.plan = plan;
        this.progress = progress;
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
        Day day = plan.workload().day();
        Files.createDirectories(out);
        if (!again) {
            // The processes run on a copy, so that the plan can be used again.
            Folders.createEmpty(work);
            Folders.copy(plan.cluster().dir(), work);
        }
        try (Supervisor supervisor = plan.supervisor(new ClusterFolder(work.toAbsolutePath()), host::equals)) {
            supervisor.start();
            Peer own = plan.cluster().processes(host::equals).getFirst();
            // It asks its own process alone, or a thousand hosts would all be asking the first shard.
            ListingWatch listed = new ListingWatch(observer, own, AUCTION);
            supervisor.await("the listing", listed::look);
            DayClock clock = new DayClock(listed.closeNs());
            FaultPlan faults = faults(clock, own.validator());
            Future<?> replayed = supervisor.follow(day, faults, clock);
            while (true) {
                if (replayed.isDone()) {
                    replayed.get();
                }
                JsonFiles.write(
                        out.resolve("host-" + host + ".json"), new HostReport(faults.resolved(), supervisor.usage()));
                supervisor.copyLogs(out.resolve("logs"), REPORTED_LOG_BYTES);
                // The first report is costly, so it is made before the day, and not while one core opens the bids.
                clock.sleepUntilMs(0);
                Thread.sleep(REPORT_EVERY);
            }
        }
    }

    /** Enrols and credits the accounts, once every process is ready. Then waits until all have warmed up. */
    public void enrol() throws IOException, InterruptedException {
        Patience.await("the validators", observer::allReady);
        observer.enrol(plan.cluster().exchange(), plan.workload().accounts(), traders);
        observer.allow(plan.cluster().exchange(), plan.workload());
        progress.accept(
                "Enrolled %,d accounts.".formatted(plan.workload().accounts().size()));
        observer.awaitWarm();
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
            Peer asked = new Peer(index % cluster.size() + 1, index % cluster.shards());
            Patience.await("the validators", () -> observer.ready(asked));
            load.connect();
            progress.accept("Ready with %,d bids.".formatted(load.slice().bids().size()));
            ListingWatch listed = new ListingWatch(observer, asked, AUCTION);
            Patience.await("the listing", listed::look);
            Listing listing = listing(listed.closeNs());
            DayClock clock = new DayClock(listing.closeNs());
            FaultPlan faults = faults(clock, asked.validator());
            DayRecord record = replay(load, listing, clock, faults, CompletableFuture.completedFuture(null));
            if (recordDir.isPresent()) {
                record.write(recordDir.get());
            }
            LoadReport report = check(index, load, record, faults);
            JsonFiles.write(Files.createDirectories(out).resolve("slice-" + index + ".json"), report);
            return report;
        }
    }

    /** Merges the reports that are anywhere under {@code dir}. */
    public static Verdict merge(Plan plan, Path dir) throws IOException {
        return merge(plan, reports(dir, "slice-", LoadReport.class), reports(dir, "host-", HostReport.class));
    }

    @Override
    public void close() {
        observer.close();
    }

    static Verdict merge(Plan plan, List<LoadReport> loads, List<HostReport> hosts) {
        List<Integer> slices = loads.stream().map(LoadReport::slice).toList();
        List<Integer> wrong = IntStream.range(0, plan.settings().loadHosts())
                .filter(slice -> Collections.frequency(slices, slice) != 1)
                .boxed()
                .toList();
        if (!wrong.isEmpty()) {
            throw new IllegalArgumentException("there must be exactly one report for each of slices " + wrong);
        }
        if (Stream.concat(loads.stream().map(LoadReport::faults), hosts.stream().map(HostReport::faults))
                        .distinct()
                        .count()
                > 1) {
            throw new IllegalArgumentException(
                    "the hosts took different validators for the log's leader, so this was not the planned day");
        }
        List<Usage> usage =
                hosts.stream().flatMap(host -> host.usage().stream()).toList();
        boolean whole = usage.size() == plan.cluster().processes(_ -> true).size();
        return Verdict.merge(
                new Timeline(plan.workload().day(), loads.getFirst().faults()),
                loads.stream().map(LoadReport::findings).toList(),
                usage,
                whole,
                plan.settings().clockSlackMs());
    }

    Observer observer() {
        return observer;
    }

    LoadHost loadHost(int index) {
        int count = plan.settings().loadHosts();
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException("the plan's slices are 0 to " + (count - 1) + ", not " + index);
        }
        return new LoadHost(
                plan.workload(),
                cluster,
                traders,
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
        return load.run(observer, plan.cluster().exchange(), listing, clock, () -> {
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
    private FaultPlan faults(DayClock clock, int asked) {
        return new FaultPlan(
                plan.workload(), clock, plan.workload().day().opensMs(), () -> observer.leader(List.of(asked)));
    }

    private Listing listing(long closeNs) {
        return new Listing(
                AUCTION,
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
        return Duration.ofMillis(listingMs + (long) (1000 * bids / SealingRate.measure(cluster)));
    }

    private static <T> List<T> reports(Path dir, String prefix, Class<T> type) throws IOException {
        return Folders.walk(dir).stream()
                .filter(file -> file.getFileName().toString().matches(prefix + ".+\\.json"))
                .map(file -> JsonFiles.read(file, type))
                .toList();
    }
}
