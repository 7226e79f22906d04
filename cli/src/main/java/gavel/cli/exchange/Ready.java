package gavel.cli.exchange;

import gavel.cli.ClusterAction;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.TableOptions;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Times;
import gavel.client.sheet.Report;
import gavel.core.Peer;
import gavel.core.lane.Limits;
import gavel.node.watch.Capacity;
import gavel.node.watch.Health;
import gavel.node.watch.Probe;
import gavel.protocol.Cluster;
import gavel.protocol.api.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "ready",
        description = "Ask every validator whether it can take bids and open them. Exits with 3 unless a quorum can.",
        footer = "  gavel exchange ready")
final class Ready extends ClusterAction {
    private static final int PATIENCE_SECONDS = 4;
    private static final String READY = "ready";
    private static final String RECOVERING = "recovering";
    private static final String REFILLING = "refilling";
    private static final String UNREACHABLE = "unreachable";

    /** One process's own word. Its clock is compared with this machine's. */
    record Readiness(
            int validator,
            String name,
            int shard,
            String state,
            Optional<Integer> hears,
            Optional<Long> clockAheadMs,
            Optional<Capacity> capacity) {}

    private record Heard(Readiness said, Optional<Health> health) {}

    /** How many validators are ready, and how many could open a full shard, each in the shard that has fewest. */
    record Shown(int ready, int needed, int entriesPerShard, int largeEnough, List<Readiness> processes) {}

    @Mixin
    private TableOptions table;

    @Override
    protected Exit run(Client client) {
        Cluster cluster = client.cluster();
        var successor = client.reader().successor();
        List<CompletableFuture<Heard>> asked = new ArrayList<>();
        for (int validator = 1; validator <= cluster.size(); validator++) {
            for (int shard = 0; shard < cluster.shards(); shard++) {
                asked.add(ask(client, validator, shard)
                        .thenApplyAsync(said -> withHealth(cluster, said), Thread::startVirtualThread));
            }
        }
        List<Heard> heard = Futures.await(Futures.all(asked));
        List<Readiness> processes =
                heard.stream().map(process -> explained(process, heard)).toList();
        int ready = fewest(cluster, processes, process -> process.state().equals(READY));
        int largeEnough = fewest(
                cluster,
                processes,
                process -> process.capacity().filter(Capacity::suffices).isPresent());
        int spare = ready - cluster.quorum();
        int working =
                fewest(cluster, processes, process -> List.of(READY, REFILLING).contains(process.state()));
        String shortfall = working >= cluster.quorum()
                ? "it works only with some that are still refilling"
                : "no auction can be opened, and bids may get no receipts";
        // A cluster that is not ready anyway may have too few validators up to say whether it has handed over.
        Futures.await(
                        spare >= 0
                                ? successor
                                : successor
                                        .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                                        .exceptionally(_ -> Optional.empty()))
                .ifPresent(heir -> {
                    throw new Failure(
                            Exit.FAILED,
                            "this cluster has handed over to cluster " + heir + ": use that one's cluster file");
                });
        Report<Readiness> report = new Report<Readiness>()
                .column("validator", Readiness::validator)
                .column("name", Readiness::name)
                .column("shard", Readiness::shard)
                .column("state", Readiness::state)
                .column("hears", Readiness::hears)
                .column("clock_ahead_ms", Readiness::clockAheadMs)
                .column("holds_entries", process -> process.capacity().map(Capacity::entries))
                .column("cores", process -> process.capacity().map(Capacity::cores));
        table.print(
                this,
                new Shown(ready, cluster.quorum(), Limits.ENTRIES_PER_SHARD, largeEnough, processes),
                report,
                processes,
                "%d of %d validators are ready, and %d are needed: %s. A shard takes %,d entries, and %d have the memory and cores for that."
                        .formatted(
                                ready,
                                cluster.size(),
                                cluster.quorum(),
                                spare >= 0 ? spare + " to spare" : shortfall,
                                Limits.ENTRIES_PER_SHARD,
                                largeEnough));
        return spare >= 0 ? Exit.OK : Exit.UNAVAILABLE;
    }

    /** Asks twice, so that the handshake does not count against the clock. */
    private static CompletableFuture<Readiness> ask(Client client, int validator, int shard) {
        String name = client.cluster().roster().member(validator).name();
        return client.reader()
                .status(validator, shard)
                .thenCompose(_ -> {
                    long sentNs = Times.nowNs();
                    return client.reader()
                            .status(validator, shard)
                            .thenApply(status -> new Readiness(
                                    validator,
                                    name,
                                    shard,
                                    state(client.cluster(), validator, status),
                                    Optional.of(status.voting().size()),
                                    Optional.of(TimeUnit.NANOSECONDS.toMillis(
                                            status.clockNs() - (sentNs + Times.nowNs()) / 2)),
                                    Optional.empty()));
                })
                .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                .exceptionally(_ -> new Readiness(
                        validator, name, shard, UNREACHABLE, Optional.empty(), Optional.empty(), Optional.empty()));
    }

    private static String state(Cluster cluster, int validator, Status status) {
        if (!status.cluster().equals(cluster.id())) {
            return "in another cluster or epoch";
        }
        if (status.ready()) {
            return READY;
        }
        return status.voting().contains(validator) ? "without a quorum" : RECOVERING;
    }

    private static Heard withHealth(Cluster cluster, Readiness said) {
        return new Heard(
                said, said.hears().flatMap(_ -> Probe.health(cluster, new Peer(said.validator(), said.shard()))));
    }

    /** A status says only whether a process is voting. Its health says why not, what else it lacks, and how much it can take. */
    private static Readiness explained(Heard process, List<Heard> all) {
        Readiness said = process.said();
        List<Health> shard = all.stream()
                .filter(other -> other.said().shard() == said.shard())
                .flatMap(other -> other.health().stream())
                .toList();
        String state = said.state();
        if (state.equals(READY) || state.equals(RECOVERING)) {
            state = process.health()
                    .map(health -> health.ready() ? said.state() : health.describe())
                    .orElse(UNREACHABLE);
        }
        if (state.equals(READY) || state.equals(REFILLING)) {
            state = Health.unreachedByAll(shard)
                    .map(above -> "cut off from shard " + above)
                    .orElse(state);
        }
        return new Readiness(
                said.validator(),
                said.name(),
                said.shard(),
                state,
                said.hears(),
                said.clockAheadMs(),
                process.health().flatMap(Health::capacity));
    }

    /** How many processes pass, in the shard that has fewest. */
    private static int fewest(Cluster cluster, List<Readiness> processes, Predicate<Readiness> passes) {
        return IntStream.range(0, cluster.shards())
                .map(shard -> (int) processes.stream()
                        .filter(process -> process.shard() == shard && passes.test(process))
                        .count())
                .min()
                .orElseThrow();
    }
}
