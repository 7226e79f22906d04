package gavel.node.port;

import static gavel.node.LocalRoster.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.net.Frames;
import gavel.core.host.Peer;
import gavel.core.lane.ShardLimits;
import gavel.node.LocalRoster;
import gavel.node.net.Site;
import gavel.protocol.file.PinnedTrust;
import io.netty.handler.ssl.SslHandler;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What connections keep in the heap while they ask for nothing. */
@Timeout(120)
class IdleStateTest {
    private static final String PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    private static final int HEADERS = 1;
    private static final int SETTINGS = 4;
    private static final int HTTP_PLACES = 4;
    private static final int HELD_BYTES = 64 << 20;

    private final Queue<RoutingContext> asked = new ConcurrentLinkedQueue<>();
    private final Queue<Caller> callers = new ConcurrentLinkedQueue<>();
    private final List<Socket> sockets = new ArrayList<>();
    private Site site;
    private HttpsServer server;

    @BeforeEach
    void listen(@TempDir Path folder) throws IOException {
        site = LocalRoster.create(folder, 3, 2, 1).site(new Peer(1, 0));
        server = new HttpsServer(site, bounds(HTTP_PLACES, HELD_BYTES));
        server.listen(
                router -> router.route().handler(http -> {
                    callers.add(Caller.of(http).orElseThrow());
                    asked.add(http);
                }),
                _ -> {});
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        server.close();
    }

    @Test
    void aConnectionIsClosedOnceItHasSentMoreSettingsThanAnyClientHas() throws Exception {
        Socket socket = connect(PREFACE + settings(Http2Watch.MOST_SETTINGS) + get(1));
        await("it is served", () -> asked.size() == 1);

        socket.getOutputStream().write((settings(1) + get(3)).getBytes(ISO_8859_1));
        await("it is closed or served", () -> server.connections() == 0 || asked.size() == 2);
        assertThat(asked).hasSize(1);
    }

    @Test
    void noConnectionChangesToHttp2Unwatched() throws Exception {
        Socket socket = connect("""
                GET / HTTP/1.1\r
                Host: x\r
                Connection: Upgrade, HTTP2-Settings\r
                Upgrade: h2c\r
                HTTP2-Settings: AAMAAABk\r
                \r
                """);
        await("it is served", () -> asked.size() == 1);
        asked.remove().response().end();

        assertThat(new String(socket.getInputStream().readNBytes(12), ISO_8859_1))
                .isEqualTo("HTTP/1.1 200");
    }

    @Test
    void theTablesThatItsRequestsHaveGrownStayChargedOnceTheyAreAnswered() throws Exception {
        int streams = 500;
        StringBuilder requests = new StringBuilder(PREFACE + settings(0));
        for (int stream = 0; stream < streams; stream++) {
            requests.append(get(2 * stream + 1));
        }
        connect(requests.toString());
        await("all are open", () -> asked.size() == streams);
        asked.forEach(request -> request.response().end());
        long grownBytes = (long) Peak.BYTES_FOR_EACH * (streams - Peak.FREE);
        await("nothing else is held", () -> server.heldBytes() == grownBytes);

        server.resize(bounds(HTTP_PLACES, (int) grownBytes - 1));
        await("it is closed", () -> server.connections() == 0);
    }

    @Test
    void connectionsOfHttpHaveFewerPlacesAndThoseShrinkWithTheFreeHeap() throws Exception {
        for (int opened = 1; opened <= HTTP_PLACES + 2; opened++) {
            int served = opened;
            connect(PREFACE + settings(0) + get(1));
            await("it is served", () -> asked.size() == served);
        }
        await("the oldest have made room", () -> server.connections() == HTTP_PLACES);

        server.resize(bounds(1, HELD_BYTES));
        await("all but one are closed", () -> server.connections() == 1);
    }

    /** A standard day has 7,600 connections to a process, and on busy cores it shakes 70 hands a second. */
    @Test
    void aHandshakeMayWaitBehindThoseOfAllTheTraders() throws Exception {
        connect(PREFACE + settings(0) + get(1));
        await("it is served", () -> asked.size() == 1);

        assertThat(callers.remove().channel().pipeline().get(SslHandler.class).getHandshakeTimeoutMillis())
                .isGreaterThan(1_000 * 7_600 / 70);
    }

    /** At what was measured for a connection of each kind, and for a request that has been refused but goes on. */
    @Test
    void allThatClientsCanHoldFitsBesideAFullShard() {
        long heapBytes = 2_800L << 20;
        long takenBytes = ShardLimits.heapBytesOf(ShardLimits.ENTRIES_PER_SHARD);
        HttpsServer.Bounds bounds = HttpsServer.Bounds.beside(takenBytes, heapBytes);

        assertThat((9 << 10) * (bounds.connections() - bounds.httpConnections())
                        + (32 << 10) * bounds.httpConnections()
                        + (8 << 10) * bounds.unfinished()
                        + bounds.heldBytes())
                .isLessThan(heapBytes - takenBytes);
    }

    private static HttpsServer.Bounds bounds(int httpPlaces, int heldBytes) {
        return new HttpsServer.Bounds(100, httpPlaces, Frames.MOST_UNANSWERED, heldBytes, Long.MAX_VALUE);
    }

    private static String settings(int unknown) {
        return frame(SETTINGS, 0, 0, "\1\0\0\0\0\1".repeat(unknown));
    }

    private static String get(int stream) {
        return frame(HEADERS, 5, stream, "\202\207\204\1\1x");
    }

    private static String frame(int type, int flags, int stream, String payload) {
        ByteBuffer header = ByteBuffer.allocate(9)
                .putInt(payload.length() << 8 | type)
                .put((byte) flags)
                .putInt(stream);
        return new String(header.array(), ISO_8859_1) + payload;
    }

    private Socket connect(String first) throws IOException, GeneralSecurityException {
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, new TrustManager[] {PinnedTrust.of(site.roster())}, null);
        Socket socket = tls.getSocketFactory()
                .createSocket(site.listenHost(), site.endpoint(site.self()).apiPort());
        sockets.add(socket);
        socket.getOutputStream().write(first.getBytes(ISO_8859_1));
        return socket;
    }
}
