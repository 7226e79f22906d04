package gavel.node.port;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.net.Frames;
import gavel.core.host.Peer;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.node.net.Site;
import gavel.protocol.file.PinnedTrust;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Who pays for memory, and who is closed when it runs out. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QuotaTest {
    private static final int MOST = 1_000_000;

    private final Quota quota = new Quota(MOST);
    private final BlockingQueue<Caller> arrived = new LinkedBlockingQueue<>();
    private final List<Socket> sockets = new ArrayList<>();
    private Site site;
    private HttpsServer server;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        site = LocalRoster.create(folder, 3, 2, 1).site(new Peer(1, 0));
        server = new HttpsServer(site);
        server.listen(_ -> {}, request -> arrived.add(request.caller()));
    }

    @AfterEach
    void stop() throws Exception {
        for (Socket socket : sockets) {
            socket.close();
        }
        server.close();
    }

    @Test
    void aHugeNewClaimClosesItsOwnConnectionAndNoOther() throws Exception {
        Caller waiting = connectAs(1);
        quota.take(waiting, MOST / 50);
        // What it holds must be far older than the claim.
        Thread.sleep(500);
        Caller greedy = connectAs(2);

        assertThat(quota.reserve(greedy, MOST)).isFalse();

        assertThat(waiting.isOpen()).isTrue();
        assertThat(greedy.isOpen()).isFalse();
        assertThat(quota.total()).isEqualTo(MOST / 50);
    }

    @Test
    void anAccountGainsNothingBySpreadingOverConnections() throws Exception {
        Caller honest = connectAs(1);
        List<Caller> greedy = new ArrayList<>();
        for (int i = 0; i < 12; i++) {
            greedy.add(connectAs(2));
        }
        quota.take(honest, MOST / 12);
        greedy.forEach(caller -> quota.take(caller, MOST / 13));

        assertThat(honest.isOpen()).isTrue();
        assertThat(greedy).filteredOn(Caller::isOpen).hasSize(11);
    }

    @Test
    void aSharedBodyThatOnlyUnreadRepliesKeepIsChargedOnce() throws Exception {
        SharedBody body = new SharedBody(new byte[1_000]);
        Runnable first = body.lendTo(connectAs(1), quota);
        Runnable second = body.lendTo(connectAs(2), quota);
        assertThat(quota.total()).isZero();
        body.letGo();
        assertThat(quota.total()).isEqualTo(1_000);
        first.run();
        assertThat(quota.total()).isEqualTo(1_000);
        second.run();
        assertThat(quota.total()).isZero();
    }

    private Caller connectAs(int account) throws Exception {
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, new TrustManager[] {PinnedTrust.of(site.roster())}, null);
        SSLSocket socket = (SSLSocket) tls.getSocketFactory()
                .createSocket(site.listenHost(), site.endpoint(site.self()).apiPort());
        sockets.add(socket);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {Frames.PROTOCOL});
        socket.setSSLParameters(parameters);
        socket.getOutputStream().write(new Frames.RequestHead(1, Frames.NO_BODY, "/", Optional.empty()).bytes());
        Caller caller = arrived.take();
        caller.proved(SigningKey.generate(new Random(account)).verifyingKey());
        return caller;
    }
}
