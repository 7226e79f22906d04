package gavel.rehearsal.cluster;

import gavel.core.host.Peer;
import gavel.rehearsal.cluster.RehearsedValidator.Mode;
import gavel.rehearsal.load.DayClock;
import gavel.rehearsal.record.Usage;
import gavel.rehearsal.workload.Conditions;
import gavel.rehearsal.workload.Day;
import gavel.rehearsal.workload.Fault;
import gavel.rehearsal.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs some of a cluster's processes on this machine, does a day's faults to them, and measures them. */
public final class Supervisor implements AutoCloseable {
    private static final long THROTTLE_TICK_MS = 2;
    private static final long SAMPLE_MS = 100;

    /** A fence is another host's to do, by its own clock. */
    private static final long SURELY_OFF_MS = 1_000;

    private final List<SupervisedProcess> processes = new ArrayList<>();
    private final Map<SupervisedProcess, NavigableMap<Long, Long>> cpuMsByTime = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("supervisor").daemon().factory());
    // A paused process would not notice that its standard input has ended.
    private final Thread atExit = new Thread(this::retireAll);

    private Future<?> measuring = CompletableFuture.completedFuture(null);

    /** Prepares folders for {@code peers}, and starts nothing yet. */
    public Supervisor(ClusterFolder cluster, List<Peer> peers, List<String> jvmFlags) throws IOException {
        for (Peer peer : peers) {
            ProcessFolder folder = ProcessFolder.under(cluster.dir(), peer);

            folder.create(cluster);
            processes.add(new SupervisedProcess(folder, cluster.rosterFile(), jvmFlags));
        }
        Runtime.getRuntime().addShutdownHook(atExit);
    }

    /** Holds the ceremony among processes that then exit. */
    public void holdCeremony() throws IOException, InterruptedException {
        startAll(Mode.CEREMONY);
        await(
                "the ceremony",
                () -> processes.stream().allMatch(process -> process.exitCode().orElse(-1) == 0));
    }

    /**
     * Begins the lies that act at the listing before the processes start. At any time of the day itself they would come
     * too late to do anything.
     */
    public void beginEarlyLies(Workload workload) {
        for (Fault fault : workload.faults()) {
            if (fault.beginsAtTheListing()) {
                List<Integer> liars = fault.validators();
                processes.stream()
                        .filter(process ->
                                liars.contains(process.folder().peer().validator()))
                        .forEach(process -> process.tell(Handicap.lying(Set.of(fault.value()))));
            }
        }
    }

    /** Starts every process. They first hold the ceremony if there has been none. */
    public void start() throws IOException {

        startAll(Mode.RUN);
    }

    /** Waits for something that the processes should bring about, and fails at once if one of them does. */
    public void await(String what, BooleanSupplier done) throws IOException, InterruptedException {
        Patience.await(what, () -> {
            requireNoFailure();
            return done.getAsBoolean();
        });
    }

    /** Throws the end of the log of any process that has failed. */
    public void requireNoFailure() throws IOException {
        for (SupervisedProcess process : processes) {
            if (process.exitCode().orElse(0) != 0) {
                throw process.folder().stopped();
            }
        }
    }

    /** Follows the day in the background, and forgets any earlier one. The future ends once the last fault is done. */
    public Future<?> follow(Day day, FaultPlan faults, DayClock clock) {
        measuring.cancel(true);
        cpuMsByTime.clear();
        measuring = threads.submit(() -> measure(day, clock));
        if (faults.has(Fault.Action.SLOW)) {
            processes.forEach(process -> {
                var _ = threads.submit(() -> throttle(process, clock));
            });
        }
        List<Future<Void>> each = processes.stream()
                .map(process -> threads.submit(() -> suffer(process, day, faults, clock)))
                .toList();
        return threads.submit(() -> {
            for (Future<Void> one : each) {
                one.get();
            }
            return null;
        });
    }

    public List<Usage> usage() {
        return processes.stream()
                .map(process -> process.usage(new TreeMap<>(samples(process))))
                .toList();
    }

    /** Copies the end of every process's log into {@code dir}. */
    public void copyLogs(Path dir, int maxBytes) throws IOException {
        Files.createDirectories(dir);
        for (SupervisedProcess process : processes) {
            ProcessFolder folder = process.folder();
            String name = "validator-" + folder.peer().validator() + "-" + ProcessFolder.name(folder.peer()) + ".log";
            if (Files.exists(folder.log())) {
                byte[] log = Files.readAllBytes(folder.log());
                Files.write(dir.resolve(name), Arrays.copyOfRange(log, Math.max(0, log.length - maxBytes), log.length));
            }
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        retireAll();
        Runtime.getRuntime().removeShutdownHook(atExit);
    }

    SupervisedProcess process(Peer peer) {
        return processes.stream()
                .filter(process -> process.folder().peer().equals(peer))
                .findFirst()
                .orElseThrow();
    }

    private void startAll(Mode mode) throws IOException {
        for (SupervisedProcess process : processes) {
            process.start(mode);
        }
    }

    /** Each process has its own thread, so that one's slow copy does not delay another's fault. */
    private static @Nullable Void suffer(SupervisedProcess process, Day day, FaultPlan faults, DayClock clock)
            throws IOException, InterruptedException {
        int validator = process.folder().peer().validator();
        Conditions conditions = new Conditions(day.validators());
        for (int i = 0; i < faults.size(); i++) {
            Fault fault = faults.resolved(i);
            if (process.folder().isSpare()
                    && fault.action() == Fault.Action.FENCE
                    && fault.validators().contains(validator)) {
                clock.sleepUntilMs(fault.atMs() + SURELY_OFF_MS);
                for (int shard : fault.shards()) {
                    Files.write(process.folder().fenced(String.valueOf(shard)), new byte[0]);
                }
            }
            if (!fault.reaches(process.folder().peer().shard())) {
                continue;
            }
            clock.sleepUntilMs(fault.atMs());
            conditions.apply(fault);
            process.tell(new Handicap(
                    conditions.skewMs(validator),
                    conditions.extraSyncMs(validator),
                    conditions.lostIn1000(validator),
                    conditions.unheardBy(validator),
                    conditions.hungFrom(validator),
                    conditions.silent(validator),
                    conditions.lies(validator),
                    conditions.forgettingsMs(validator)));
            if (fault.validators().contains(validator)) {
                process.apply(fault);
            }
        }
        return null;
    }

    private static @Nullable Void throttle(SupervisedProcess process, DayClock clock) throws InterruptedException {
        while (true) {
            Thread.sleep(process.throttle(clock.nowMs()) ? THROTTLE_TICK_MS : SAMPLE_MS);
        }
    }

    private @Nullable Void measure(Day day, DayClock clock) throws InterruptedException {
        clock.sleepUntilMs(day.opensMs());
        long[] before = processes.stream().mapToLong(SupervisedProcess::cpuMs).toArray();
        // Samples thin out with time, so that those of a thousand processes stay small.
        for (long atMs = 0; atMs <= day.endsMs(); atMs += Math.max(SAMPLE_MS, atMs / 30)) {
            clock.sleepUntilMs(atMs);
            for (int i = 0; i < before.length; i++) {
                samples(processes.get(i)).put(clock.nowMs(), processes.get(i).cpuMs() - before[i]);
            }
        }
        return null;
    }

    private NavigableMap<Long, Long> samples(SupervisedProcess process) {
        return cpuMsByTime.computeIfAbsent(process, _ -> new ConcurrentSkipListMap<>());
    }

    private void retireAll() {
        CompletableFuture.allOf(
                        processes.stream().map(SupervisedProcess::retire).toArray(CompletableFuture[]::new))
                .join();
    }
}
