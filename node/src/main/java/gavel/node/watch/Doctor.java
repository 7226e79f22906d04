package gavel.node.watch;

import com.sun.management.OperatingSystemMXBean;
import gavel.client.Network;
import gavel.client.Outage;
import gavel.core.host.Peer;
import gavel.core.lane.ShardLimits;
import gavel.node.Jvm;
import gavel.node.NodeConfig;
import gavel.node.Release;
import gavel.node.keys.KeyFolder;
import gavel.node.store.DiskStore;
import gavel.node.watch.Finding.Level;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.Presence;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks one process from outside, whether or not it is running. It changes nothing. */
public final class Doctor {
    private static final long GIB = 1L << 30;
    /** About what five standard days take. */
    private static final long LOW_DISK_BYTES = 5 * GIB;

    private static final Duration SLOW_SYNC = Duration.ofMillis(20);
    private static final Duration EXPIRING = Duration.ofDays(30);

    private final NodeConfig config;
    private final Cluster cluster;
    private final KeyFolder keys;
    private final Peer self;
    private final List<Finding> findings = new ArrayList<>();

    private interface Check {
        void run() throws IOException;
    }

    private Doctor(NodeConfig config) {
        this.config = config;
        this.cluster = ClusterFile.read(config.cluster());
        this.keys = KeyFolder.open(config.keys());
        this.self = config.peerIn(cluster, keys);
    }

    public static List<Finding> examine(NodeConfig config) {
        Doctor doctor = new Doctor(config);
        doctor.attempt("share", doctor::checkShare);
        doctor.attempt("certificate", doctor::checkCertificate);
        doctor.checkDisk();
        List<Probe> all = Probe.shard(doctor.cluster, config.shard());
        int validator = doctor.self.validator();
        // Its peers may know the process at another machine.
        Probe own = Probe.ask(
                doctor.cluster,
                validator,
                config.shard(),
                new Address(config.endpoint()).in(doctor.cluster.roster(), validator, config.shard()));
        List<Probe> others =
                all.stream().filter(probe -> probe.validator() != validator).toList();
        doctor.checkMachine();
        doctor.checkProcess(own);
        answered(List.of(own))
                .forEach(process -> doctor.checkHeap(process.health().capacity()));
        answered(List.of(own)).forEach(process -> doctor.checkWarmth(process.health()));
        Jvm.whyNoVectors().ifPresent(cause -> doctor.find("java", Level.FAIL, "%s", cause));
        doctor.checkPeers(own, others);
        doctor.checkQuorums();
        doctor.checkUplinks(all);
        doctor.checkClock(others);
        doctor.checkVersions(all);
        return List.copyOf(doctor.findings);
    }

    private void attempt(String check, Check body) {
        try {
            body.run();
        } catch (IOException | UncheckedIOException e) {
            find(check, Level.FAIL, "%s", e);
        } catch (IllegalArgumentException e) {
            find(check, Level.FAIL, "%s", String.valueOf(e.getMessage()));
        }
    }

    private void checkShare() throws IOException {
        keys.share(cluster);
        try (Stream<Path> files = Files.list(keys.path())) {
            for (Path file : files.filter(Presence::isFile).toList()) {
                if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(file))
                        .endsWith("------")) {
                    find("share", Level.FAIL, "others can use %s; run chmod 600 on it", file);
                    return;
                }
            }
        }
        find("share", Level.OK, "it is share %d of the key of cluster %s", self.validator(), cluster.id());
    }

    private void checkCertificate() {
        Instant end = keys.tls().x509().getNotAfter().toInstant();
        boolean expiring = end.isBefore(Instant.now().plus(EXPIRING));
        find(
                "certificate",
                expiring ? Level.WARN : Level.OK,
                "its key is the pinned one; browsers take it until %s",
                end);
    }

    private void checkDisk() {
        findings.add(within(DiskStore.STALLED, this::measureDisk));
    }

    /** A call to a disk that hangs cannot be interrupted, so it is left behind on a thread of its own. */
    static Finding within(Duration limit, Callable<Finding> diskCheck) {
        FutureTask<Finding> check = new FutureTask<>(diskCheck);
        Thread.ofPlatform().name("doctor-disk").daemon().start(check);
        try {
            return check.get(limit.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
            return new Finding("disk", Level.FAIL, "a few synced writes have not ended in " + limit.toSeconds() + " s");
        } catch (ExecutionException e) {
            Throwable cause = e.getCause();
            return new Finding(
                    "disk",
                    Level.FAIL,
                    cause instanceof IllegalArgumentException
                            ? String.valueOf(cause.getMessage())
                            : String.valueOf(cause));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }

    private Finding measureDisk() throws IOException {
        NodeConfig.requireApart(config.keys(), config.data());
        if (!Presence.isFolder(config.data())) {
            return new Finding(
                    "disk", Level.WARN, config.data() + " does not exist; the process will refill it from its peers");
        }
        long free = Files.getFileStore(config.data()).getUsableSpace();
        long syncNs = medianSyncNs();
        Level level =
                free < GIB ? Level.FAIL : free < LOW_DISK_BYTES || syncNs > SLOW_SYNC.toNanos() ? Level.WARN : Level.OK;
        return new Finding(
                "disk",
                level,
                "%.1f GiB are free, and a synced write takes %.1f ms".formatted((double) free / GIB, syncNs / 1e6));
    }

    private long medianSyncNs() throws IOException {
        long[] tookNs = new long[9];
        Path probe = Files.createTempFile(config.data(), "doctor", ".tmp");
        try {
            for (int i = 0; i < tookNs.length; i++) {
                long startNs = System.nanoTime();
                Files.write(probe, new byte[4096 * (i + 1)]);
                DurableFiles.sync(probe);
                tookNs[i] = System.nanoTime() - startNs;
            }
        } finally {
            Files.delete(probe);
        }
        Arrays.sort(tookNs);
        return tookNs[tookNs.length / 2];
    }

    private void checkMachine() {
        long memory =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        int cores = Runtime.getRuntime().availableProcessors();
        find(
                "machine",
                memory >= Capacity.MEMORY_NEEDED_BYTES && cores >= Capacity.CORES_NEEDED ? Level.OK : Level.WARN,
                "it has %.1f GiB of memory and %d cores; a full shard of %,d entries needs 4 GB, and %d cores to open in 15 s",
                (double) memory / GIB,
                cores,
                ShardLimits.ENTRIES_PER_SHARD,
                Capacity.CORES_NEEDED);
    }

    private void checkHeap(Capacity capacity) {
        if (capacity.entries() >= ShardLimits.ENTRIES_PER_SHARD) {
            find("heap", Level.OK, "it holds a full shard");
        } else {
            find(
                    "heap",
                    Level.WARN,
                    "it holds %,d of a shard's %,d entries, and may run out if its peers take more; give it -Xmx2800m",
                    capacity.entries(),
                    ShardLimits.ENTRIES_PER_SHARD);
        }
    }

    private void checkProcess(Probe own) {
        if (!(own instanceof Probe.Answered(var _, Health health, var _))) {
            find("process", Level.FAIL, "it does not answer: %s", describe(own));
        } else if (health.isSuperseded()) {
            find("process", Level.FAIL, "it %s", Health.SUPERSEDED);
        } else if (!health.active() && health.awaitedMachine().isPresent()) {
            find(
                    "process",
                    Level.FAIL,
                    "it is recovering, which needs %d others and its old machine, at %s. If that is off for good, stop this process and give 'gavel validator replace --gone'",
                    cluster.quorum() - 1,
                    health.awaitedMachine().get());
        } else if (!health.active()) {
            find(
                    "process",
                    Level.FAIL,
                    "it is recovering, which needs %d others to be up, or all at a further shard's first start",
                    cluster.quorum() - 1);
        } else if (health.sealedEarly().isPresent()) {
            find(
                    "process",
                    Level.FAIL,
                    "it %s",
                    Health.explainEarlySeal(health.sealedEarly().get()));
        } else if (health.outgrown()) {
            find("process", Level.FAIL, "it %s", Health.OUTGROWN);
        } else if (health.diskStalled()) {
            find("process", Level.FAIL, "it %s", Health.STALLED);
        } else if (health.voting() < health.quorum()) {
            find(
                    "process",
                    Level.FAIL,
                    "it hears %d voting, itself included, and needs %d",
                    health.voting(),
                    health.quorum());
        } else if (health.lacksLog()) {
            find(
                    "process",
                    Level.FAIL,
                    "it cannot confirm its log with the first shard, so traders cannot bid through it");
        } else if (health.refilling()) {
            find("process", Level.WARN, "it is voting, and still fetching what it missed or lost");
        } else {
            find("process", Level.OK, "it is voting, at log height %d", health.logHeight());
        }
    }

    private void checkWarmth(Health health) {
        Level level = switch (health.warmth()) {
            case WARM -> Level.OK;
            case UNDER_WAY -> Level.WARN;
            case SKIPPED -> isTrial(health) ? Level.WARN : Level.FAIL;
            case PUT_OFF, FAILED -> Level.FAIL;
        };
        find("warm-up", level, "%s", health.warmth().explanation());
    }

    /** A cluster on one machine, with heaps too small to warm up, will never meet a rush. */
    private boolean isTrial(Health health) {
        long hosts = cluster.roster().members().stream()
                .map(member -> member.endpoints().getFirst().host())
                .distinct()
                .count();
        return hosts == 1 && health.capacity().entries() < ShardLimits.entriesIn(Warmth.LEAST_HEAP_BYTES);
    }

    private void checkPeers(Probe own, List<Probe> others) {
        List<Health> ready = healths(others).stream()
                .filter(health -> health.ready() && health.speaksOurProtocol())
                .toList();
        int voting = ready.size();
        List<Probe> silent =
                others.stream().filter(Probe.Silent.class::isInstance).toList();
        boolean down = answered(List.of(own))
                .anyMatch(process -> process.health().sealedEarly().isPresent()
                        || process.health().outgrown()
                        || process.health().diskStalled());
        boolean enough = voting + (down ? 0 : 1) >= cluster.quorum();
        boolean leavesQuorum = hearEachOther(ready);
        find(
                "peers",
                !enough
                        ? Level.FAIL
                        : voting < others.size() || (voting >= cluster.quorum() && !leavesQuorum)
                                ? Level.WARN
                                : Level.OK,
                "%d of %d others are ready, %s",
                voting,
                others.size(),
                leavesQuorum
                        ? "so stopping this one leaves a quorum"
                        : (voting < cluster.quorum() ? "" : "but too few hear each other, ")
                                + "so stopping this one leaves no quorum");
        answered(others)
                .forEach(peer -> peer.health()
                        .sealedEarly()
                        .ifPresent(auction ->
                                find("peers", Level.WARN, "%s %s", name(peer), Health.explainEarlySeal(auction))));
        silent.forEach(peer -> find("peers", Level.WARN, "%s does not answer: %s", name(peer), describe(peer)));
        if (own instanceof Probe.Answered(var _, Health health, var _)) {
            // Another protocol is no firewall's fault, and has its own finding.
            String cutOff = names(
                    others,
                    peer -> peer.health().protocol() == health.protocol()
                            && (!hears(health, peer.validator()) || !hears(peer.health(), self.validator())));
            if (!cutOff.isEmpty()) {
                find(
                        "peers",
                        Level.WARN,
                        "the peer ports do not connect this process with %s; check firewalls",
                        cutOff);
            }
        }
    }

    /** Whether a quorum of these each hear a quorum among themselves. */
    private boolean hearEachOther(List<Health> ready) {
        Set<Integer> group = ready.stream().map(Health::validator).collect(Collectors.toSet());
        List<Health> hearing = ready.stream()
                .filter(health ->
                        1 + group.stream().filter(other -> hears(health, other)).count() >= cluster.quorum())
                .toList();
        return !hearing.isEmpty() && (hearing.size() == ready.size() || hearEachOther(hearing));
    }

    /** Every shard's, since one without a quorum holds up all. */
    private void checkQuorums() {
        try (Network network = new Network(cluster)) {
            Outage.find(network.client()).forEach(outage -> find("peers", Level.FAIL, "%s", outage));
        }
    }

    private void checkUplinks(List<Probe> all) {
        Health.unreachedByAll(answered(all).map(Probe.Answered::health).toList())
                .ifPresent(above -> find(
                        "peers",
                        Level.FAIL,
                        "no process of this shard reaches shard %d, so no auction can open; check firewalls",
                        above));
    }

    private void checkClock(List<Probe> others) {
        long[] aheadMs = answered(others)
                .mapToLong(peer -> peer.ahead().toMillis())
                .sorted()
                .toArray();
        if (aheadMs.length == 0) {
            find("clock", Level.WARN, "no peer answers, so there is nothing to compare it with");
            return;
        }
        long medianMs = aheadMs[aheadMs.length / 2];
        long mostMs = Health.MAX_SKEW.toMillis();
        find(
                "clock",
                Math.abs(medianMs) > mostMs ? Level.FAIL : Level.OK,
                "it is %d ms %s the peers' median",
                Math.abs(medianMs),
                medianMs > 0 ? "behind" : "ahead of");
        String strays = names(others, peer -> Math.abs(peer.ahead().toMillis() - medianMs) > mostMs);
        if (!strays.isEmpty()) {
            find("clock", Level.WARN, "more than %d ms from the median: %s", mostMs, strays);
        }
    }

    private void checkVersions(List<Probe> all) {
        String foreign = names(all, peer -> !peer.health().speaksOurProtocol());
        String different = names(all, peer -> !peer.health().release().equals(Release.VERSION));
        if (!foreign.isEmpty()) {
            find(
                    "versions",
                    Level.FAIL,
                    "another protocol than that of release %s is spoken by %s; install the same release on all validators",
                    Release.VERSION,
                    foreign);
        } else if (!different.isEmpty()) {
            find("versions", Level.WARN, "a release other than %s is run by %s", Release.VERSION, different);
        } else {
            find("versions", Level.OK, "all that answer run release %s", Release.VERSION);
        }
    }

    private static List<Health> healths(List<Probe> probes) {
        return answered(probes).map(Probe.Answered::health).toList();
    }

    private static boolean hears(Health health, int validator) {
        return health.peers().stream().anyMatch(peer -> peer.validator() == validator && peer.alive());
    }

    private static Stream<Probe.Answered> answered(List<Probe> probes) {
        return probes.stream().filter(Probe.Answered.class::isInstance).map(Probe.Answered.class::cast);
    }

    private static String describe(Probe probe) {
        return probe instanceof Probe.Silent silent ? silent.problem() : "";
    }

    private String names(List<Probe> probes, Predicate<Probe.Answered> which) {
        return answered(probes).filter(which).map(this::name).collect(Collectors.joining(", "));
    }

    private String name(Probe probe) {
        return cluster.roster().member(probe.validator()).name();
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void find(String check, Level level, String format, Object... values) {
        findings.add(new Finding(check, level, format.formatted(values)));
    }
}
