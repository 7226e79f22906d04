package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.core.host.Host;
import gavel.core.host.Store;
import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Urls;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Readers of more auctions than a process keeps in memory. The test decides when the disk gives it the earlier ones. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HistoryReadersTest {
    private static final int DAYS = 10;
    private static final Duration EVENTUALLY = Duration.ofSeconds(30);
    private static final List<Node> nodes = new ArrayList<>();
    private static final List<Digest> earlier = new ArrayList<>();

    private static LocalRoster roster;
    private static Cluster cluster;
    private static Digest today;
    private static Digest open;

    private final CountDownLatch disk = new CountDownLatch(1);
    private final Set<ByteBuffer> slowKeys = ConcurrentHashMap.newKeySet();
    private final AtomicInteger loads = new AtomicInteger();
    private final AtomicInteger onTheirWay = new AtomicInteger();
    private volatile Duration clockAhead = Duration.ZERO;
    private HttpClient http;

    @BeforeAll
    @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    static void settleTheDays(@TempDir Path folder) throws Exception {
        roster = LocalRoster.create(folder, 3, 2, 1);
        cluster = roster.holdCeremony();
        // With a bare quorum, both have every result.
        nodes.add(Node.start(roster.config(2)));
        nodes.add(Node.start(roster.config(1)));
        try (Network network = new Network(cluster)) {
            Client client = network.client();
            for (int day = 0; day <= DAYS; day++) {
                earlier.add(list(client, "day" + day, Duration.ofSeconds(3)));
                if (day % 6 == 5 || day == DAYS) {
                    earlier.forEach(auction -> client.reader().end(auction).join());
                }
            }
            today = earlier.removeLast();
            open = list(client, "open", Duration.ofDays(2));
        }
    }

    @AfterAll
    static void stop() {
        nodes.forEach(Node::close);
    }

    @BeforeEach
    void restartWithNothingInMemory() throws Exception {
        nodes.removeLast().close();
        nodes.add(Node.start(
                roster.config(1),
                Optional.empty(),
                this::watched,
                (_, _) -> true,
                (_, _) -> {},
                _ -> onTheirWay.decrementAndGet() >= 0));
        http = HttpClient.newBuilder().sslContext(PlainHttp.tls(cluster)).build();
        LocalRoster.await(
                "it has caught up", () -> get(Urls.result(Digest.ZERO)).join() == 404);
        for (Digest auction : earlier) {
            slowKeys.add(ByteBuffer.wrap(Wire.concat("result", auction)));
            slowKeys.add(ByteBuffer.wrap(Wire.concat("log-listing", auction)));
        }
    }

    @AfterEach
    void freeTheDisk() {
        disk.countDown();
        http.shutdownNow();
    }

    @Test
    void pastDaysHoldUpNeitherAnOpenAuctionsListingNorAResultInMemory() throws InterruptedException {
        assertThat(get(Urls.lot(today, 0)).join()).isEqualTo(200);
        clockAhead = Duration.ofDays(1);
        var history = Futures.all(earlier.stream()
                .flatMap(day ->
                        Stream.of(get(Urls.lot(day, 0)), get(Urls.result(day)), get(Urls.listing(day)), fate(day)))
                .toList());
        awaitTheirArrival();

        assertThat(get(Urls.listing(open))).succeedsWithin(EVENTUALLY).isEqualTo(200);
        assertThat(get(Urls.lot(today, 0))).succeedsWithin(EVENTUALLY).isEqualTo(200);
        disk.countDown();
        assertThat(history.join()).containsOnly(200);
    }

    @Test
    void oneLoadServesAllWhoWaitForThatAuction() throws InterruptedException {
        var history = Futures.all(IntStream.range(0, 8 * DAYS)
                .mapToObj(turn -> get(Urls.lot(earlier.get(turn % DAYS), 0)))
                .toList());
        awaitTheirArrival();
        // This follows them through the same queues.
        assertThat(get(Urls.result(Digest.ZERO))).succeedsWithin(EVENTUALLY);

        disk.countDown();
        assertThat(history.join()).containsOnly(200);
        // The very first reader may have had a turn to itself.
        assertThat(loads).hasValueBetween(DAYS, DAYS + 1);
    }

    private void awaitTheirArrival() throws InterruptedException {
        LocalRoster.await("all have arrived, and a load has begun", () -> onTheirWay.get() == 0 && loads.get() > 0);
    }

    private Host watched(Host host) {
        Store store = proxy(Store.class, (_, method, arguments) -> {
            if (method.getName().equals("get")
                    && Thread.currentThread().getName().startsWith("api-")
                    && slowKeys.contains(ByteBuffer.wrap((byte[]) arguments[0]))) {
                loads.incrementAndGet();
                disk.await();
            }
            return method.invoke(host.store(), arguments);
        });
        return proxy(Host.class, (_, method, arguments) -> switch (method.getName()) {
            case "store" -> store;
            case "wallNs" -> host.wallNs() + clockAhead.toNanos();
            default -> method.invoke(host, arguments);
        });
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private CompletableFuture<Integer> get(String url) {
        return send(to(url));
    }

    private CompletableFuture<Integer> fate(Digest auction) {
        return send(to(Urls.fates(auction)).POST(BodyPublishers.ofByteArray(new byte[Digest.SIZE])));
    }

    private static HttpRequest.Builder to(String url) {
        return HttpRequest.newBuilder(PlainHttp.address(cluster, 1, url));
    }

    private CompletableFuture<Integer> send(HttpRequest.Builder request) {
        onTheirWay.incrementAndGet();
        return http.sendAsync(request.build(), BodyHandlers.discarding()).thenApply(HttpResponse::statusCode);
    }

    private static Digest list(Client client, String name, Duration bidding) {
        Listing listing = new Listing(name, Times.nowNs() + bidding.toNanos(), List.of(Listing.Lot.named("north")));
        client.exchange(LocalRoster.EXCHANGE).list(listing, List.of(Money.ZERO)).join();
        return listing.id(cluster);
    }
}
