package gavel.node.port;

import static gavel.node.LocalRoster.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Peer;
import gavel.node.LocalRoster;
import gavel.node.net.Site;
import gavel.protocol.file.PinnedTrust;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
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

/** What a client can make the server hold outside any request that it has been handed. */
@Timeout(120)
class UnchargedTrafficTest {
    private static final int HELD_BYTES = 1 << 20;

    private final List<String> answered = new CopyOnWriteArrayList<>();
    private final AtomicReference<Caller> large = new AtomicReference<>();
    private HttpsServer server;
    private Socket socket;

    @BeforeEach
    void connect(@TempDir Path folder) throws IOException, GeneralSecurityException {
        Site site = LocalRoster.create(folder, 3, 2, 1).site(new Peer(1, 0));
        server = new HttpsServer(site, new HttpsServer.Bounds(10, 10, HELD_BYTES));
        server.listen(
                router -> router.route().handler(http -> {
                    if (http.request().path().equals("/large")) {
                        http.response().end(Buffer.buffer(new byte[32 << 20]));
                        large.set(Caller.of(http).orElseThrow());
                    } else if (!http.request().path().equals("/never")) {
                        http.vertx().setTimer(1, _ -> {
                            answered.add(http.request().path());
                            http.response().end();
                        });
                    }
                }),
                _ -> {});
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, new TrustManager[] {PinnedTrust.of(site.roster())}, null);
        socket = tls.getSocketFactory()
                .createSocket(site.listenHost(), site.endpoint(site.self()).apiPort());
    }

    @AfterEach
    void stop() throws IOException {
        socket.close();
        server.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GET / HTTP/1.1\r\n",
                "POST /never HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n"
            })
    void tooManyLinesOfHeadersOrTrailersCloseTheConnection(String start) throws Exception {
        send(start + "x: y\r\n".repeat(2 * DecoderFeed.MOST_LINES));
        await("it is closed", () -> server.connections() == 0);
        assertThat(answered).isEmpty();
    }

    @Test
    void requestsThatAreSentAheadAreAnsweredInOrderWithAllTheLinesThatTheyMayHave() throws Exception {
        List<String> paths =
                IntStream.range(0, 40).mapToObj(number -> "/" + number).toList();
        String headers = "x: y\r\n".repeat(DecoderFeed.MOST_LINES - 4) + "Content-Length: 300\r\n";
        send(paths.stream()
                .map(path -> request("POST " + path, headers) + "\n".repeat(300))
                .collect(Collectors.joining()));
        await("all are answered", () -> answered.size() == paths.size());
        assertThat(answered).isEqualTo(paths);
    }

    @Test
    void thoseThatWaitForAnEarlierAnswerAreCharged() throws Exception {
        send(request("GET /never", ""));
        String ahead = request("GET /", "x: " + "y".repeat(4_000) + "\r\n");
        try {
            send(ahead.repeat(HELD_BYTES / 4_000));
        } catch (IOException _) {
            // It was closed before the last of them.
        }
        await("it is closed", () -> server.connections() == 0);
        assertThat(answered).isEmpty();
    }

    /** Netty lets a connection have 10,000 such answers waiting, which is more than this server's bound. */
    @Test
    void soAreTheAnswersToPingsOfHttp2ThatWaitBehindAnUnreadReply() throws Exception {
        String settings = "\0\0\6\4\0\0\0\0\0" + "\0\4\177\0\0\0";
        String window = "\0\0\4\10\0\0\0\0\0" + "\177\0\0\0";
        String get = "\0\0\15\1\5\0\0\0\1" + "\202\207\4\6/large\1\1x";
        send("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + settings + window + get);
        await(
                "the socket is full",
                () -> large.get() != null && !large.get().channel().isWritable());
        assertThat(server.connections()).isOne();
        try {
            send(("\0\0\10\6\0\0\0\0\0" + "12345678").repeat(5_000));
        } catch (IOException _) {
            // It was closed before the last of them.
        }
        await("it is closed", () -> server.connections() == 0);
    }

    private static String request(String line, String headers) {
        return line + " HTTP/1.1\r\nHost: x\r\n" + headers + "\r\n";
    }

    private void send(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }
}
