package gavel.cli.daily;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.clock.Times;
import gavel.protocol.Cluster;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.file.Json;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import io.vertx.ext.web.Router;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Plays the calendar. It remembers nothing that matters, so it may be killed at any moment, and several copies may run. */
public final class Rounds {
    private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(5);
    private static final Duration BETWEEN_ROLL_CALLS = Duration.ofMinutes(1);
    private static final String CLUSTER = "cluster";
    private static final String VALIDATORS = "validators";

    private final Setup setup;
    private final Client client;
    private final Log log;
    private final Gauges gauges = new Gauges();
    private final Lister lister;
    private final Publisher publisher;

    private List<AuctionInfo> auctions = List.of();
    private boolean hasHeard;
    private boolean hasHandedOver;
    private long readyDueNs = System.nanoTime();
    private CompletableFuture<?> publishing = CompletableFuture.completedFuture(true);

    public Rounds(Setup setup, Client client, Consumer<String> lines) {
        this.setup = setup;
        this.client = client;
        this.log = new Log(lines);
        Shelf shelf = new Shelf(setup.out(), client.cluster());
        shelf.requireOwn();
        this.lister = new Lister(setup, client, shelf, log, gauges);
        this.publisher = new Publisher(setup, client, shelf, log);
        gauges.set(Gauges.Kind.ROUND_TIMESTAMP_SECONDS, Instant.now().getEpochSecond());
    }

    public void mount(Router router) {
        gauges.mount(router);
    }

    public Map<String, Long> metrics() {
        return gauges.all();
    }

    /** Does what is due, and says whether all is then in order. */
    public boolean once() {
        round(Runnable::run);
        return !gauges.showTrouble();
    }

    /** Returns when the cluster has handed over, and all its auctions are finished. */
    public void play() throws InterruptedException {
        while (true) {
            // An audit can take minutes, which must hold up no listing and no alert.
            round(work -> Thread.ofPlatform().name("gavel-publisher").daemon().start(work));
            if (isOver()) {
                return;
            }
            Thread.sleep(setup.timetable().pace(BETWEEN_ROUNDS, 30));
        }
    }

    public boolean isOver() {
        return hasHandedOver && unfinished().isEmpty();
    }

    private void round(Executor publishingThread) {
        boolean isCurrent = hear();
        Instant now = Times.instant(client.clock().guessNs());
        hasHeard |= isCurrent;
        if (hasHeard) {
            lister.round(now, auctions, isCurrent && !hasHandedOver);
        }
        List<Publisher.Job> due = unfinished();
        if (publishing.isDone() && !due.isEmpty()) {
            // What the publisher has not caught is an Error, after which only a new process can be trusted.
            var _ = publishing.join();
            publishing = CompletableFuture.runAsync(() -> publisher.work(due), publishingThread);
        }
        if (System.nanoTime() - readyDueNs >= 0) {
            askValidators();
            readyDueNs = System.nanoTime()
                    + setup.timetable().pace(BETWEEN_ROLL_CALLS, 4).toNanos();
        }
        List<Publisher.Job> jobs = unfinished();
        gauges.set(Gauges.Kind.CLUSTER_UNREACHABLE, isCurrent ? 0 : 1);
        gauges.set(
                Gauges.Kind.RESULT_OVERDUE_SECONDS,
                secondsSinceClose(auctions.stream().filter(it -> !it.hasEnded()), now));
        gauges.set(
                Gauges.Kind.UNFINISHED_SECONDS,
                secondsSinceClose(
                        jobs.stream().filter(job -> !job.followsCurtailment()).map(Publisher.Job::auction), now));
        gauges.set(Gauges.Kind.STEPS_FAILING, publisher.failingSteps(jobs));
        gauges.set(
                Gauges.Kind.AUDITS_FAILED,
                jobs.stream().filter(publisher::hasFailedAudit).count());
        gauges.set(Gauges.Kind.ROUND_TIMESTAMP_SECONDS, Instant.now().getEpochSecond());
    }

    private List<Publisher.Job> unfinished() {
        return hasHeard ? publisher.unfinished(auctions) : List.of();
    }

    /** Whether a quorum has said how things stand. */
    private boolean hear() {
        try {
            var clock = client.clock().estimateAgainNs();
            // First, since only then are the auctions of a cluster that has handed over sure to be its last.
            boolean isSucceeded = Futures.await(client.reader().successor()).isPresent();
            List<AuctionInfo> heard = Futures.await(client.reader().auctions());
            var _ = Futures.await(clock);
            tellCancellations(heard);
            auctions = heard;
            hasHandedOver = isSucceeded;
            log.mended(CLUSTER);
            return true;
        } catch (ClusterException e) {
            log.trouble(CLUSTER, e);
            return false;
        }
    }

    private void tellCancellations(List<AuctionInfo> heard) {
        Set<Digest> open = auctions.stream()
                .filter(it -> !it.hasEnded())
                .map(AuctionInfo::id)
                .collect(Collectors.toSet());
        heard.stream()
                .filter(it -> it.stage() == Stage.CANCELLED && open.contains(it.id()))
                .forEach(it -> log.tell(
                        it.name(),
                        "cancelled (%s). If it is postponed, its new listing will be followed"
                                .formatted(it.reason().orElse(""))));
    }

    private void askValidators() {
        JsonNode answer = Json.decode(
                JsonNode.class,
                setup.keyboard().give("exchange ready", "--json").out());
        int ready = answer.path("ready").asInt();
        Cluster cluster = client.cluster();
        gauges.set(Gauges.Kind.VALIDATORS_UNREADY, cluster.size() - ready);
        gauges.set(Gauges.Kind.VALIDATORS_SPARE, answer.path("spare").asInt(-cluster.quorum()));
        log.trouble(
                VALIDATORS, "%d of %d are ready, and %d are needed".formatted(ready, cluster.size(), cluster.quorum()));
    }

    /** Rounded up, so that it is 0 only if none has closed. */
    private static long secondsSinceClose(Stream<AuctionInfo> auctions, Instant now) {
        return auctions.mapToLong(it -> Math.ceilDiv(Times.toNs(now) - it.closeNs(), 1_000_000_000L))
                .reduce(0, Math::max);
    }
}
