package gavel.node.port;

import static gavel.node.LocalRoster.await;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.net.Frames;
import gavel.core.host.Peer;
import gavel.node.LocalRoster;
import gavel.node.net.Site;
import gavel.protocol.file.PinnedTrust;
import io.vertx.core.Handler;
import io.vertx.core.buffer.Buffer;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client that reads nothing can make the server hold, and do when it hangs up. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HeldRequestsTest {
    private static final int BUDGET = 4 << 20;
    private static final int STREAMS = 2_000;
    private static final String PADDING = "x".repeat(4_000);
    /** More than the sockets' buffers take. */
    private static final Buffer LARGE = Buffer.buffer(new byte[32 << 20]);

    private final AtomicInteger arrived = new AtomicInteger();
    private final AtomicInteger waiting = new AtomicInteger();

    @TempDir
    Path folder;

    private HttpsServer server;
    private SSLSocket socket;

    @AfterEach
    void stop() throws IOException {
        socket.close();
        server.close();
    }

    @Test
    void framesThatWaitForTheirRepliesCount() throws Exception {
        connect(Frames.PROTOCOL, BUDGET, _ -> {});
        assertDropped(i -> new Frames.RequestHead(i, Frames.NO_BODY, "/" + PADDING, Optional.empty()).bytes());
    }

    @Test
    void streamsThatWaitForTheirRepliesCount() throws Exception {
        connect("h2", BUDGET, _ -> {});
        assertDropped(i -> get(i, PADDING));
    }

    @Test
    void emptyRepliesCountUntilTheyAreRead() throws Exception {
        connect("h2", BUDGET, this::fillTheSocketAndThenSayNothing);
        assertDropped(i -> get(i, PADDING));
    }

    @Test
    void aRefusedStreamCountsUntilItsClientEndsIt() throws Exception {
        connect("h2", BUDGET, http -> new HttpIncoming(http).reply(new byte[0]));
        assertDropped(i -> unfinished(i, PADDING));
    }

    @Test
    void aHangUpIsNotToldToEveryStreamForEveryUnreadReply() throws Exception {
        AtomicInteger told = new AtomicInteger();
        AtomicInteger over = new AtomicInteger();
        connect("h2", Long.MAX_VALUE, http -> {
            http.response().exceptionHandler(_ -> told.incrementAndGet());
            http.request().exceptionHandler(_ -> told.incrementAndGet());
            if (http.request().path().equals("/wait")) {
                http.response().closeHandler(_ -> over.incrementAndGet());
            } else {
                fillTheSocketAndThenSayNothing(http);
            }
        });
        for (int i = 0; i < STREAMS; i++) {
            socket.getOutputStream().write(get(i, i % 2 == 0 ? "" : "wait"));
        }
        await("all arrive", () -> arrived.get() == STREAMS);
        socket.setSoLinger(true, 0);
        socket.close();
        await("every stream has ended", () -> over.get() == STREAMS / 2);
        assertThat(told.get()).isLessThan(10 * STREAMS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHangUpEndsItsStreams(boolean isWhole) throws Exception {
        connect("h2", BUDGET, this::neverReply);
        socket.getOutputStream().write(isWhole ? get(0, "") : unfinished(0, ""));
        await("it arrives", () -> waiting.get() == 1);
        socket.close();
        await("it is over", () -> waiting.get() == 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET / HTTP/1.1", "POST / HTTP/1.1\r\ncontent-length: 9"})
    void aHangUpEndsARequestOfHttp1(String start) throws Exception {
        connect("http/1.1", BUDGET, this::neverReply);
        socket.getOutputStream().write((start + "\r\nhost: localhost\r\n\r\n").getBytes(US_ASCII));
        await("it arrives", () -> waiting.get() == 1);
        socket.close();
        await("it is over", () -> waiting.get() == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStreamThatIsResetIsOverAndCostsNothing(boolean isWhole) throws Exception {
        connect("h2", BUDGET, this::neverReply);
        socket.getOutputStream().write(isWhole ? get(0, "") : unfinished(0, ""));
        await("it arrives", () -> waiting.get() == 1);
        socket.getOutputStream().write(frame(3, 0, 1, ByteBuffer.allocate(4).putInt(8)));
        await("it is over", () -> waiting.get() == 0 && server.heldBytes() == 0);
        assertThat(server.connections()).isOne();
    }

    private void neverReply(RoutingContext http) {
        new HttpIncoming(http).charge().whenOver(waiting::decrementAndGet);
        waiting.incrementAndGet();
    }

    private void fillTheSocketAndThenSayNothing(RoutingContext http) {
        if (arrived.get() == 1) {
            Unread.endShared(http, LARGE);
        } else {
            new HttpIncoming(http).reply(new byte[0]);
        }
    }

    /** Each request goes once the last has been routed, so that none waits in a queue. */
    private void assertDropped(IntFunction<byte[]> request) throws Exception {
        await("it is connected", () -> server.connections() == 1);
        for (int i = 0; i < STREAMS && server.connections() == 1; i++) {
            socket.getOutputStream().write(request.apply(i));
            while (arrived.get() <= i && server.connections() == 1) {
                LockSupport.parkNanos(50_000);
            }
        }
        assertThat(server.connections()).isZero();
        assertThat(arrived.get()).isBetween(BUDGET / (4 * PADDING.length()), BUDGET / PADDING.length());
    }

    private void connect(String protocol, long budget, Handler<RoutingContext> route) throws Exception {
        Site site = LocalRoster.create(folder, 3, 2, 1).site(new Peer(1, 0));
        server = new HttpsServer(site, new HttpsServer.Bounds(5, Frames.MOST_UNANSWERED, budget));
        server.listen(
                router -> router.route().handler(http -> {
                    arrived.incrementAndGet();
                    route.handle(http);
                }),
                _ -> arrived.incrementAndGet());
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, new TrustManager[] {PinnedTrust.of(site.roster())}, null);
        socket = (SSLSocket) tls.getSocketFactory()
                .createSocket(site.listenHost(), site.endpoint(site.self()).apiPort());
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {protocol});
        socket.setSSLParameters(parameters);
        socket.setTcpNoDelay(true);
        socket.startHandshake();
        if (protocol.equals("h2")) {
            OutputStream out = socket.getOutputStream();
            out.write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
            // Settings, their acknowledgment and the connection's window, so that only the socket holds replies back.
            out.write(frame(4, 0, 0, ByteBuffer.allocate(6).putShort((short) 4).putInt(1 << 30)));
            out.write(frame(4, 1, 0, ByteBuffer.allocate(0)));
            out.write(frame(8, 0, 0, ByteBuffer.allocate(4).putInt(1 << 30)));
        }
    }

    /** The headers of a whole request. The bytes before the path are HPACK for GET, https and a host. */
    private static byte[] get(int number, String path) {
        ByteBuffer block = ByteBuffer.allocate(path.length() + 16).put(new byte[] {-126, -121, 1, 1, 'a', 4});
        int length = path.length() + 1;
        if (length < 127) {
            block.put((byte) length);
        } else {
            block.put((byte) 127).put((byte) (128 | (length - 127))).put((byte) ((length - 127) >> 7));
        }
        return frame(1, 5, 2 * number + 1, block.put(("/" + path).getBytes(US_ASCII)));
    }

    private static byte[] unfinished(int number, String path) {
        byte[] headers = get(number, path);
        // The flag that ends the headers, without the one that ends the stream.
        headers[4] = 4;
        return headers;
    }

    private static byte[] frame(int type, int flags, int stream, ByteBuffer payload) {
        return ByteBuffer.allocate(9 + payload.position())
                .putInt(payload.position() << 8 | type)
                .put((byte) flags)
                .putInt(stream)
                .put(payload.flip())
                .array();
    }
}
