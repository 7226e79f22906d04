package gavel.node.port;

import static gavel.node.LocalRoster.await;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Peer;
import gavel.node.LocalRoster;
import gavel.node.net.Site;
import gavel.protocol.file.PinnedTrust;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A trader posts over HTTP in the midst of strangers' posts. All arrive while their one thread is held. */
@Timeout(120)
class StrangersTurnsTest {
    private static final int STRANGERS_EACH_SIDE = 6;

    private record Served(String path, Thread thread) {}

    private final List<Served> served = new CopyOnWriteArrayList<>();
    private final List<Socket> sockets = new ArrayList<>();
    private final Semaphore letGo = new Semaphore(0);
    private Site site;
    private HttpsServer server;
    private SSLContext tls;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException, GeneralSecurityException {
        site = LocalRoster.create(folder, 3, 2, 1).site(new Peer(1, 0));
        tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, new TrustManager[] {PinnedTrust.of(site.roster())}, null);
        server = new HttpsServer(site);
        server.listen(
                router -> router.route().handler(http -> {
                    String path = http.request().path();
                    if (path.equals("/prove")) {
                        Caller.of(http).orElseThrow().proved(LocalRoster.EXCHANGE.verifyingKey());
                    }
                    served.add(new Served(path, Thread.currentThread()));
                    if (path.equals("/hold")) {
                        letGo.acquireUninterruptibly();
                    } else if (path.equals("/costly")) {
                        LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
                    }
                    http.response().end();
                }),
                _ -> {});
    }

    @AfterEach
    void stop() throws IOException {
        letGo.release();
        for (Socket socket : sockets) {
            socket.close();
        }
        server.close();
    }

    @Test
    void anAccountWaitsForOneTurnOfEachOfTheirQueuesAtMost() throws Exception {
        assertThat(othersServedBeforeATrader("/prove", "/")).isLessThanOrEqualTo(2);
    }

    @Test
    @ExpectedToFail(
            value = "a trader that has yet to show its account waits behind the strangers at its address",
            withExceptions = AssertionError.class)
    void soDoesATraderThatHasJustConnected() throws Exception {
        assertThat(othersServedBeforeATrader("/", "/")).isLessThanOrEqualTo(2);
    }

    @Test
    @ExpectedToFail(
            value = "accounts' reads share the event loops with bids, and are taken in the order that they came",
            withExceptions = AssertionError.class)
    void soDoesABidAmongOtherAccountsReads() throws Exception {
        assertThat(othersServedBeforeATrader("/prove", "/prove")).isLessThanOrEqualTo(2);
    }

    private int othersServedBeforeATrader(String traderFirstAsks, String othersFirstAsk) throws Exception {
        List<Socket> together = new ArrayList<>();
        while (together.size() < 2 * STRANGERS_EACH_SIDE + 2) {
            sockets.add(tls.getSocketFactory()
                    .createSocket(site.listenHost(), site.endpoint(site.self()).apiPort()));
            sockets.getLast().setTcpNoDelay(true);
            postAndAwait(sockets.getLast(), "/");
            if (served.getLast().thread().equals(served.getFirst().thread())) {
                together.add(sockets.getLast());
            }
        }
        Socket trader = together.get(STRANGERS_EACH_SIDE);
        for (Socket socket : together) {
            postAndAwait(socket, socket.equals(trader) ? traderFirstAsks : othersFirstAsk);
        }
        postAndAwait(together.removeLast(), "/hold");
        served.clear();
        for (Socket socket : together) {
            post(socket, socket.equals(trader) ? "/bid" : "/costly");
        }
        letGo.release();
        await("all are served", () -> served.size() == together.size());
        return served.stream().map(Served::path).toList().indexOf("/bid");
    }

    private void postAndAwait(Socket socket, String path) throws Exception {
        int before = served.size();
        post(socket, path);
        await("it is served", () -> served.size() > before);
    }

    private static void post(Socket socket, String path) throws IOException {
        String request = "POST " + path + " HTTP/1.1\r\nHost: gavel\r\nContent-Length: 0\r\n\r\n";
        socket.getOutputStream().write(request.getBytes(US_ASCII));
    }
}
