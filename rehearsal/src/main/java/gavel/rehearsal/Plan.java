package gavel.rehearsal;

import gavel.core.host.Peer;
import gavel.core.lane.ShardLimits;
import gavel.protocol.Cluster;
import gavel.protocol.Roster.Endpoint;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.Folders;
import gavel.rehearsal.cluster.JvmSizing;
import gavel.rehearsal.cluster.Supervisor;
import gavel.rehearsal.files.JsonFiles;
import gavel.rehearsal.load.Traders;
import gavel.rehearsal.workload.AccountRow;
import gavel.rehearsal.workload.Fault;
import gavel.rehearsal.workload.LotRow;
import gavel.rehearsal.workload.Workload;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A prepared rehearsal: one small folder, and all that the machines of a rehearsal have in common. It holds the
 * workload, the cluster's keys and the settings.
 *
 * @param workload as it is on that day
 * @param dayNumber which of the plan's days this is, counted from 1
 */
public record Plan(Path dir, Settings settings, Workload workload, int dayNumber) {
    private static final int VERSION = 1;

    /**
     * The content of {@code plan.json}.
     *
     * @param days how many are played on one cluster. Of a workload that is repeated, only the last day has the faults
     * @param bids of the largest
     * @param clockSlackMs how far the machines' clocks may be from each other
     * @param accountSeed the secret from which the accounts' keys are made, in hex
     */
    public record Settings(
            int version,
            long bids,
            int days,
            int loadHosts,
            boolean ownConnections,
            boolean noLinks,
            long clockSlackMs,
            List<String> jvmFlags,
            String accountSeed) {
        public Settings {
            if (version != VERSION) {
                throw new IllegalArgumentException("version " + version + " is not one that this program reads");
            }
            if (loadHosts < 1 || days < 1) {
                throw new IllegalArgumentException("a rehearsal needs a load host and a day");
            }
        }
    }

    /** What a person chooses of a rehearsal, beyond its workload. */
    public record Choices(
            int shards,
            int days,
            int loadHosts,
            boolean ownConnections,
            boolean noLinks,
            long clockSlackMs,
            List<String> jvmFlags) {
        public Choices {
            if (loadHosts < 1 || days < 1 || clockSlackMs < 0) {
                throw new IllegalArgumentException(
                        "a rehearsal needs a load host, a day, and a clock slack that is not negative");
            }
        }
    }

    /** Checks the whole workload, and makes a plan for it in an empty folder. The ceremony is still to be held. */
    public static Plan create(Path workloadDir, Path dir, Choices choices, Function<Peer, Endpoint> addresses)
            throws IOException {
        return create(List.of(workloadDir), dir, choices, addresses);
    }

    /** The same for several workloads in turn. Only the first is repeated, as often as the choices say. */
    public static Plan create(List<Path> workloadDirs, Path dir, Choices choices, Function<Peer, Endpoint> addresses)
            throws IOException {
        List<Workload> workloads = workloadDirs.stream().map(Workload::read).toList();
        Workload workload = workloads.getFirst();
        int days = choices.days() + workloads.size() - 1;
        long bids = 0;
        for (Workload each : workloads) {
            bids = Math.max(bids, each.check());
            requireFit(each, workload, choices.shards(), days);
        }
        if (workloads.subList(0, workloads.size() - 1).stream().anyMatch(Workload::needsSpares)) {
            throw new IllegalArgumentException("only a plan's last day can fence machines, which stay off");
        }
        Folders.createEmpty(dir);
        for (int i = 0; i < workloads.size(); i++) {
            Path copy = i == 0 ? dir.resolve("workload") : furtherDay(dir, choices.days() + i);
            workloads.get(i).writeWithoutBids(copy);
            if (Files.exists(workloadDirs.get(i).resolve("bids.csv"))) {
                Files.copy(workloadDirs.get(i).resolve("bids.csv"), copy.resolve("bids.csv"));
            }
        }
        ClusterFolder cluster = ClusterFolder.create(
                dir.resolve("cluster"),
                workload.day().validators(),
                workload.day().threshold(),
                choices.shards(),
                addresses);
        if (workloads.stream().anyMatch(Workload::needsSpares)) {
            cluster.placeSpares(addresses);
        }
        byte[] seed = new byte[Digest.SIZE];
        new SecureRandom().nextBytes(seed);
        JsonFiles.write(
                dir.resolve("plan.json"),
                new Settings(
                        VERSION,
                        bids,
                        days,
                        choices.loadHosts(),
                        choices.ownConnections(),
                        choices.noLinks(),
                        choices.clockSlackMs(),
                        choices.jvmFlags(),
                        HexFormat.of().formatHex(seed)));
        return read(dir);
    }

    private static void requireFit(Workload workload, Workload first, int shards, int days) {
        if (workload.faults().stream().flatMap(fault -> fault.shards().stream()).anyMatch(shard -> shard >= shards)) {
            throw new IllegalArgumentException("faults.csv names a shard past the last, which is " + (shards - 1));
        }
        if (days > 1 && workload.lots().stream().anyMatch(LotRow::isDivisible)) {
            throw new IllegalArgumentException("a day with divisible lots needs a plan of its own");
        }
        if (workload.day().validators() != first.day().validators()
                || workload.day().threshold() != first.day().threshold()
                || !names(workload).equals(names(first))) {
            throw new IllegalArgumentException("the days of one plan need the same validators, threshold and accounts");
        }
    }

    private static List<String> names(Workload workload) {
        return workload.accounts().stream().map(AccountRow::name).toList();
    }

    private static Path furtherDay(Path dir, int number) {
        return dir.resolve("workload-" + number);
    }

    /** The first day. */
    public static Plan read(Path dir) {
        Settings settings = JsonFiles.read(dir.resolve("plan.json"), Settings.class);
        return new Plan(dir.toAbsolutePath(), settings, Workload.read(dir.resolve("workload")), 1).onDay(1);
    }

    public Plan onDay(int number) {
        if (number < 1 || number > settings.days()) {
            throw new IllegalArgumentException("the plan's days are 1 to " + settings.days() + ", not " + number);
        }
        if (Files.exists(furtherDay(dir, number))) {
            return new Plan(dir, settings, Workload.read(furtherDay(dir, number)), number);
        }
        Workload first = Workload.read(dir.resolve("workload"));
        boolean isRepeated = number < settings.days() && !Files.exists(furtherDay(dir, number + 1));
        return new Plan(dir, settings, isRepeated ? first.withFaults(List.of()) : first, number);
    }

    /** Rewrites the folder for other machines. The ceremony must be over. */
    public void move(Function<Peer, Endpoint> addresses, int loadHosts) throws IOException {
        Settings moved = new Settings(
                VERSION,
                settings.bids(),
                settings.days(),
                loadHosts,
                settings.ownConnections(),
                settings.noLinks(),
                settings.clockSlackMs(),
                settings.jvmFlags(),
                settings.accountSeed());
        cluster().move(addresses);
        if (!cluster().spares().isEmpty()) {
            cluster().placeSpares(addresses);
        }
        JsonFiles.write(dir.resolve("plan.json"), moved);
    }

    /** What this day calls one of its own things, such as its auction or a report. */
    String named(String name) {
        return dayNumber == 1 ? name : "day-" + dayNumber + "-" + name;
    }

    public ClusterFolder cluster() {
        return new ClusterFolder(dir.resolve("cluster"));
    }

    /** About how many entries the validators must hold: the day's bids, and what the greedy and the liars get in. */
    long entries() {
        long room = (long) ShardLimits.ENTRIES_PER_SHARD * cluster().roster().shards();
        int validators = workload.day().validators();
        long greedy =
                workload.accounts().stream().mapToLong(AccountRow::greedyBids).sum();
        long fillers = workload.faults().stream()
                .filter(Fault::fillsLanes)
                .mapToLong(
                        fault -> fault.validators().size() + fault.afterLeader().size())
                .sum();
        return settings.bids() + Math.min(room, greedy * validators + room * fillers / validators);
    }

    /** A supervisor for the processes on some hosts, which are all this machine, in the cluster's folder or a copy. */
    public Supervisor supervisor(ClusterFolder folder, Predicate<String> onHost) throws IOException {
        List<Peer> peers = cluster().processes(onHost);
        if (peers.isEmpty()) {
            throw new IllegalArgumentException("the plan has no validator on that host");
        }
        List<String> flags = new ArrayList<>(
                JvmSizing.flags(peers.size(), entries() / cluster().roster().shards()));
        flags.addAll(settings.jvmFlags());
        Supervisor supervisor = new Supervisor(folder, peers, flags);
        supervisor.beginEarlyLies(workload());
        return supervisor;
    }

    /** Holds the ceremony of the validators whose first shard is on some hosts, which are all this machine. */
    public void holdCeremony(Predicate<String> onHost) throws IOException, InterruptedException {
        List<Peer> peers = cluster().processes(onHost).stream()
                .filter(peer -> peer.shard() == 0)
                .toList();
        try (Supervisor supervisor = new Supervisor(cluster(), peers, JvmSizing.smallest())) {
            supervisor.holdCeremony();
        }
    }

    Traders traders(Cluster cluster) {
        return new Traders(cluster, Digest.fromHex(settings.accountSeed()), workload.accounts());
    }
}
