package gavel.node.port;

import com.sun.management.UnixOperatingSystemMXBean;
import gavel.client.net.DatagramPort;
import gavel.client.net.Frames;
import gavel.node.host.Niceness;
import gavel.node.net.Site;
import gavel.node.net.SocketErrors;
import gavel.protocol.Move;
import gavel.protocol.api.Urls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The API's port: frames, HTTP/2 and HTTP/1.1 over TLS, on event loops that the peers' traffic does not share. */
public final class HttpsServer implements AutoCloseable {
    /**
     * For each queue of reads. A waiting read holds about 6 KiB.
     */
    public static final long MOST_WAITING_READS =
            Math.clamp(Runtime.getRuntime().maxMemory() / (96 << 10), 1_024, 50_000);

    private static final int MAX_LOOPS = 8;
    private static final int MAX_HEADER_BYTES = 8 << 10;
    private static final int STREAM_WINDOW_BYTES = 1 << 20;
    /** Clients connect in the quiet morning, and must not all have to connect again in the rush. */
    private static final int IDLE_MINUTES = 30;
    /** Kept for the store and the peers, which must go on working however many clients come. */
    private static final int RESERVED_FILES = 1_500;

    /** An idle one that speaks frames takes under a third of this. */
    private static final int HEAP_BYTES_PER_CONNECTION = 32 << 10;

    /** So does one of HTTP, with unfinished headers or a full table of HPACK. */
    private static final int HEAP_BYTES_PER_HTTP_CONNECTION = 96 << 10;

    /** However much bids take, clients have this part of the heap. A full shard leaves a little more. */
    private static final int HEAP_PARTS_FOR_CLIENTS = 8;

    private static final Duration BETWEEN_RESIZES = Duration.ofMillis(250);
    /** An unfinished request holds its headers, and 4 KiB of body that no route has a budget for. */
    private static final int HEAP_BYTES_PER_UNFINISHED = 64 << 10;

    private static final int HEAP_PARTS_PER_HELD = 8;
    /** So that even a small heap has room for the largest reply. */
    private static final long LEAST_HELD_BYTES = 64 << 20;

    /** By default, Linux gives all of TCP an eleventh of the machine's memory. */
    private static final int HEAP_PARTS_PER_KERNEL = 12;

    /** Enough for a validator's part of 40,000 traders to fetch a standard day's result in one moment. */
    private static final long LEAST_KERNEL_BYTES = 256 << 20;

    /**
     * The bounds on what all clients together can make the server hold.
     *
     * @param unfinished requests that were begun and not sent to their end, even if they have been refused
     * @param heldBytes requests that wait for their replies, and replies that wait for their clients to read
     * @param kernelBytes replies that the sockets have taken, and their clients have not
     */
    record Bounds(long connections, long httpConnections, long unfinished, long heldBytes, long kernelBytes) {
        Bounds(long connections, long unfinished, long heldBytes) {
            this(connections, connections, unfinished, heldBytes, LEAST_KERNEL_BYTES);
        }

        /** For when the auctions in memory take so much of the heap. */
        static Bounds beside(long takenBytes, long heapBytes) {
            long freeBytes = Math.max(heapBytes - takenBytes, heapBytes / HEAP_PARTS_FOR_CLIENTS);
            return new Bounds(
                    Math.min(mostFiles(), freeBytes / HEAP_BYTES_PER_CONNECTION),
                    freeBytes / HEAP_BYTES_PER_HTTP_CONNECTION,
                    Math.max(Frames.MOST_UNANSWERED, freeBytes / HEAP_BYTES_PER_UNFINISHED),
                    Math.max(LEAST_HELD_BYTES, freeBytes / HEAP_PARTS_PER_HELD),
                    Math.max(LEAST_KERNEL_BYTES, heapBytes / HEAP_PARTS_PER_KERNEL));
        }
    }

    private final Site site;
    private volatile Supplier<List<Move>> moves = List::of;
    private final ReadBudget budget = new ReadBudget();
    private final Quota unfinished;
    private final Quota heldBytes;
    private final ConnectionAcceptor acceptor;
    private final ListeningTransport transport;
    private final Vertx vertx;
    private final int loops = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_LOOPS);
    /** For framed connections that are no strangers. Each loop carries some tens of thousands of requests a second. */
    private final EventLoopGroup knownLoops;

    private volatile TakenDatagrams.@Nullable Port datagrams;
    private volatile Consumer<Incoming> framedRoutes = _ -> {};

    public HttpsServer(Site site) {
        this(site, Bounds.beside(0, Runtime.getRuntime().maxMemory()));
    }

    HttpsServer(Site site, Bounds bounds) {
        this.site = site;
        this.unfinished = new Quota(bounds.unfinished());
        this.heldBytes = new Quota(bounds.heldBytes());
        this.acceptor = new ConnectionAcceptor(site, bounds, heldBytes, budget, this::framed);
        this.transport = new ListeningTransport(acceptor::listener);
        this.knownLoops = new MultiThreadIoEventLoopGroup(
                Math.ceilDiv(loops, 2), new DefaultThreadFactory("api-bids", true), transport.ioHandlerFactory());
        // A thread inherits the niceness of the one that starts it.
        knownLoops.forEach(loop -> loop.execute(() -> Niceness.raise(Niceness.BIDS)));
        this.vertx = Vertx.builder()
                .withTransport(transport)
                .with(new VertxOptions()
                        .setEventLoopPoolSize(loops)
                        .setWorkerPoolSize(2)
                        .setUseDaemonThread(true)
                        .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)))
                .build();
    }

    /** Opens the port. {@code routes} is called once for each event loop of HTTP, and {@code framed} for each framed request. */
    public void listen(Consumer<Router> routes, Consumer<Incoming> framed) throws IOException {
        framedRoutes = framed;
        HttpServerOptions options = options();
        Supplier<Deployable> server = () -> context -> {
            Niceness.raise(Niceness.BIDS);
            Router router = Router.router(vertx);
            routes.accept(router);
            ServerLoop loop = new ServerLoop(context, router, acceptor, unfinished, heldBytes);
            return vertx.createHttpServer(options)
                    .connectionHandler(loop::admit)
                    // A client that hangs up is no news, and could fill the log.
                    .exceptionHandler(_ -> {})
                    .requestHandler(request -> {
                        introduce(request.response());
                        loop.handle(request);
                    })
                    .listen();
        };
        try {
            vertx.deployVerticle(server, new DeploymentOptions().setInstances(loops))
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
            listenForDatagrams(new InetSocketAddress(options.getHost(), options.getPort()));
            transport.accept();
        } catch (CompletionException e) {
            throw new IOException(
                    "cannot listen for clients on %s:%d: %s"
                            .formatted(options.getHost(), options.getPort(), SocketErrors.describe(e)),
                    e);
        }
    }

    private void introduce(HttpServerResponse response) {
        response.putHeader(Urls.SHARD_HEADER, Integer.toString(site.self().shard()));
        long moved = moves.get().stream().mapToLong(Move::count).sum();
        if (moved != 0) {
            response.putHeader(Urls.MOVES_HEADER, Long.toString(moved));
        }
    }

    /** From now on clients get only what the auctions in memory leave of the heap. {@code takenBytes} is for any thread. */
    public void giveWayTo(LongSupplier takenBytes) {
        vertx.setPeriodic(
                BETWEEN_RESIZES.toMillis(),
                _ -> resize(Bounds.beside(
                        takenBytes.getAsLong(), Runtime.getRuntime().maxMemory())));
    }

    /** Before {@link #listen}: clients are told of these, and again when they change. */
    public void announce(Supplier<List<Move>> inThisShard) {
        moves = inThisShard;
    }

    /** A new connection whose handshake would wait behind its own address or a crowd is then closed at once, so that its client tries another validator. The condition is for any thread. */
    public void turnAwayWhile(BooleanSupplier condition) {
        acceptor.turnAwayWhile(condition);
    }

    /** Handshakes and strangers draw on it, and so should every route that reads. */
    public ReadBudget budget() {
        return budget;
    }

    void resize(Bounds bounds) {
        acceptor.resize(bounds);
        unfinished.resize(bounds.unfinished());
        heldBytes.resize(bounds.heldBytes());
    }

    Channel datagramSocket() {
        return Objects.requireNonNull(datagrams).socket().bound().channel();
    }

    long heldBytes() {
        return heldBytes.total();
    }

    public int connections() {
        return acceptor.connections();
    }

    /** Those that have proved an account or had a receipt, and that strangers cannot displace. */
    public int knownConnections() {
        return acceptor.knownConnections();
    }

    @Override
    public void close() {
        budget.close();
        acceptor.dropAll();
        Optional.ofNullable(datagrams)
                .ifPresent(port -> port.socket().bound().channel().close().awaitUninterruptibly(3, TimeUnit.SECONDS));
        vertx.close()
                .onSuccess(_ -> acceptor.close())
                .toCompletionStage()
                .toCompletableFuture()
                .completeOnTimeout(null, 3, TimeUnit.SECONDS)
                .join();
        knownLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(3, TimeUnit.SECONDS);
    }

    private void listenForDatagrams(InetSocketAddress address) {
        DatagramPort socket = new DatagramPort(knownLoops.next(), transport.datagramChannelFactory(), address);
        int pass = new SecureRandom().nextInt();
        datagrams = new TakenDatagrams.Port(socket, pass, site.watcher());
        if (!socket.bound().awaitUninterruptibly().isSuccess()) {
            site.log(HttpsServer.class)
                    .warn(
                            "UDP port {} cannot be opened, so bids take twice the packets: {}",
                            address.getPort(),
                            SocketErrors.describe(socket.bound().cause()));
            return;
        }
        try {
            PassFilter.attach(socket.bound().channel(), pass);
        } catch (ChannelException e) {
            site.log(HttpsServer.class)
                    .warn(
                            "UDP port {} cannot be filtered, so strangers' datagrams can crowd out bids: {}",
                            address.getPort(),
                            SocketErrors.describe(e));
        }
    }

    private FramedConnection framed(Caller caller) {
        return new FramedConnection(
                caller, framedRoutes, heldBytes, knownLoops, moves, Objects.requireNonNull(datagrams));
    }

    /** Vert.x gets each connection with its TLS already done, and tells the versions of HTTP apart by their first bytes. */
    private HttpServerOptions options() {
        return new HttpServerOptions()
                .setHost(site.listenHost())
                .setPort(site.endpoint(site.self()).apiPort())
                .setAcceptBacklog(4096)
                .setTcpKeepAlive(true)
                .setIdleTimeout(IDLE_MINUTES)
                .setIdleTimeoutUnit(TimeUnit.MINUTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setHttp2ConnectionWindowSize(4 * STREAM_WINDOW_BYTES)
                .setInitialSettings(new Http2Settings()
                        .setMaxConcurrentStreams(Frames.MOST_UNANSWERED)
                        .setMaxHeaderListSize(MAX_HEADER_BYTES)
                        .setInitialWindowSize(STREAM_WINDOW_BYTES));
    }

    private static long mostFiles() {
        long files = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
        return Math.max(files / 2, files - RESERVED_FILES);
    }
}
