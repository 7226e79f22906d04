package gavel.node.api;

import static gavel.node.LocalRoster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.core.host.Host;
import gavel.core.host.TickStep;
import gavel.core.lane.ShardLimits;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.node.watch.Capacity;
import gavel.node.watch.Doctor;
import gavel.node.watch.Finding;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Status;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a running process tells an administrator, and what it tells the public. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WatchingTest {
    private static final int LAST = 4;

    private final List<Node> nodes = new ArrayList<>();
    private LocalRoster roster;
    private Cluster cluster;
    private HttpClient http;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        roster = LocalRoster.create(folder, LAST, 3, 1);
        cluster = roster.holdCeremony();
        http = HttpClient.newBuilder().sslContext(PlainHttp.tls(cluster)).build();
        for (int validator = 1; validator <= LAST; validator++) {
            nodes.add(Node.start(roster.config(validator)));
        }
        await(
                "all are ready",
                () -> nodes.stream().allMatch(node -> node.health().ready()));
    }

    @AfterEach
    void stop() {
        http.shutdownNow();
        nodes.forEach(Node::close);
    }

    @Test
    void theHealthPathsAnswerHeadAsTheyDoGet() {
        for (HttpClient.Version version : List.of(HttpClient.Version.HTTP_1_1, HttpClient.Version.HTTP_2)) {
            Map.of("/health", 200, "/health/live", 200, "/health/ready", 200, "/health/warm", 503)
                    .forEach((path, status) -> {
                        HttpResponse<String> reply = send(HttpRequest.newBuilder(PlainHttp.address(cluster, 1, path))
                                .version(version)
                                .HEAD());
                        assertThat(reply.statusCode()).as(path).isEqualTo(status);
                        assertThat(reply.body()).isEmpty();
                    });
        }
    }

    @Test
    void aValidatorThatSealedEarlyIsCountedByNobody() throws Exception {
        try (Network network = new Network(cluster)) {
            Listing listing = new Listing(
                    "day", Times.nowNs() + Duration.ofHours(1).toNanos(), List.of(Listing.Lot.named("north")));
            var exchange = network.client().exchange(LocalRoster.EXCHANGE);
            exchange.list(listing, List.of(Money.ZERO)).join();

            nodes.removeLast().close();
            nodes.add(Node.start(roster.config(LAST), WatchingTest::threeHoursFast, (_, _) -> true));
            await("it seals", () -> nodes.getLast().health().sealedEarly().isPresent());
            nodes.removeLast().close();
            nodes.add(Node.start(roster.config(LAST)));
            await("it has recovered", () -> !nodes.getLast().health().refilling());
            await(
                    "the first hears it",
                    () -> nodes.getFirst().health().peers().getLast().alive());
            await("the first does not count it", () -> nodes.getFirst().health().voting() == 3);

            assertThat(get(LAST, "/health/ready").statusCode()).isEqualTo(503);
            Status own = network.client().reader().status(LAST, 0).join();
            assertThat(own.ready()).isFalse();
            assertThat(own.voting()).doesNotContain(LAST);
            assertThat(failures(LAST)).anyMatch(detail -> detail.contains("sealed auction day before its close"));
            assertThat(Doctor.examine(roster.config(1)))
                    .anyMatch(finding -> finding.detail().endsWith("stopping this one leaves no quorum"));

            exchange.order(new Instruction.Cancel(listing.id(cluster), "over")).join();
            await("it counts again", () -> nodes.getLast().health().ready());
        }
    }

    @Test
    void theMachineAndTheHeapAreMeasuredAgainstAFullShard() {
        assertThat(Doctor.examine(roster.config(1))).extracting(Finding::check).contains("machine", "heap");
        assertThat(new Capacity(ShardLimits.entriesIn(2_800L << 20), 4).suffices())
                .isTrue();
        assertThat(new Capacity(ShardLimits.entriesIn(2_600L << 20), 4).suffices())
                .isFalse();
        assertThat(new Capacity(ShardLimits.entriesIn(8_000L << 20), 2).suffices())
                .isFalse();
    }

    @Test
    void aSkippedWarmUpDoesNotPass() {
        assertThat(get(1, "/health/warm").statusCode()).isEqualTo(503);
        assertThat(failures(1)).anyMatch(detail -> detail.contains("skipped its warm-up"));
    }

    @Test
    void metricsAreOnTheirOwnPortAlone() throws Exception {
        int port = nodes.getFirst()
                .serveMetrics(withMetrics(NodeConfig.ANY_LOOPBACK_PORT))
                .orElseThrow();
        assertThat(get(1, "/metrics").statusCode()).isEqualTo(404);
        assertThat(send(HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/metrics")))
                        .body())
                .contains("gavel_ready 1", "gavel_warm 0");
        assertThatThrownBy(() -> nodes.getLast().serveMetrics(withMetrics("127.0.0.1:" + port)))
                .hasMessageContaining("cannot serve metrics on 127.0.0.1:" + port);

        assertThat(roster.config(1).metricsAddress(7443)).hasToString("127.0.0.1:9443");
        assertThat(nodes.getLast().serveMetrics(withMetrics("[::1]:0"))).isPresent();
        assertThatThrownBy(() -> withMetrics("9443")).hasMessageContaining("HOST:PORT");
    }

    @Test
    void everyEntryIsCountedOnceByItsAnswer() throws Exception {
        int port = nodes.getFirst()
                .serveMetrics(withMetrics(NodeConfig.ANY_LOOPBACK_PORT))
                .orElseThrow();
        SecureRandom random = new SecureRandom();
        SigningKey anna = SigningKey.generate(random);
        Listing listing =
                new Listing("day", Times.nowNs() + Duration.ofHours(1).toNanos(), List.of(Listing.Lot.named("north")));
        Digest auction = listing.id(cluster);
        try (Network network = new Network(cluster)) {
            var exchange = network.client().exchange(LocalRoster.EXCHANGE);
            exchange.order(new Instruction.Enrol(
                            List.of(new Instruction.Enrolment("anna", anna.verifyingKey(), Optional.empty()))))
                    .join();
            exchange.list(listing, List.of(Money.ZERO)).join();
        }
        Sealer sealer = new Sealer(cluster, auction);
        Sealer.Bidder bidder = new Sealer.Bidder(anna, 0);
        Entries sound = sealer.seal(
                Stream.generate(() ->
                                Sealer.Value.onNewLine(bidder, 0, Revision.EARLIEST, Money.ZERO, Money.ZERO, random))
                        .limit(3)
                        .toList(),
                random);
        Entries onNoLot = sealer.seal(
                List.of(Sealer.Value.onNewLine(bidder, 7, Revision.EARLIEST, Money.ZERO, Money.ZERO, random)), random);
        // A slow machine may turn some away, so the counts are compared with what the client was told.
        List<Answers.Answer> told = new ArrayList<>();
        await(
                "the bids have receipts",
                () -> submit(Urls.entries(auction), sound, told).stream()
                        .allMatch(Answers.Acknowledged.class::isInstance));
        submit(Urls.entries(auction), onNoLot, told);

        Map<String, Double> read = send(HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/metrics")))
                .body()
                .lines()
                .filter(line -> line.startsWith("gavel_"))
                .map(line -> line.substring("gavel_".length()).split(" "))
                .collect(Collectors.toMap(parts -> parts[0], parts -> Double.valueOf(parts[1])));

        assertThat(read.get("entries_received_total")).isEqualTo(told.size());
        assertThat(sum(read, "entries_answered_total")).isEqualTo(told.size());
        assertThat(read.get("entries_answered_total{answer=\"receipt\"}")).isEqualTo((double)
                told.stream().filter(Answers.Acknowledged.class::isInstance).count());
        assertThat(read.get("entries_answered_total{answer=\"unknown_lot\"}")).isOne();
        assertThat(read.get("entries_answered_total{answer=\"busy\"}")).isEqualTo(sum(read, "busy_entries_total"));
        assertThat(read.get("batch_entries_sum")).isEqualTo(3);
        assertThat(List.of(
                        "receipt_wait_seconds_sum", "ticks_total", "paths_total{path=\"receipts_for_its_own_lane\"}"))
                .allMatch(name -> read.get(name) > 0);
        assertThat(TickStep.values())
                .allMatch(step ->
                        read.get("tick_step_seconds_sum{step=\"" + step.name().toLowerCase(Locale.ROOT) + "\"}") > 0);
        assertThat(read.keySet()).noneMatch(name -> name.matches(".*(anna|north|revoked|suspended).*"));
    }

    private List<Answers.Answer> submit(String path, Entries entries, List<Answers.Answer> told) {
        HttpRequest request = HttpRequest.newBuilder(PlainHttp.address(cluster, 1, path))
                .header("accept", Urls.WIRE_TYPE)
                .POST(HttpRequest.BodyPublishers.ofByteArray(entries.bytes()))
                .build();
        byte[] body = http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                .join()
                .body();
        List<Answers.Answer> answers = Wire.decode(Answers.class, body).answers();
        told.addAll(answers);
        return answers;
    }

    private static double sum(Map<String, Double> read, String metric) {
        return read.keySet().stream()
                .filter(name -> name.startsWith(metric + "{"))
                .mapToDouble(read::get)
                .sum();
    }

    private NodeConfig withMetrics(String address) {
        NodeConfig config = roster.config(1);
        return new NodeConfig(
                config.cluster(), config.keys(), config.data(), 0, Optional.empty(), Optional.of(address));
    }

    private List<String> failures(int validator) {
        return Doctor.examine(roster.config(validator)).stream()
                .filter(finding -> finding.level() == Finding.Level.FAIL)
                .map(Finding::detail)
                .toList();
    }

    private HttpResponse<String> get(int validator, String path) {
        return send(HttpRequest.newBuilder(PlainHttp.address(cluster, validator, path)));
    }

    private HttpResponse<String> send(HttpRequest.Builder request) {
        return http.sendAsync(request.build(), BodyHandlers.ofString()).join();
    }

    private static Host threeHoursFast(Host host) {
        return (Host) Proxy.newProxyInstance(
                Host.class.getClassLoader(),
                new Class<?>[] {Host.class},
                (_, method, arguments) -> method.getName().equals("wallNs")
                        ? host.wallNs() + Duration.ofHours(3).toNanos()
                        : method.invoke(host, arguments));
    }
}
