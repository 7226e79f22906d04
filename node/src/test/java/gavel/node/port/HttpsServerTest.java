package gavel.node.port;

import static gavel.node.LocalRoster.await;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Peer;
import gavel.node.LocalRoster;
import gavel.node.net.Site;
import gavel.protocol.file.PinnedTrust;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.TrustOptions;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class HttpsServerTest {
    private static final int MOST_UNFINISHED = 20;
    private static final int MOST_CONNECTIONS = 5;
    /** More than the sockets' buffers take. */
    private static final Buffer LARGE = Buffer.buffer(new byte[32 << 20]);

    private final Vertx vertx = Vertx.vertx();
    private final AtomicInteger arrived = new AtomicInteger();
    private final Set<HttpClientConnection> closed = ConcurrentHashMap.newKeySet();
    private Site site;
    private HttpsServer server;
    private HttpClientAgent agent;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        site = LocalRoster.create(folder, 3, 2, 1).site(new Peer(1, 0));
        server = new HttpsServer(
                site, new HttpsServer.Bounds(MOST_CONNECTIONS, MOST_UNFINISHED, 7L * LARGE.length() / 2));
        server.listen(
                router -> router.route().handler(http -> {
                    arrived.incrementAndGet();
                    if (http.request().path().equals("/refused")) {
                        http.response().setStatusCode(404).end();
                    } else if (http.request().path().equals("/prove")) {
                        Caller.of(http).orElseThrow().proved(LocalRoster.EXCHANGE.verifyingKey());
                        http.response().end();
                    } else if (http.request().path().equals("/busy")) {
                        Caller caller = Caller.of(http).orElseThrow();
                        IntStream.range(0, Integer.parseInt(http.request().getParam("times")))
                                .forEach(_ -> caller.refusedAsBusy());
                        http.vertx()
                                .runOnContext(
                                        _ -> http.response().setStatusCode(503).end());
                    } else if (http.request().path().equals("/costly")) {
                        LockSupport.parkNanos(100_000_000);
                        http.response().end();
                    } else if (http.request().path().equals("/large")) {
                        Unread.end(http, LARGE);
                    } else if (http.request().path().equals("/shared")) {
                        Unread.endShared(http, LARGE);
                    } else {
                        http.request().endHandler(_ -> http.response().end());
                    }
                }),
                _ -> {});
        agent = vertx.createHttpClient(new HttpClientOptions()
                .setProtocolVersion(HttpVersion.HTTP_2)
                .setSsl(true)
                .setUseAlpn(true)
                .setTrustOptions(TrustOptions.wrap(PinnedTrust.of(site.roster())))
                .setVerifyHost(false));
    }

    @AfterEach
    void stop() {
        vertx.close().await();
        server.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/read", "/refused"})
    void theConnectionWithTheMostUnfinishedRequestsMakesRoomForAnother(String path) throws Exception {
        HttpClientConnection greedy = connect();
        for (int i = 0; i < MOST_UNFINISHED; i++) {
            begin(greedy, path);
        }
        await("every request arrives", () -> arrived.get() == MOST_UNFINISHED);
        assertThat(closed).isEmpty();

        assertThat(finish(begin(connect(), "/read"))).isEqualTo(200);
        await("the greedy connection is closed", () -> closed.contains(greedy));
        assertThat(closed).hasSize(1);
    }

    @Test
    void slowSendersAreClosedBeforeABusierOneThatHasJustBegun() throws Exception {
        int each = MOST_UNFINISHED / MOST_CONNECTIONS;
        for (int i = 1; i < MOST_CONNECTIONS; i++) {
            HttpClientConnection slow = connect();
            IntStream.range(0, each).forEach(_ -> begin(slow, "/read"));
        }
        HttpClientConnection busy = connect();
        Thread.sleep(2_000);
        List<HttpClientRequest> requests = IntStream.rangeClosed(0, each)
                .mapToObj(_ -> begin(busy, "/read"))
                .toList();
        await("one is closed", () -> !closed.isEmpty());
        assertThat(requests).allMatch(request -> finish(request) == 200);
    }

    @Test
    void aPostOvertakesTheReadsThatCameBeforeIt() {
        HttpClientConnection connection = connect();
        int reads = MOST_UNFINISHED - 2;
        for (int i = 0; i < reads; i++) {
            request(connection, HttpMethod.GET, "/costly").end();
        }
        assertThat(finish(request(connection, HttpMethod.POST, "/refused"))).isEqualTo(404);
        assertThat(arrived.get()).isLessThan(reads);
    }

    @Test
    void aStrangerIsNotReadForAWhileAfterRefusalsButAnAccountIs() {
        HttpClientConnection flood = connect();
        assertThat(finish(request(flood, HttpMethod.GET, "/busy?times=1"))).isEqualTo(503);
        assertThat(finish(request(flood, HttpMethod.GET, "/busy?times=100"))).isEqualTo(503);
        request(flood, HttpMethod.GET, "/refused").end().await();

        HttpClientConnection account = connect();
        assertThat(finish(request(account, HttpMethod.GET, "/prove"))).isEqualTo(200);
        assertThat(finish(request(account, HttpMethod.GET, "/busy?times=100"))).isEqualTo(503);
        assertThat(finish(request(account, HttpMethod.GET, "/refused"))).isEqualTo(404);
        assertThat(arrived).hasValue(5);
    }

    @Test
    void strangersGiveWayToAnAccountThatHoldsMoreThanAnyOfThem() throws Exception {
        HttpClientConnection account = connect();
        assertThat(finish(request(account, HttpMethod.GET, "/prove"))).isEqualTo(200);
        int held = 3 * MOST_UNFINISHED / 4 - 1;
        List<HttpClientRequest> requests =
                IntStream.range(0, held).mapToObj(_ -> begin(account, "/read")).toList();
        await("they arrive", () -> arrived.get() > held);
        HttpClientConnection stranger = connect();
        IntStream.rangeClosed(held, MOST_UNFINISHED).forEach(_ -> begin(stranger, "/read"));

        await("one is closed", () -> !closed.isEmpty());
        assertThat(closed).containsExactly(stranger);
        assertThat(requests).allMatch(request -> finish(request) == 200);
    }

    @Test
    void anAccountThatHoldsEverythingGivesWayToAStranger() throws Exception {
        HttpClientConnection account = connect();
        assertThat(finish(request(account, HttpMethod.GET, "/prove"))).isEqualTo(200);
        IntStream.range(0, MOST_UNFINISHED).forEach(_ -> begin(account, "/read"));
        await("they arrive", () -> arrived.get() > MOST_UNFINISHED);

        assertThat(finish(begin(connect(), "/read"))).isEqualTo(200);
        await("the account's connection is closed", () -> closed.contains(account));
    }

    @Test
    void finishedRequestsDoNotCount() {
        HttpClientConnection busy = connect();
        for (int i = 0; i < 2 * MOST_UNFINISHED; i++) {
            assertThat(finish(begin(busy, "/read"))).isEqualTo(200);
            assertThat(finish(begin(busy, "/refused"))).isEqualTo(404);
            assertThat(finish(request(busy, HttpMethod.GET, "/refused"))).isEqualTo(404);
        }
        assertThat(closed).isEmpty();
    }

    @Test
    void socketsThatNeverShakeHandsCountAndMakeRoomForClients() throws Exception {
        HttpClientConnection early = connect();
        assertThat(finish(begin(early, "/read"))).isEqualTo(200);
        List<Socket> bare = new ArrayList<>();
        try {
            for (int i = 0; i < 4 * MOST_CONNECTIONS; i++) {
                bare.add(
                        new Socket(site.listenHost(), site.endpoint(site.self()).apiPort()));
            }
            assertThat(finish(begin(connect(), "/read"))).isEqualTo(200);
            assertThat(server.connections()).isLessThanOrEqualTo(MOST_CONNECTIONS);
            for (Socket ousted : bare.subList(0, 3 * MOST_CONNECTIONS)) {
                // Well short of the handshake's own time limit.
                ousted.setSoTimeout(5_000);
                ousted.getInputStream().readAllBytes();
            }
            assertThat(finish(begin(early, "/read"))).isEqualTo(200);
        } finally {
            for (Socket socket : bare) {
                socket.close();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void strangersWhoIdleOrDripDisplaceEachOtherButNoAccountAndKeepNobodyOut(boolean drip) throws Exception {
        HttpClientConnection standby = connect();
        assertThat(finish(request(standby, HttpMethod.GET, "/prove"))).isEqualTo(200);
        List<HttpClientConnection> strangers = new ArrayList<>();
        for (int i = 0; i < 3 * MOST_CONNECTIONS; i++) {
            strangers.add(connect());
            assertThat(finish(begin(strangers.getLast(), "/read"))).isEqualTo(200);
            if (drip) {
                begin(strangers.getLast(), "/read");
            }
        }
        await("the oldest are closed", () -> closed.containsAll(strangers.subList(0, 2 * MOST_CONNECTIONS + 1)));
        assertThat(server.connections()).isEqualTo(MOST_CONNECTIONS);
        assertThat(finish(begin(connect(), "/read"))).isEqualTo(200);
        assertThat(finish(begin(standby, "/read"))).isEqualTo(200);
    }

    @Test
    void theConnectionWithTheMostUnreadBytesMakesRoomForAnother() throws Exception {
        HttpClientConnection deaf = connect();
        for (int i = 0; i < 3; i++) {
            askWithoutReading(deaf, "/large");
            askWithoutReading(deaf, "/shared");
        }
        assertThat(closed).isEmpty();

        HttpClientConnection reader = connect();
        for (int i = 0; i < 5; i++) {
            HttpClientRequest request = request(reader, HttpMethod.GET, "/large");
            // Before it is sent, or the body's first parts could come with nobody to take them.
            Future<Buffer> body = request.response().compose(HttpClientResponse::body);
            request.end();
            assertThat(body.await().length()).isEqualTo(LARGE.length());
        }
        await("the deaf connection is closed", () -> closed.contains(deaf));
        assertThat(closed).hasSize(1);
    }

    @Test
    void aClientThatReadsNothingAtAllIsStillDropped() throws Exception {
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, new TrustManager[] {PinnedTrust.of(site.roster())}, null);
        List<Socket> deaf = new ArrayList<>();
        try {
            for (int i = 0; i < 4; i++) {
                deaf.add(tls.getSocketFactory()
                        .createSocket(
                                site.listenHost(), site.endpoint(site.self()).apiPort()));
                deaf.getLast()
                        .getOutputStream()
                        .write("GET /large HTTP/1.1\r\nHost: x\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            }
            await("one is dropped", () -> arrived.get() == 4 && server.connections() == 3);
        } finally {
            for (Socket socket : deaf) {
                socket.close();
            }
        }
    }

    /** It does not wait for the reply's headers, which HTTP/2 may hold behind the replies that are unread. */
    private void askWithoutReading(HttpClientConnection connection, String path) throws InterruptedException {
        int before = arrived.get();
        HttpClientRequest request = request(connection, HttpMethod.GET, path);
        request.response()
                .onSuccess(response -> response.exceptionHandler(_ -> {}).pause());
        request.end();
        await("the request arrives", () -> arrived.get() > before);
    }

    private HttpClientConnection connect() {
        var endpoint = site.endpoint(site.self());
        HttpClientConnection connection = agent.connect(
                        new HttpConnectOptions().setHost(endpoint.host()).setPort(endpoint.apiPort()))
                .await();
        connection.exceptionHandler(_ -> {}).closeHandler(_ -> closed.add(connection));
        return connection;
    }

    private static HttpClientRequest begin(HttpClientConnection connection, String path) {
        HttpClientRequest request = request(connection, HttpMethod.POST, path).setChunked(true);
        request.write("part of a body").await();
        return request;
    }

    private static HttpClientRequest request(HttpClientConnection connection, HttpMethod method, String path) {
        return connection
                .request(new RequestOptions().setMethod(method).setURI(path))
                .await()
                .exceptionHandler(_ -> {});
    }

    private static int finish(HttpClientRequest request) {
        request.end().await();
        return request.response().map(HttpClientResponse::statusCode).await();
    }
}
