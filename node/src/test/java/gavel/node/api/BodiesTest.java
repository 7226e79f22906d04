package gavel.node.api;

import static gavel.node.LocalRoster.await;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Peer;
import gavel.node.LocalRoster;
import gavel.node.host.CoreThread;
import gavel.node.net.Site;
import gavel.node.port.FairQueue;
import gavel.node.port.HttpIncoming;
import gavel.node.port.HttpsServer;
import gavel.protocol.file.PinnedTrust;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BodiesTest {
    private static final int BYTES = 10_000;

    private Site site;

    @BeforeEach
    void create(@TempDir Path folder) {
        site = LocalRoster.create(folder, 3, 2, 1).site(new Peer(1, 0));
    }

    @Test
    void aBodyThatHasStalledGivesWayToOneThatIsArriving() throws Exception {
        Bodies bodies = new Bodies(BYTES, "too large", BYTES);
        AtomicInteger begun = new AtomicInteger();
        try (HttpsServer server = new HttpsServer(site)) {
            server.listen(
                    router -> router.route().handler(http -> {
                        Request request = new Request(new HttpIncoming(http), Map.of());
                        bodies.read(request, _ -> request.replyEmpty());
                        // This runs after the rest of what was read with the headers.
                        request.onLoop(begun::incrementAndGet);
                    }),
                    _ -> {});
            try (Socket stalled = connect();
                    Socket quick = connect()) {
                post(stalled, BYTES - 1);
                await("it has spent the budget", () -> begun.get() == 1);
                post(quick, BYTES);
                assertThat(status(quick)).isEqualTo("HTTP/1.1 204");
                assertThat(status(stalled)).isEqualTo("HTTP/1.1 503");
            }
        }
    }

    @Test
    void strangersGiveWayToAnAccountThatBeganBeforeThem() throws Exception {
        Bodies bodies = new Bodies(BYTES, "too large", 3 * BYTES / 2);
        AtomicInteger begun = new AtomicInteger();
        try (HttpsServer server = new HttpsServer(site)) {
            server.listen(
                    router -> router.route().handler(http -> {
                        Request request = new Request(new HttpIncoming(http), Map.of());
                        if (begun.get() == 0) {
                            request.caller().proved(LocalRoster.EXCHANGE.verifyingKey());
                        }
                        bodies.read(request, _ -> request.replyEmpty());
                        request.onLoop(begun::incrementAndGet);
                    }),
                    _ -> {});
            try (Socket account = connect();
                    Socket stranger = connect()) {
                post(account, BYTES - 1);
                await("the account's has begun", () -> begun.get() == 1);
                post(stranger, BYTES - 1);
                assertThat(status(stranger)).isEqualTo("HTTP/1.1 503");
                account.getOutputStream().write('x');
                assertThat(status(account)).isEqualTo("HTTP/1.1 204");
            }
        }
    }

    @Test
    void neitherATimerNorAQueueKeepsTheBodyOfARequestThatIsAnswered() throws Exception {
        Bodies bodies = new Bodies(BYTES, "too large", BYTES);
        FairQueue stalled = new FairQueue(_ -> {}, 1, Duration.ZERO, 10);
        AtomicReference<WeakReference<byte[]>> kept = new AtomicReference<>();
        try (HttpsServer server = new HttpsServer(site)) {
            server.listen(
                    router -> router.route().handler(http -> {
                        Request request = new Request(new HttpIncoming(http), Map.of());
                        bodies.read(request, body -> {
                            kept.set(new WeakReference<>(body));
                            request.after(Duration.ofHours(1).toMillis(), () -> request.replyHere(body));
                            request.on(stalled, () -> request.replyHere(body));
                            request.replyEmpty();
                        });
                    }),
                    _ -> {});
            try (Socket socket = connect()) {
                post(socket, BYTES);
                assertThat(status(socket)).isEqualTo("HTTP/1.1 204");
                await("the body is let go", () -> {
                    System.gc();
                    return kept.get().refersTo(null);
                });
            }
        }
    }

    @Test
    void aFaultInAReadFailsOnlyItsRequestAndOneInAChangeStopsTheCore() throws Exception {
        CompletableFuture<Throwable> stopped = new CompletableFuture<>();
        IllegalStateException bug = new IllegalStateException("planted");
        Runnable faulty = () -> {
            throw bug;
        };
        Iterator<Runnable> steps = List.<Runnable>of(faulty, () -> {}, () -> Backend.change(faulty))
                .iterator();
        try (CoreThread core = new CoreThread(stopped::complete);
                HttpsServer server = new HttpsServer(site)) {
            core.start(() -> {});
            FairQueue queue = new FairQueue(core, 1, Backend.TURN, 10);
            server.listen(
                    router -> router.route().handler(http -> {
                        Request request = new Request(new HttpIncoming(http), Map.of());
                        request.on(queue, () -> {
                            steps.next().run();
                            request.replyEmpty();
                        });
                    }),
                    _ -> {});
            try (Socket read = connect();
                    Socket next = connect();
                    Socket change = connect()) {
                post(read, BYTES);
                assertThat(status(read)).isEqualTo("HTTP/1.1 500");
                post(next, BYTES);
                assertThat(status(next)).isEqualTo("HTTP/1.1 204");
                post(change, BYTES);
                assertThat(stopped.get()).hasCause(bug);
            }
        }
    }

    private Socket connect() throws Exception {
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, new TrustManager[] {PinnedTrust.of(site.roster())}, null);
        return tls.getSocketFactory()
                .createSocket(site.listenHost(), site.endpoint(site.self()).apiPort());
    }

    private static void post(Socket socket, int sentBytes) throws IOException {
        String head = "POST / HTTP/1.1\r\nHost: gavel\r\nContent-Length: " + BYTES + "\r\n\r\n";
        socket.getOutputStream().write((head + "x".repeat(sentBytes)).getBytes(US_ASCII));
    }

    private static String status(Socket socket) throws IOException {
        return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), US_ASCII);
    }
}
