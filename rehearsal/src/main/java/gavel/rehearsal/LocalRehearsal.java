package gavel.rehearsal;

import gavel.protocol.Listing;
import gavel.rehearsal.check.Findings;
import gavel.rehearsal.check.Slice;
import gavel.rehearsal.check.SliceCheck;
import gavel.rehearsal.check.Timeline;
import gavel.rehearsal.check.Verdict;
import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.cluster.FaultPlan;
import gavel.rehearsal.cluster.Resources;
import gavel.rehearsal.cluster.ScratchFolder;
import gavel.rehearsal.cluster.Supervisor;
import gavel.rehearsal.files.JsonFiles;
import gavel.rehearsal.load.DayClock;
import gavel.rehearsal.load.LoadHost;
import gavel.rehearsal.load.Muster;
import gavel.rehearsal.record.DayRecord;
import gavel.rehearsal.workload.Fault;
import gavel.rehearsal.workload.Workload;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A whole rehearsal on this machine. */
public final class LocalRehearsal {
    /** One machine has one clock. This covers reading it twice, and its being corrected meanwhile. */
    private static final long CLOCK_SLACK_MS = 5;

    private LocalRehearsal() {}

    /**
     * Replays a workload on a fresh cluster, writes the record to {@code out}, and leaves nothing else behind.
     *
     * @param scratch where the validators' folders are while they run
     * @param room what this machine has. A day that cannot fit is refused before any process starts
     */
    public static Verdict run(
            Path workload,
            Path out,
            Path scratch,
            int shards,
            boolean ownConnections,
            boolean noLinks,
            List<String> jvmFlags,
            Resources room,
            Consumer<String> progress)
            throws Exception {
        try (ScratchFolder work = new ScratchFolder(scratch)) {
            Plan.Choices choices = new Plan.Choices(shards, 1, 1, ownConnections, noLinks, CLOCK_SLACK_MS, jvmFlags);
            Plan plan = Plan.create(workload, work.dir().resolve("plan"), choices, Addresses.loopback());
            requireRoom(room, plan, shards, progress);
            Files.createDirectories(out);
            Files.deleteIfExists(out.resolve("summary.json"));
            try (Supervisor supervisor = plan.supervisor(plan.cluster(), _ -> true)) {
                try {
                    supervisor.start();
                    supervisor.await(
                            "the ceremony", () -> Files.exists(plan.cluster().clusterFile()));
                    progress.accept("The key ceremony of %d validators is over."
                            .formatted(plan.workload().day().validators()));
                    return day(plan, supervisor, out, progress);
                } finally {
                    supervisor.copyLogs(out.resolve("logs"), Integer.MAX_VALUE);
                }
            }
        }
    }

    private static void requireRoom(Resources room, Plan plan, int shards, Consumer<String> progress) {
        Plan.Settings settings = plan.settings();
        int validators = plan.workload().day().validators();
        room.requireMemory(validators, shards, plan.entries(), settings.jvmFlags(), progress);
        if (settings.ownConnections() || plan.workload().isReal()) {
            room.requireFiles(
                    plan.workload().accounts().size(),
                    validators,
                    plan.workload().day().threshold(),
                    progress);
        }
    }

    private static Verdict day(Plan plan, Supervisor supervisor, Path out, Consumer<String> progress) throws Exception {
        try (Parts parts = new Parts(plan, progress);
                LoadHost load = parts.loadHost(0)) {
            supervisor.await("the validators", parts.observer()::allReady);
            parts.enrol(Muster.WARM_WITHIN);
            load.connect();
            Listing listing = parts.list(Optional.empty());
            DayClock clock = new DayClock(listing.closeNs());
            List<Integer> everyone = IntStream.rangeClosed(
                            1, plan.workload().day().validators())
                    .boxed()
                    .toList();
            FaultPlan faults = new FaultPlan(
                    plan.workload(),
                    clock,
                    Long.MAX_VALUE,
                    () -> parts.observer().leader(everyone));
            DayRecord record = parts.replay(
                    load,
                    listing,
                    clock,
                    faults,
                    supervisor.follow(plan.workload().day(), faults, clock));
            Parts.HostReport host = new Parts.HostReport(faults.resolved(), supervisor.usage());
            progress.accept("Writing and checking the record.");
            record.write(out);
            Fault.write(out.resolve("faults.csv"), faults.resolved());
            Verdict verdict = Reports.merge(plan, List.of(parts.check(0, load, record, faults)), List.of(host));
            JsonFiles.write(out.resolve("summary.json"), verdict);
            return verdict;
        }
    }

    /** Checks a record again, as one slice. It gives no CPU figure. */
    public static Verdict check(Path workloadDir, Path recordDir, int shards) {
        Workload workload = Workload.read(workloadDir);
        Path applied = recordDir.resolve("faults.csv");
        Timeline timeline = new Timeline(
                workload.day(),
                Files.exists(applied) ? Fault.read(applied, workload.day().validators()) : workload.faults());
        Findings findings =
                SliceCheck.run(Slice.whole(workload), DayRecord.read(recordDir), timeline, shards, CLOCK_SLACK_MS);
        return Verdict.merge(timeline, List.of(findings), List.of(), false, CLOCK_SLACK_MS);
    }
}
