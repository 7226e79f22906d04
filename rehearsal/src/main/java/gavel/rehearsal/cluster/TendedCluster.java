package gavel.rehearsal.cluster;

import gavel.core.host.Peer;
import gavel.node.Maintenance;
import gavel.node.NodeConfig;
import gavel.node.watch.Health;
import gavel.node.watch.Probe;
import gavel.protocol.Cluster;
import gavel.rehearsal.workload.Fault;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A local cluster of real processes, and what an administrator does to them one at a time. */
public final class TendedCluster implements AutoCloseable {
    private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("Total +\\d+ +(\\d+)");

    /** From the launch of a process until it votes, and until it holds all that it should. */
    public record Start(long votingMs, long refilledMs) {}

    private final ClusterFolder folder;
    private final List<Peer> peers;
    private final Supervisor supervisor;

    /** Holds the ceremony, and returns once every process is ready. */
    public TendedCluster(ClusterFolder folder, long bidsPerProcess) throws IOException, InterruptedException {
        this.folder = folder;
        this.peers = folder.processes(_ -> true);
        this.supervisor = new Supervisor(folder, peers, JvmSizing.flags(peers.size(), bidsPerProcess));
        try {
            supervisor.holdCeremony();
            supervisor.start();
            awaitAll();
        } catch (IOException | InterruptedException | RuntimeException e) {
            supervisor.close();
            throw e;
        }
    }

    public ClusterFolder folder() {
        return folder;
    }

    public List<Peer> peers() {
        return peers;
    }

    public void awaitAll() throws IOException, InterruptedException {
        for (Peer peer : peers) {
            await(peer, Health::ready);
        }
    }

    public void kill(Peer peer) throws IOException, InterruptedException {
        apply(peer, Fault.Action.KILL);
    }

    /** Empties a killed process's data folder. */
    public void wipe(Peer peer) throws IOException, InterruptedException {
        apply(peer, Fault.Action.WIPE);
    }

    /** Opens a killed process's store. */
    public Maintenance maintain(Peer peer) {
        return new Maintenance(NodeConfig.read(supervisor.process(peer).folder().config()));
    }

    public Start start(Peer peer) throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        apply(peer, Fault.Action.START);
        await(peer, Health::active);
        long votingNs = System.nanoTime() - startNs;
        await(peer, Health::ready);
        return new Start(votingNs / 1_000_000, (System.nanoTime() - startNs) / 1_000_000);
    }

    /** What is left after a full collection, by the JDK's own count. */
    public long liveHeapBytes(Peer peer) throws IOException {
        Process jcmd = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                        String.valueOf(supervisor.process(peer).pid()),
                        "GC.class_histogram")
                .redirectErrorStream(true)
                .start();
        String said = new String(jcmd.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        Matcher total = HISTOGRAM_TOTAL.matcher(said);
        if (!total.find()) {
            throw new IOException("jcmd did not count the heap of " + peer + ": " + said);
        }
        return Long.parseLong(total.group(1));
    }

    @Override
    public void close() {
        supervisor.close();
    }

    private void apply(Peer peer, Fault.Action action) throws IOException, InterruptedException {
        supervisor.process(peer).apply(new Fault(0, action, List.of(peer.validator()), List.of(), ""));
    }

    private void await(Peer peer, Predicate<Health> state) throws IOException, InterruptedException {
        Cluster cluster = folder.cluster();
        supervisor.await(
                "process " + peer,
                () -> Probe.ask(cluster, peer.validator(), peer.shard()) instanceof Probe.Answered answer
                        && state.test(answer.health()));
    }
}
