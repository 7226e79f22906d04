package gavel.cli.exchange;

import gavel.cli.ClusterAction;
import gavel.cli.Errors;
import gavel.cli.Exit;
import gavel.cli.TableOptions;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.clock.Times;
import gavel.core.host.Peer;
import gavel.core.lane.ShardLimits;
import gavel.node.Release;
import gavel.node.watch.Capacity;
import gavel.node.watch.Health;
import gavel.node.watch.Probe;
import gavel.protocol.Cluster;
import gavel.protocol.api.Status;
import gavel.protocol.ledger.Refusal;
import gavel.sheet.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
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
    private static final String WRONG_CLOCK = "wrong clock";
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

    private record Heard(
            Readiness said, Optional<ClockOffset> clock, Optional<Health> health, Optional<String> whyUnreachable) {}

    /** How many validators are ready, and how many could open a full shard, each in the shard that has fewest. {@code spare} more could stop. */
    record Shown(int ready, int needed, int spare, int entriesPerShard, int largeEnough, List<Readiness> processes) {}

    @Mixin
    private TableOptions table;

    @Override
    protected Exit run(Client client) {
        Cluster cluster = Futures.await(client.placements().lookAgain());
        var successor = client.reader().successor();
        var awaitsInheritance = client.reader().awaitsInheritance();
        List<CompletableFuture<Heard>> asked = new ArrayList<>();
        for (int validator = 1; validator <= cluster.size(); validator++) {
            for (int shard = 0; shard < cluster.shards(); shard++) {
                asked.add(ask(client, validator, shard)
                        .thenApplyAsync(process -> withHealth(cluster, process), Thread::startVirtualThread));
            }
        }
        List<Heard> heard = Futures.await(Futures.all(asked));
        List<Readiness> processes =
                heard.stream().map(process -> explained(process, heard)).toList();
        heard.forEach(process -> stray(process, heard)
                .ifPresent(how -> note("The clock of %s in shard %d is %s."
                        .formatted(process.said().name(), process.said().shard(), how))));
        heard.forEach(process -> process.whyUnreachable()
                .ifPresent(why -> note("%s in shard %d is unreachable: %s"
                        .formatted(process.said().name(), process.said().shard(), why))));
        int ready = fewest(processes, process -> process.state().equals(READY));
        int largeEnough = fewest(
                processes,
                process -> process.capacity().filter(Capacity::suffices).isPresent());
        int spare = ready >= cluster.quorum() ? toSpare(cluster.quorum(), processes) : ready - cluster.quorum();
        // The first look gives up early, and a shard that it has missed may be down.
        if (spare >= 0 && Futures.await(client.placements().present()).shards() > cluster.shards()) {
            return run(client);
        }
        requireCurrent(answer(successor, spare, Optional.empty()));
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
                new Shown(ready, cluster.quorum(), spare, ShardLimits.ENTRIES_PER_SHARD, largeEnough, processes),
                report,
                processes,
                "%d of %d validators are ready, and %d are needed: %s. A shard takes %,d entries, and %d have the memory and cores for that.%s"
                        .formatted(
                                ready,
                                cluster.size(),
                                cluster.quorum(),
                                spare >= 0 ? spare + " to spare" : shortfall(cluster.quorum(), processes),
                                ShardLimits.ENTRIES_PER_SHARD,
                                largeEnough,
                                lowerLimit(cluster.quorum(), processes)));
        // Fewer than a quorum may have missed the handover.
        if (spare >= 0 && Futures.await(awaitsInheritance)) {
            note("It takes no order and no bid: " + Refusal.NOT_INHERITED.explanation()
                    + ". Until 'gavel exchange hand-over' has succeeded, use the old cluster file.");
            return Exit.UNAVAILABLE;
        }
        return spare >= 0 ? Exit.OK : Exit.UNAVAILABLE;
    }

    /** A cluster that is not ready anyway may have too few validators up to answer. */
    private static <T> T answer(CompletableFuture<T> asked, int spare, T otherwise) {
        return Futures.await(
                spare >= 0
                        ? asked
                        : asked.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).exceptionally(_ -> otherwise));
    }

    /** How many can stop, whichever they are, and leave a quorum that each hear a quorum. */
    static int toSpare(int quorum, List<Readiness> processes) {
        int spare = 0;
        while (hearEnough(quorum + spare + 1, processes)) {
            spare++;
        }
        return spare;
    }

    private static boolean hearEnough(int count, List<Readiness> processes) {
        return fewest(
                        processes,
                        process ->
                                process.state().equals(READY) && process.hears().orElse(0) >= count)
                >= count;
    }

    /** What still works, though no quorum is ready. */
    static String shortfall(int quorum, List<Readiness> processes) {
        Predicate<List<String>> areAQuorum =
                states -> fewest(processes, process -> states.contains(process.state())) >= quorum;
        if (areAQuorum.test(List.of(READY, REFILLING))) {
            return "it works only with some that are still refilling";
        }
        if (areAQuorum.test(List.of(READY, REFILLING, WRONG_CLOCK))) {
            return "a quorum needs a wrong clock, which can end bidding early, turn bids away or delay the opening";
        }
        return areAQuorum.test(List.of(READY, REFILLING, Health.SHORT_OF_MEMORY))
                ? "bids may get no receipts until an auction ends, and one opens only if a quorum has the memory for its bids"
                : "no auction can be opened, and bids may get no receipts";
    }

    /** A sentence on the most that a quorum's heaps hold in every shard, if that is less than a shard's limit. */
    static String lowerLimit(int quorum, List<Readiness> processes) {
        return processes.stream()
                .flatMap(process -> process.capacity().map(Capacity::entries).stream())
                .filter(entries -> fewest(
                                processes,
                                process -> process.capacity()
                                        .filter(capacity -> capacity.entries() >= entries)
                                        .isPresent())
                        >= quorum)
                .max(Integer::compare)
                .filter(entries -> entries < ShardLimits.ENTRIES_PER_SHARD)
                .map(" With the heaps that they have, it takes only %,d."::formatted)
                .orElse("");
    }

    /** Asks twice, so that the handshake does not count against the clock. */
    private static CompletableFuture<Heard> ask(Client client, int validator, int shard) {
        String name = client.cluster().roster().member(validator).name();
        Readiness silent = new Readiness(
                validator, name, shard, UNREACHABLE, Optional.empty(), Optional.empty(), Optional.empty());
        return client.reader()
                .status(validator, shard)
                .thenCompose(_ -> {
                    long sentNs = Times.nowNs();
                    return client.reader().status(validator, shard).thenApply(status -> {
                        ClockOffset clock = ClockOffset.of(status.clockNs(), sentNs, Times.nowNs());
                        Readiness said = new Readiness(
                                validator,
                                name,
                                shard,
                                state(client.cluster(), validator, status),
                                Optional.of(status.voting().size()),
                                Optional.of(clock.aheadMs()),
                                Optional.empty());
                        return new Heard(said, Optional.of(clock), Optional.empty(), Optional.empty());
                    });
                })
                .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                .exceptionally(error -> new Heard(
                        silent,
                        Optional.empty(),
                        Optional.empty(),
                        Optional.ofNullable(Errors.explain(error).getMessage())));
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

    private static Heard withHealth(Cluster cluster, Heard process) {
        Readiness said = process.said();
        return new Heard(
                said,
                process.clock(),
                said.hears().flatMap(_ -> Probe.health(cluster, new Peer(said.validator(), said.shard()))),
                process.whyUnreachable());
    }

    /** A status says only whether a process is voting. Its health says why not, what else it lacks, and how much it can take. */
    private static Readiness explained(Heard process, List<Heard> all) {
        Readiness said = process.said();
        List<Health> shard = all.stream()
                .filter(other -> other.said().shard() == said.shard())
                .flatMap(other -> other.health().stream())
                .toList();
        String state = process.health()
                .filter(health -> !health.speaksOurProtocol())
                .map(health -> "on release " + health.release() + ", not " + Release.VERSION)
                .orElse(said.state());
        if (state.equals(READY) || state.equals(RECOVERING)) {
            state = process.health()
                    .map(health -> health.ready() ? said.state() : health.describe())
                    .orElse(UNREACHABLE);
        }
        if (state.equals(READY) || state.equals(REFILLING) || state.equals(Health.WITHOUT_LOG)) {
            state = Health.unreachedByAll(shard)
                    .map(above -> "cut off from shard " + above)
                    .orElse(state);
        }
        if (state.equals(READY) && stray(process, all).isPresent()) {
            state = WRONG_CLOCK;
        }
        return new Readiness(
                said.validator(),
                said.name(),
                said.shard(),
                state,
                said.hears(),
                said.clockAheadMs(),
                process.health().map(Health::capacity));
    }

    private static Optional<String> stray(Heard process, List<Heard> all) {
        List<ClockOffset> shard = all.stream()
                .filter(other -> other.said().shard() == process.said().shard())
                .flatMap(other -> other.clock().stream())
                .toList();
        return process.clock().flatMap(clock -> clock.strayFrom(shard));
    }

    /** How many processes pass, in the shard that has fewest. */
    private static int fewest(List<Readiness> processes, Predicate<Readiness> passes) {
        return processes.stream()
                .mapToInt(Readiness::shard)
                .distinct()
                .map(shard -> (int) processes.stream()
                        .filter(process -> process.shard() == shard && passes.test(process))
                        .count())
                .min()
                .orElseThrow();
    }
}
