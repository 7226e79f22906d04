package gavel.node.port;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.clock.Times;
import gavel.client.net.Call;
import gavel.client.net.DatagramKey;
import gavel.client.net.Dialer;
import gavel.client.net.Frames;
import gavel.client.net.Identity;
import gavel.client.net.Link;
import gavel.client.net.Links;
import gavel.client.net.Reply;
import gavel.core.host.Peer;
import gavel.node.LocalRoster;
import gavel.node.net.SocketWatcher;
import gavel.protocol.Cluster;
import gavel.protocol.api.AccountProof;
import gavel.protocol.api.Urls;
import gavel.wire.Wire;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A real client's link to a real port, whose requests the test answers. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DatagramsTest implements SocketWatcher {
    private final BlockingQueue<Incoming> asked = new LinkedBlockingQueue<>();
    private final AtomicInteger datagrams = new AtomicInteger();
    private volatile boolean passes = true;
    private HttpsServer server;
    private Dialer dialer;
    private Links links;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        LocalRoster roster = LocalRoster.create(folder, 2, 2, 1);
        Cluster cluster = roster.holdCeremony();
        server = new HttpsServer(roster.site(new Peer(1, 0)).watchedBy(this));
        server.listen(_ -> {}, this::route);
        dialer = new Dialer(cluster, 1);
        links = new Links(cluster, dialer, dialer.nextLoop(), 0, 2, () -> false, Times::nowNs);
        links.loop().execute(() -> {
            links.identify(new Identity(cluster, "anna", LocalRoster.EXCHANGE));
            var _ = links.to(1);
        });
        awaitDatagrams();
    }

    @AfterEach
    void stop() {
        dialer.close();
        server.close();
    }

    @Test
    void anAnswerThatIsTooLongComesOnTheStream() throws Exception {
        CompletableFuture<Reply> reply = ask();
        Incoming request = asked.take();
        passes = false;
        answer(request, DatagramKey.MOST_REPLY_BYTES + 1);

        assertThat(reply.join().body()).hasSize(DatagramKey.MOST_REPLY_BYTES + 1);
    }

    @Test
    void aLostRequestFailsUnaskedAndLaterOnesGoOnTheStreamUntilDatagramsPassAgain() throws Exception {
        passes = false;

        assertThat(ask().handle((_, failure) -> failure).join()).isInstanceOf(Link.Lost.class);
        assertThat(asked).isEmpty();

        CompletableFuture<Reply> next = ask();
        answer(asked.take(), 1);
        assertThat(next.join().status()).isEqualTo(200);

        passes = true;
        ping();
        awaitDatagrams();
    }

    @Test
    void aRequestWhoseAnswerIsLostFails() {
        assertThat(submit("/unheard").handle((_, failure) -> failure).join()).isInstanceOf(IOException.class);
        assertThat(passes).isFalse();
    }

    @Test
    void aRequestThatIsHeldOutlastsPingsAndIsThenAnsweredOnTheStream() throws Exception {
        CompletableFuture<Reply> reply = ask();
        Incoming request = asked.take();
        passes = false;
        ping();
        ping();
        assertThat(reply).isNotDone();

        answer(request, 1);
        assertThat(reply.join().body()).hasSize(1);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aStrangersFloodLosesNoRequestEvenWhileThePortIsNotRead() throws Exception {
        CompletableFuture<Void> held = new CompletableFuture<>();
        CompletableFuture<Void> flooded = new CompletableFuture<>();
        Channel port = server.datagramSocket();
        port.eventLoop().execute(() -> {
            held.complete(null);
            flooded.join();
        });
        held.join();
        int before = datagrams.get();
        CompletableFuture<Reply> reply;
        try (DatagramSocket stranger = new DatagramSocket()) {
            int number = ((InetSocketAddress) port.localAddress()).getPort();
            // Far more than its buffer holds. The small ones fill what the large ones leave.
            for (int bytes : new int[] {1_000, 40}) {
                for (int i = 0; i < 15_000; i++) {
                    stranger.send(new DatagramPacket(new byte[bytes], bytes, InetAddress.getLoopbackAddress(), number));
                }
            }
            reply = submit("/now");
            // The link writes in the turn after the one that took the request.
            CompletableFuture.runAsync(() -> {}, links.loop())
                    .thenRunAsync(() -> {}, links.loop())
                    .join();
        } finally {
            flooded.complete(null);
        }

        assertThat(reply.join().status()).isEqualTo(204);
        assertThat(datagrams).as("it and its answer were datagrams").hasValue(before + 2);
    }

    @Override
    public void opened(Channel channel, Optional<Peer> dialled) {}

    @Override
    public boolean passesDatagram(Channel connection) {
        datagrams.incrementAndGet();
        return passes;
    }

    /** Until a request and its answer have both been datagrams. */
    private void awaitDatagrams() throws InterruptedException {
        LocalRoster.await("a request goes as a datagram", () -> {
            ping();
            int before = datagrams.get();
            CompletableFuture<Reply> reply = submit("/now");
            return reply.handle((_, failure) -> failure == null).join() && datagrams.get() == before + 2 && isQuiet();
        });
    }

    /** A probe and its echo are two datagrams too. */
    private boolean isQuiet() {
        int before = datagrams.get();
        ping();
        ping();
        return datagrams.get() == before;
    }

    private CompletableFuture<Reply> ask() {
        return submit("/later");
    }

    private CompletableFuture<Reply> submit(String path) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        Call call = Call.post(path, new byte[376]).losable(true);
        links.loop().execute(() -> links.to(1).submit(call, _ -> {}, reply::complete, reply::completeExceptionally));
        return reply;
    }

    private void ping() {
        var _ = CompletableFuture.supplyAsync(() -> links.to(1), links.loop())
                .thenComposeAsync(link -> link.call(Call.get(Frames.PING)), links.loop())
                .join();
    }

    private static void answer(Incoming request, int bytes) {
        CompletableFuture.runAsync(() -> request.reply(new byte[bytes]), request::execute)
                .join();
    }

    private void route(Incoming request) {
        if (request.address().equals("/later")) {
            asked.add(request);
        } else if (request.address().equals("/unheard")) {
            passes = false;
            request.reply(new byte[1]);
        } else if (request.address().equals(Urls.CONNECTION) && !request.isPost()) {
            request.reply(
                    Wire.encode(new AccountProof.Challenge(request.caller().challenge())));
        } else {
            request.caller().proved(LocalRoster.EXCHANGE.verifyingKey());
            request.reply(new byte[0]);
        }
    }
}
