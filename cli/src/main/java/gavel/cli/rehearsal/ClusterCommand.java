package gavel.cli.rehearsal;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.cli.Gavel;
import gavel.core.host.Peer;
import gavel.node.watch.Probe;
import gavel.node.web.Board;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.api.Status;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.StandingCluster;
import gavel.rehearsal.load.Observer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "cluster",
        description = "Run a cluster of validator processes on this machine, to try things on.",
        footerHeading = "%nExample:%n",
        footer = "  gavel cluster up --validators 4",
        subcommands = {ClusterCommand.Up.class, ClusterCommand.Show.class, ClusterCommand.Down.class})
public final class ClusterCommand {
    /** Where the cluster's keys, data and logs are. */
    static final class Place {
        @Option(names = "--dir", paramLabel = "DIR", description = "The cluster's folder. Default: ${DEFAULT-VALUE}.")
        Path dir = Path.of("gavel-cluster");

        StandingCluster existing() {
            return StandingCluster.open(dir)
                    .orElseThrow(() -> new IllegalArgumentException(
                            "there is no cluster in " + dir + ". Start one with: gavel cluster up"));
        }

        /** Starts what is not running, after making the cluster if there is none. */
        StandingCluster up(ClusterSize size, int shards, Consumer<String> note)
                throws IOException, InterruptedException {
            if (StandingCluster.open(dir).isEmpty()) {
                note.accept("Holding the key ceremony of " + size.validators + " validators...");
                StandingCluster.create(dir, size.validators, size.threshold(), shards);
            }
            StandingCluster cluster = existing();
            note.accept("Starting " + cluster.processes().size() + " processes...");
            try (Observer observer = new Observer(cluster.folder().cluster())) {
                Readiness readiness = new Readiness(cluster.folder().cluster(), observer::allReady);
                cluster.up(List.of(Gavel.class.getName(), "validator", "run"), readiness);
                readiness
                        .down()
                        .forEach(health -> note.accept("Validator %d of shard %d runs, but takes no bids: %s."
                                .formatted(health.validator(), health.shard(), health.describe())));
            }
            return cluster;
        }
    }

    @Command(
            name = "up",
            description =
                    "Start the cluster. The first time, make it and hold its key ceremony; after that its size is fixed.",
            footer = "  gavel cluster up --validators 4")
    static final class Up extends Action {
        @Mixin
        private Place place = new Place();

        @Mixin
        private ClusterSize size = new ClusterSize();

        @Option(names = "--shards", paramLabel = "N", description = "Processes for each validator. Default: 1.")
        private int shards = 1;

        @Override
        protected Exit run() throws Exception {
            ClusterFolder folder = place.up(size, shards, this::note).folder();
            Cluster cluster = folder.cluster();
            print(
                    Map.of(
                            "cluster",
                            folder.clusterFile().toString(),
                            "exchangeKey",
                            folder.exchangeKeyFile().toString()),
                    out -> {
                        out.printf("%d validators are up, with a quorum of %d.%n", cluster.size(), cluster.quorum());
                        out.println("Board:          " + Board.address(cluster, 1));
                        out.println("Cluster file:   " + folder.clusterFile());
                        out.println("Exchange's key: " + folder.exchangeKeyFile());
                    });
            return Exit.OK;
        }
    }

    @Command(
            name = "status",
            description = "Show each process. Exits 3 unless every shard has a quorum that votes.",
            footer = "  gavel cluster status")
    static final class Show extends Action {
        @Mixin
        private Place place = new Place();

        /** @param voting whether it can give receipts, which a process that is still refilling can */
        record Line(int validator, int shard, long pid, String address, String state, boolean voting, boolean leader) {}

        @Override
        protected Exit run() {
            StandingCluster standing = place.existing();
            Cluster cluster = standing.folder().cluster();
            List<Line> lines;
            try (Observer observer = new Observer(cluster)) {
                List<CompletableFuture<Line>> asked = standing.processes().stream()
                        .map(process -> observer.status(process.peer())
                                .thenApplyAsync(
                                        status -> line(cluster, process.peer(), standing.running(process), status),
                                        Thread::startVirtualThread))
                        .toList();
                lines = asked.stream().map(CompletableFuture::join).toList();
            }
            print(Map.of("processes", lines), out -> {
                out.println("validator  shard      pid  address                  state");
                lines.forEach(line -> out.printf(
                        "%9d  %5d  %7s  %-23s  %s%s%n",
                        line.validator(),
                        line.shard(),
                        line.pid() == 0 ? "-" : line.pid(),
                        line.address(),
                        line.state(),
                        line.leader() ? ", leads the log" : ""));
            });
            boolean quorum = IntStream.range(0, cluster.shards())
                    .allMatch(shard -> lines.stream()
                                    .filter(line -> line.shard() == shard && line.voting())
                                    .count()
                            >= cluster.quorum());
            return quorum ? Exit.OK : Exit.UNAVAILABLE;
        }

        private static Line line(Cluster cluster, Peer peer, Optional<ProcessHandle> process, Optional<Status> status) {
            Roster.Endpoint endpoint =
                    cluster.roster().member(peer.validator()).endpoints().get(peer.shard());
            return new Line(
                    peer.validator(),
                    peer.shard(),
                    process.map(ProcessHandle::pid).orElse(0L),
                    endpoint.apiUrl(),
                    status.isPresent()
                                    && Probe.ask(cluster, peer.validator(), peer.shard())
                                            instanceof Probe.Answered answer
                            ? answer.health().describe()
                            : process.isPresent() ? "not answering" : "stopped",
                    status.filter(Status::ready).isPresent(),
                    peer.shard() == 0
                            && status.filter(said -> said.leader() == peer.validator())
                                    .isPresent());
        }
    }

    @Command(
            name = "down",
            description = "Stop every process. The folder stays, and up starts it again.",
            footer = "  gavel cluster down")
    static final class Down extends Action {
        @Mixin
        private Place place = new Place();

        @Override
        protected Exit run() throws Exception {
            int stopped = place.existing().down();
            print(Map.of("stopped", stopped), out -> out.println("Stopped " + stopped + " processes."));
            return Exit.OK;
        }
    }
}
