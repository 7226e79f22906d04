package gavel.node.port;

import static gavel.node.LocalRoster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.linesOf;

import gavel.client.net.DatagramKey;
import gavel.client.net.Frames;
import gavel.core.host.Peer;
import gavel.node.LocalRoster;
import gavel.node.net.Site;
import gavel.protocol.file.PinnedTrust;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.File;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The frames as a plain TLS socket sees them. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FramedConnectionTest {
    private static final int MOST_CONNECTIONS = 5;
    /** More than the sockets' buffers take. */
    private static final byte[] LARGE = new byte[32 << 20];

    private record Reply(int id, int status, byte[] body) {}

    private final List<SSLSocket> sockets = new ArrayList<>();
    private final AtomicInteger arrived = new AtomicInteger();
    private final AtomicInteger abandoned = new AtomicInteger();
    private final WatchedSocket newcomer = new WatchedSocket();
    private Site site;
    private HttpsServer server;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        site = LocalRoster.create(folder, 3, 2, 1).site(new Peer(1, 0));
        server = new HttpsServer(site, new HttpsServer.Bounds(MOST_CONNECTIONS, 20, 5L * LARGE.length / 2));
        server.listen(_ -> {}, this::route);
    }

    @AfterEach
    void stop() throws IOException {
        newcomer.close();
        server.close();
        for (SSLSocket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void aBodyArrivesWholeHoweverItIsCutAndItsNoticeComesFirst() throws Exception {
        SSLSocket socket = connect();
        for (int size : new int[] {1, 326, 100_000}) {
            byte[] body = new byte[size];
            new Random(size).nextBytes(body);
            for (byte one : head(size, "/echo", size)) {
                socket.getOutputStream().write(one);
            }
            socket.getOutputStream().write(body);
            assertThat(read(socket).status()).isEqualTo(Frames.NOTICE);
            assertThat(read(socket)).usingRecursiveComparison().isEqualTo(new Reply(size, 200, body));
        }
    }

    @Test
    void aDatagramIsTakenOnceAndOnlyIfItIsSoundItsSenderKnownAndNoLaterPingHasCome() throws Exception {
        SSLSocket socket = connect();
        DatagramKey key = DatagramKey.forClient();
        socket.getOutputStream()
                .write(new Frames.RequestHead(1, Frames.NO_BODY, Frames.PING, Optional.of(key.offer())).bytes());
        assertThat(read(socket).status()).isEqualTo(204);
        // A stranger may have been told the pass by an account.
        int pass = passOfAnotherConnection();
        arrived.set(0);
        IntFunction<byte[]> request = id -> key.seal(pass, head(id, "/thread", Frames.NO_BODY), new byte[0]);
        try (DatagramSocket udp = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.1"));
                DatagramSocket elsewhere = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.2"))) {
            send(udp, request.apply(2));
            socket.getOutputStream().write(head(3, Frames.PING, Frames.NO_BODY));
            assertThat(read(socket).status()).isEqualTo(204);
            assertThat(arrived).as("from a stranger").hasValue(0);
            assertThat(prove(socket)).isEqualTo(pass);
            socket.getOutputStream().write(head(5, Frames.PING, Frames.NO_BODY));
            assertThat(read(socket).status()).isEqualTo(204);

            send(udp, request.apply(4));
            send(elsewhere, request.apply(6));
            byte[] changed = request.apply(7);
            changed[changed.length - 1]++;
            send(udp, changed);
            send(udp, Arrays.copyOf(request.apply(8), 24));
            send(udp, new byte[3]);
            // Its echo would be 65 times as long.
            send(udp, key.seal(pass, head(Frames.PROBE_ID, Frames.PING, Frames.NO_BODY), new byte[0]));
            byte[] sound = request.apply(9);
            send(udp, sound);
            send(udp, sound);
            send(udp, request.apply(10));

            for (int id : new int[] {9, 10}) {
                DatagramPacket reply = new DatagramPacket(new byte[4096], 4096);
                udp.receive(reply);
                assertThat(key.open(Arrays.copyOf(reply.getData(), reply.getLength()))
                                .orElseThrow()
                                .readInt())
                        .isEqualTo(id);
            }
            assertThat(key.open(request.apply(11))).as("its own, sent back").isEmpty();
            LocalRoster.await("all are counted", () -> arrived.get() >= 3);
            assertThat(arrived).hasValue(3);
        }
    }

    @Test
    @ExpectedToFail(
            value = "nothing shows that the port which a probe names is its sender's",
            withExceptions = AssertionError.class)
    void aPortThatHasNeverShownThatItListensGetsNoMoreThanWasSentFromIt() throws Exception {
        SSLSocket socket = connect();
        DatagramKey key = DatagramKey.forClient();
        socket.getOutputStream()
                .write(new Frames.RequestHead(1, Frames.NO_BODY, Frames.PING, Optional.of(key.offer())).bytes());
        var _ = read(socket);
        byte[] padding = new byte[DatagramKey.MOST_BODY_BYTES];
        byte[] probe = key.seal(prove(socket), head(Frames.PROBE_ID, Frames.PING, padding.length), padding);
        try (DatagramSocket udp = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.1"))) {
            send(udp, probe);
            DatagramPacket echo = new DatagramPacket(new byte[4096], 4096);
            udp.receive(echo);
            assertThat(echo.getLength()).isLessThanOrEqualTo(probe.length);
        }
    }

    @Test
    void aBodyThatNoRouteReadsIsSkipped() throws Exception {
        SSLSocket socket = connect();
        socket.getOutputStream().write(head(1, "/nowhere", 50_000));
        socket.getOutputStream().write(new byte[50_000]);
        assertThat(read(socket)).usingRecursiveComparison().isEqualTo(new Reply(1, 404, "no".getBytes(UTF_8)));
        assertThat(ask(socket, Frames.PING).status()).isEqualTo(204);
    }

    @Test
    void aStrangerStaysOffTheBidsThreadAndLosesNoReplyWhenItMovesThere() throws Exception {
        SSLSocket socket = connect();
        assertThat(new String(ask(socket, "/thread").body(), UTF_8)).doesNotStartWith("api-bids");

        int requests = 5_000;
        ByteArrayOutputStream burst = new ByteArrayOutputStream();
        for (int id = 0; id < requests; id++) {
            burst.writeBytes(head(id, id == 100 ? "/prove" : "/later", Frames.NO_BODY));
        }
        socket.getOutputStream().write(burst.toByteArray());
        Set<Integer> answered = new HashSet<>();
        while (answered.size() < requests) {
            assertThat(answered.add(read(socket).id())).isTrue();
        }
        ask(socket, Frames.PING);
        assertThat(new String(ask(socket, "/thread").body(), UTF_8)).startsWith("api-bids");
    }

    @Test
    void strangersDisplaceEachOtherButNoAccountAndTheirBodiesAreGivenUp() throws Exception {
        SSLSocket standby = connect();
        ask(standby, "/prove");
        for (int i = 1; i <= 3 * MOST_CONNECTIONS; i++) {
            connect().getOutputStream().write(head(1, "/echo", 326));
            int begun = i;
            await("it has begun", () -> arrived.get() == 1 + begun);
        }
        await("the oldest are closed", () -> abandoned.get() == 2 * MOST_CONNECTIONS + 1);
        assertThat(ask(connect(), Frames.PING).status()).isEqualTo(204);
        assertThat(ask(standby, Frames.PING).status()).isEqualTo(204);
    }

    /** The flood is served only while the newcomer waits for the server, so the count is the same on a slow machine. */
    @Test
    void aNewcomerGetsInAheadOfWhatStrangersHaveAlreadySent() throws Exception {
        int floods = MOST_CONNECTIONS - 1;
        int each = 3_000;
        List<SSLSocket> strangers = new ArrayList<>();
        for (int i = 0; i < floods; i++) {
            strangers.add(connect());
            ask(strangers.getLast(), Frames.PING);
        }
        for (SSLSocket stranger : strangers) {
            for (int id = 0; id < each; id++) {
                stranger.getOutputStream().write(head(id, "/costly", Frames.NO_BODY));
            }
        }
        assertThat(ask(connect(newcomer), Frames.PING).status()).isEqualTo(204);
        assertThat(arrived.get()).isPositive().isLessThan(each);
    }

    @Test
    void aClientThatDoesNotReadMakesRoomForOneThatDoes() throws Exception {
        SSLSocket deaf = connect();
        for (String path : List.of("/large", "/shared", "/large", "/shared")) {
            deaf.getOutputStream().write(head(1, path, Frames.NO_BODY));
        }
        await("all have arrived", () -> arrived.get() == 4);
        SSLSocket reader = connect();
        ask(reader, Frames.PING);
        assertThat(server.connections()).isEqualTo(2);
        for (int i = 0; i < 3; i++) {
            assertThat(Arrays.equals(ask(reader, "/large").body(), LARGE)).isTrue();
        }
        await("the deaf one is closed", () -> server.connections() == 1);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void unreadRepliesHoldNoMoreOfTheKernelsMemoryThanItsBound() throws Exception {
        long mostBytes = 1 << 20;
        int deaf = 60;
        server.close();
        server = new HttpsServer(site, new HttpsServer.Bounds(2L * deaf, 1, 20, LARGE.length, mostBytes));
        server.listen(_ -> {}, this::route);
        SSLSocket idle = connect();
        ask(idle, Frames.PING);
        for (int i = 0; i < deaf; i++) {
            SSLSocket socket = connect();
            socket.getOutputStream().write(head(1, "/shared", Frames.NO_BODY));
        }
        await("all have arrived", () -> arrived.get() == deaf);

        await("some are closed", () -> server.connections() <= deaf);
        await("their buffers are free", () -> queuedInTheKernel() <= mostBytes);
        assertThat(server.connections()).isGreaterThan(4);
        assertThat(ask(idle, Frames.PING).status()).isEqualTo(204);
    }

    /** By the kernel's own table, which also has the sockets that were closed with bytes unsent. */
    private long queuedInTheKernel() {
        String port = ":%04X".formatted(site.endpoint(site.self()).apiPort());
        return Stream.of(new File("/proc/net/tcp"), new File("/proc/net/tcp6"))
                .filter(File::exists)
                .flatMap(table -> linesOf(table, UTF_8).stream())
                .map(row -> row.strip().split(" +", -1))
                .filter(columns -> columns[1].endsWith(port))
                .mapToLong(columns -> Long.parseLong(columns[4], 0, 8, 16))
                .sum();
    }

    @Test
    void tooManyRequestsOrAMalformedHeadCloseTheirConnectionAlone() throws Exception {
        SSLSocket greedy = connect();
        for (int i = 1; i < Frames.MOST_UNANSWERED; i++) {
            greedy.getOutputStream().write(head(i, "/never", Frames.NO_BODY));
        }
        assertThat(ask(greedy, Frames.PING).status()).isEqualTo(204);
        greedy.getOutputStream().write(head(0, "/never", Frames.NO_BODY));
        assertThatThrownBy(() -> ask(greedy, Frames.PING)).isInstanceOf(IOException.class);

        for (byte[] head : List.of(
                head(1, "/echo", -2),
                ByteBuffer.allocate(12).putLong(0).putShort((short) 9_000).array())) {
            SSLSocket malformed = connect();
            malformed.getOutputStream().write(head);
            assertThatThrownBy(() -> read(malformed)).isInstanceOf(IOException.class);
        }
        assertThat(ask(connect(), Frames.PING).status()).isEqualTo(204);
    }

    private void route(Incoming request) {
        switch (request.address()) {
            case "/echo" -> request.readBody(new Echo(request));
            case "/thread" -> request.reply(Thread.currentThread().getName().getBytes(UTF_8));
            case "/later" -> {
                var _ = CompletableFuture.runAsync(() -> request.execute(() -> request.reply(new byte[1])));
            }
            case "/prove" -> {
                request.caller().proved(LocalRoster.EXCHANGE.verifyingKey());
                request.reply(new byte[0]);
            }
            case "/large" -> request.reply(LARGE);
            case "/shared" -> request.reply("", new SharedBody(LARGE));
            case "/costly" -> {
                newcomer.awaitItsWait();
                work();
            }
            case "/never" -> {}
            default -> request.fail(404, "no", new byte[0]);
        }
        arrived.incrementAndGet();
    }

    /** Enough that one read of such requests fills a turn. It does not sleep, since a busy machine wakes it late. */
    private static void work() {
        long startNs = System.nanoTime();
        while (System.nanoTime() - startNs < 5_000) {
            Thread.onSpinWait();
        }
    }

    private final class Echo implements Incoming.BodyReader {
        private final ByteArrayOutputStream body = new ByteArrayOutputStream();
        private final Incoming request;

        Echo(Incoming request) {
            this.request = request;
        }

        @Override
        public void add(byte[] part) {
            body.writeBytes(part);
        }

        @Override
        public void end() {
            request.notice(new byte[0]);
            request.reply(body.toByteArray());
        }

        @Override
        public void abandon() {
            abandoned.incrementAndGet();
        }
    }

    private SSLSocket connect() throws Exception {
        return connect(new Socket());
    }

    private SSLSocket connect(Socket plain) throws Exception {
        int port = site.endpoint(site.self()).apiPort();
        plain.connect(new InetSocketAddress(site.listenHost(), port));
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, new TrustManager[] {PinnedTrust.of(site.roster())}, null);
        SSLSocket socket = (SSLSocket) tls.getSocketFactory().createSocket(plain, site.listenHost(), port, true);
        sockets.add(socket);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {Frames.PROTOCOL});
        socket.setSSLParameters(parameters);
        socket.setTcpNoDelay(true);
        return socket;
    }

    private int passOfAnotherConnection() throws Exception {
        SSLSocket socket = connect();
        Optional<String> offer = Optional.of(DatagramKey.forClient().offer());
        socket.getOutputStream().write(new Frames.RequestHead(1, Frames.NO_BODY, Frames.PING, offer).bytes());
        assertThat(read(socket).status()).isEqualTo(204);
        return prove(socket);
    }

    /** Returns the pass, which comes ahead of the reply. */
    private int prove(SSLSocket socket) throws Exception {
        Reply news = ask(socket, "/prove");
        assertThat(news.status()).isEqualTo(Frames.PASS);
        var _ = read(socket);
        return ByteBuffer.wrap(news.body()).getInt();
    }

    private void send(DatagramSocket from, byte[] datagram) throws IOException {
        var to = new InetSocketAddress(
                site.listenHost(), site.endpoint(site.self()).apiPort());
        from.send(new DatagramPacket(datagram, datagram.length, to));
    }

    private static byte[] head(int id, String path, int bodyBytes) {
        return new Frames.RequestHead(id, bodyBytes, path, Optional.empty()).bytes();
    }

    private static Reply ask(SSLSocket socket, String path) throws IOException {
        socket.getOutputStream().write(head(0, path, Frames.NO_BODY));
        return read(socket);
    }

    private static Reply read(SSLSocket socket) throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        int id = in.readInt();
        byte[] body = new byte[in.readInt()];
        int status = in.readUnsignedShort();
        in.readBoolean();
        in.readFully(body);
        return new Reply(id, status, body);
    }
}
