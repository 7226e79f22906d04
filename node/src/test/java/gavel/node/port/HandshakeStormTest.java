package gavel.node.port;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Peer;
import gavel.node.LocalRoster;
import gavel.node.net.Site;
import gavel.protocol.file.PinnedTrust;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class HandshakeStormTest {
    private static final int STORM = 400;

    /** A queue in order would answer them all first, however quick the machine. */
    @Test
    void aNewcomerDoesNotWaitForTheHandshakesThatHavePiledUpAtItsAddress(@TempDir Path folder) throws Exception {
        Site site = LocalRoster.create(folder, 3, 2, 1).site(new Peer(1, 0));
        int port = site.endpoint(site.self()).apiPort();
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, new TrustManager[] {PinnedTrust.of(site.roster())}, null);
        byte[] hello = hello(tls);
        List<Socket> storm = new ArrayList<>();
        try (HttpsServer server = new HttpsServer(site)) {
            server.listen(_ -> {}, _ -> {});
            shakeHands(tls, site.listenHost(), port);
            server.budget().follow(_ -> 0.01, () -> 0);
            while (server.budget().cores() > 1) {
                shakeHands(tls, site.listenHost(), port);
            }
            while (storm.size() < STORM) {
                storm.add(new Socket(site.listenHost(), port));
                storm.getLast().getOutputStream().write(hello);
            }

            shakeHands(tls, site.listenHost(), port);
            int unanswered = 0;
            for (Socket socket : storm) {
                unanswered += socket.getInputStream().available() == 0 ? 1 : 0;
            }
            assertThat(unanswered).isGreaterThan(STORM / 4);
        } finally {
            for (Socket socket : storm) {
                socket.close();
            }
        }
    }

    @Test
    void aServerThatTurnsClientsAwayClosesOnlyConnectionsThatWouldWait(@TempDir Path folder) throws Exception {
        Site site = LocalRoster.create(folder, 3, 2, 1).site(new Peer(1, 0));
        int port = site.endpoint(site.self()).apiPort();
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, new TrustManager[] {PinnedTrust.of(site.roster())}, null);
        byte[] hello = hello(tls);
        try (HttpsServer server = new HttpsServer(site)) {
            server.turnAwayWhile(() -> true);
            server.listen(_ -> {}, _ -> {});
            shakeHands(tls, site.listenHost(), port);

            server.budget().follow(_ -> 1e-6, () -> 0);
            LocalRoster.await("a connection is closed", () -> isClosedUnanswered(site.listenHost(), port, hello));
        }
    }

    /** A monitor that finds the process dead would restart the one that every quorum needs. */
    @Test
    void itStillLetsOtherAddressesInUntilACrowdWaits(@TempDir Path folder) throws Exception {
        Site site = LocalRoster.create(folder, 3, 2, 1).site(new Peer(1, 0));
        String host = site.listenHost();
        int port = site.endpoint(site.self()).apiPort();
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, new TrustManager[] {PinnedTrust.of(site.roster())}, null);
        byte[] hello = hello(tls);
        try (HttpsServer server = new HttpsServer(site)) {
            server.turnAwayWhile(() -> true);
            server.listen(_ -> {}, _ -> {});
            server.budget().follow(_ -> 1e-9, () -> 0);
            LocalRoster.await(
                    "the budget is spent, and a connection is closed",
                    () -> isClosedUnanswered(host, port, hello)
                            && server.budget().cores() < 1);

            assertThat(isClosedUnanswered(host, port, hello, 2)).isFalse();
            AtomicInteger next = new AtomicInteger(3);
            LocalRoster.await(
                    "a new address is turned away",
                    () -> isClosedUnanswered(host, port, hello, next.getAndIncrement()));
        }
    }

    private static boolean isClosedUnanswered(String host, int port, byte[] hello) {
        return isClosedUnanswered(host, port, hello, 1);
    }

    /** {@code from} numbers the loopback's addresses. */
    private static boolean isClosedUnanswered(String host, int port, byte[] hello, int from) {
        try (Socket socket = new Socket(host, port, InetAddress.ofLiteral("127.0." + from), 0)) {
            socket.setSoTimeout(50);
            socket.getOutputStream().write(hello);
            return socket.getInputStream().read() < 0;
        } catch (SocketTimeoutException _) {
            return false;
        } catch (IOException _) {
            return true;
        }
    }

    private static void shakeHands(SSLContext tls, String host, int port) throws IOException {
        try (SSLSocket socket = (SSLSocket) tls.getSocketFactory().createSocket(host, port)) {
            socket.startHandshake();
        }
    }

    private static byte[] hello(SSLContext tls) throws IOException {
        SSLEngine engine = tls.createSSLEngine();
        engine.setUseClientMode(true);
        ByteBuffer out = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        byte[] hello = new byte[engine.wrap(ByteBuffer.allocate(0), out).bytesProduced()];
        out.flip().get(hello);
        return hello;
    }
}
