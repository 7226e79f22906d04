package gavel.rehearsal.cluster;

import gavel.core.host.Peer;
import gavel.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A local cluster of the validators that users run, which stays up after the command that started it. */
public record StandingCluster(ClusterFolder folder) {
    private static final long ROOM_FOR_BIDS = 100_000;
    private static final String DESK_HEAP = "-Xmx512m";
    private static final Pattern ADDRESS = Pattern.compile("http://\\S+\\R");
    private static final Duration STOP_WITHIN = Duration.ofSeconds(10);

    /** Opens the cluster that {@link #create} made in {@code dir}. */
    public static Optional<StandingCluster> open(Path dir) {
        ClusterFolder folder = new ClusterFolder(dir.toAbsolutePath());
        return Files.exists(folder.clusterFile()) ? Optional.of(new StandingCluster(folder)) : Optional.empty();
    }

    /** Makes a cluster in an empty folder and holds its ceremony. */
    public static StandingCluster create(Path dir, int validators, int threshold, int shards)
            throws IOException, InterruptedException {
        Folders.createEmpty(dir);
        try {
            ClusterFolder folder =
                    ClusterFolder.create(dir, validators, threshold, shards, Addresses.loopbackKeptBy(dir));
            List<Peer> peers = folder.processes(_ -> true);
            try (Supervisor supervisor = new Supervisor(folder, peers, JvmSizing.smallest())) {
                supervisor.holdCeremony();
            }
            return new StandingCluster(folder);
        } catch (IOException | RuntimeException e) {
            Folders.delete(dir);
            throw e;
        }
    }

    /**
     * Starts the processes that are not running, and waits until {@code ready}. If that fails they are stopped again.
     *
     * @param run a main class and its arguments, to which each process's config file is added
     */
    public void up(List<String> run, BooleanSupplier ready) throws IOException, InterruptedException {
        List<ProcessFolder> all = processes();
        Map<ProcessFolder, Process> started = new LinkedHashMap<>();
        try {
            for (ProcessFolder process : all) {
                if (running(process).isEmpty()) {
                    List<String> command = Stream.concat(
                                    run.stream(), Stream.of(process.config().toString()))
                            .toList();
                    Process spawned =
                            pidFile(process).spawn(JvmSizing.flags(all.size(), ROOM_FOR_BIDS), command, process.log());
                    started.put(process, spawned);
                }
            }
            Patience.await("the validators", () -> {
                for (Map.Entry<ProcessFolder, Process> one : started.entrySet()) {
                    if (!one.getValue().isAlive()) {
                        throw one.getKey().stopped();
                    }
                }
                return ready.getAsBoolean();
            });
        } catch (IOException | InterruptedException | RuntimeException e) {
            started.values().forEach(Process::destroyForcibly);
            throw e;
        }
    }

    /**
     * Starts a trader's desk, in place of any earlier one, to run until {@link #down}. Returns its address.
     *
     * @param run a main class and its arguments
     */
    public String openDesk(List<String> run) throws IOException, InterruptedException {
        deskPidFile().running().ifPresent(ProcessHandle::destroy);
        Path log = folder.dir().resolve("desk.log");
        // The address holds the desk's token.
        DurableFiles.writeSecret(log, new byte[0]);
        Process desk = deskPidFile().spawn(List.of(DESK_HEAP), run, log);
        Patience.await(
                "the desk",
                () -> !desk.isAlive() || ADDRESS.matcher(Files.readString(log)).find());
        Matcher address = ADDRESS.matcher(Files.readString(log));
        if (!address.find()) {
            throw new IOException("the desk stopped: see " + log);
        }
        return address.group().strip();
    }

    /** Stops every process, keeps the data, and says how many were running. */
    public int down() throws IOException, InterruptedException {
        List<ProcessHandle> running = allRunning();
        running.forEach(ProcessHandle::destroy);
        long startNs = System.nanoTime();
        Patience.await("the validators to stop", () -> {
            if (System.nanoTime() - startNs > STOP_WITHIN.toNanos()) {
                running.forEach(ProcessHandle::destroyForcibly);
            }
            return allRunning().isEmpty();
        });
        return running.size();
    }

    public List<ProcessFolder> processes() {
        return folder.processes(_ -> true).stream()
                .map(peer -> ProcessFolder.under(folder.dir(), peer))
                .toList();
    }

    public Optional<ProcessHandle> running(ProcessFolder process) {
        return pidFile(process).running();
    }

    private List<ProcessHandle> allRunning() {
        return Stream.concat(processes().stream().map(StandingCluster::pidFile), Stream.of(deskPidFile()))
                .flatMap(file -> file.running().stream())
                .toList();
    }

    private PidFile deskPidFile() {
        return new PidFile(folder.dir().resolve("desk-process.json"));
    }

    private static PidFile pidFile(ProcessFolder process) {
        return new PidFile(process.dir().resolve("process.json"));
    }
}
