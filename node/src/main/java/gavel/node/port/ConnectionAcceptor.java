package gavel.node.port;

import gavel.client.net.Frames;
import gavel.client.net.Tls;
import gavel.node.host.Niceness;
import gavel.node.net.Site;
import gavel.node.net.SocketWatcher;
import io.netty.bootstrap.ServerBootstrapConfig;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.SocketAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Lets clients in. One thread that gives way to bids accepts their connections and shakes hands with them, each address in
 * rotation, so a storm of handshakes delays other handshakes and not the clients who are already in. A connection has a
 * place in the {@link ConnectionTable} from the moment that it is accepted. After TLS, Vert.x gets it if it speaks HTTP.
 */
final class ConnectionAcceptor implements AutoCloseable {
    private static final Duration TURN = Duration.ofNanos(500_000);
    private static final int MOST_REPLIES_PER_WRITE = 64;

    /** Fewer addresses than this soon have their turns, so they must not keep out a monitor or the exchange. */
    private static final int A_CROWD = 8;

    /**
     * It also counts the wait for this thread, which on busy cores has little of one. Handshakes that begin together
     * take their steps together, so a limit that a crowd outlasts fails nearly all of them, after their work is done.
     */
    private static final Duration LONGEST_HANDSHAKE = Duration.ofMinutes(2);

    /** One small read in a turn, so that no connection holds a thread, and one that waits holds little. */
    private static final RecvByteBufAllocator READS =
            new AdaptiveRecvByteBufAllocator(1 << 10, 2 << 10, 8 << 10).maxMessagesPerRead(1);

    /** Both ends of a connection, which is how Vert.x's public interface tells one from another. */
    private record Ends(SocketAddress remote, SocketAddress local) {}

    private final ConnectionTable<Caller> table;

    /** Those that speak HTTP keep more in the heap, so they also need one of these fewer places. */
    private final ConnectionTable<Caller> httpTable;

    private final ReadBudget budget;
    private final Quota heldBytes;
    private final Quota kernelBytes;
    private final SocketWatcher watcher;
    private final int shard;
    private final SslContext tls;
    private final Function<Caller, ChannelHandler> framed;
    private final Set<Caller> callers = ConcurrentHashMap.newKeySet();
    private final Map<Ends, Caller> httpCallers = new ConcurrentHashMap<>();

    /** Vert.x cannot move a connection that becomes known, so strangers take turns on its threads too. */
    private final Map<EventLoop, StrangerGate.Turns> httpTurns = new ConcurrentHashMap<>();

    private volatile BooleanSupplier turnsAway = () -> false;

    /** {@code framed} makes the handler of a connection that speaks {@link Frames}. */
    ConnectionAcceptor(
            Site site,
            HttpsServer.Bounds bounds,
            Quota heldBytes,
            ReadBudget budget,
            Function<Caller, ChannelHandler> framed) {
        this.table = new ConnectionTable<>(bounds.connections(), Caller::address);
        this.httpTable = new ConnectionTable<>(bounds.httpConnections(), Caller::address);
        this.heldBytes = heldBytes;
        this.budget = budget;
        this.kernelBytes = new Quota(bounds.kernelBytes());
        this.watcher = site.watcher();
        this.framed = framed;
        this.shard = site.self().shard();
        this.tls = Tls.context(
                SslContextBuilder.forServer(site.tls().key(), site.tls().x509()),
                Stream.concat(
                                Frames.protocols(site.self().shard()).stream(),
                                Stream.of(ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1))
                        .toArray(String[]::new));
    }

    /** A queue whose turns go to {@code runner} within the budget, and only after the loop has next looked at its sockets. */
    FairQueue turnsOn(EventLoop loop, Executor runner, long mostTasks) {
        return new FairQueue(budget.pace(later(loop, runner)), 1, TURN, mostTasks);
    }

    private static Executor later(EventLoop loop, Executor runner) {
        return turn -> {
            var _ = loop.schedule(() -> runner.execute(turn), 0, TimeUnit.NANOSECONDS);
        };
    }

    /** The handler for the socket on which Vert.x listens. {@code http} is what Vert.x would do with a connection. */
    ChannelHandler listener(ServerBootstrapConfig http) {
        EventLoop loop = http.group().next();
        var turns = strangersTurns(loop);
        // This starts the thread, which inherits the niceness of an HTTP loop.
        loop.execute(() -> Niceness.raise(Niceness.READS - Niceness.BIDS));
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext listener, Object accepted) {
                Channel channel = (Channel) accepted;
                Caller caller = new Caller(channel, loop, table, httpTable);
                if (turnsAway.getAsBoolean() && turns.hellos().wouldWait(caller.address(), A_CROWD)) {
                    channel.unsafe().closeForcibly();
                    return;
                }
                channel.config().setOptions(http.childOptions());
                channel.config().setRecvByteBufAllocator(READS);
                SslHandler handler = tls.newHandler(channel.alloc());
                handler.setHandshakeTimeoutMillis(LONGEST_HANDSHAKE.toMillis());
                var _ = loop.register(channel);
                watcher.opened(channel, Optional.empty());
                channel.pipeline()
                        .addLast(
                                new SendBufferMeter(caller, kernelBytes),
                                new StrangerGate(caller, turns),
                                handler,
                                new Handshake(caller, ready -> serve(caller, handler, http, ready)));
                enter(caller);
            }
        };
    }

    void turnAwayWhile(BooleanSupplier condition) {
        turnsAway = condition;
    }

    void resize(HttpsServer.Bounds bounds) {
        httpTable.resize(bounds.httpConnections()).forEach(Caller::drop);
        table.resize(bounds.connections()).forEach(Caller::drop);
    }

    int connections() {
        return table.size();
    }

    int knownConnections() {
        return table.known();
    }

    /** Empty if the connection has closed. */
    Optional<Caller> caller(HttpConnection connection) {
        return Optional.ofNullable(httpCallers.get(new Ends(connection.remoteAddress(), connection.localAddress())));
    }

    /** An event loop that shuts down while busy can leave its channels open, so they are closed by hand before it. */
    void dropAll() {
        callers.forEach(Caller::drop);
    }

    /** Call it once no connection can come. */
    @Override
    public void close() {
        ReferenceCountUtil.release(tls);
    }

    private StrangerGate.Turns strangersTurns(EventLoop loop) {
        Supplier<FairQueue> first =
                () -> new FairQueue(budget.paceBeforeBids(later(loop, Runnable::run)), 1, TURN, Integer.MAX_VALUE);
        return new StrangerGate.Turns(
                first.get().newestFirst(), first.get(), turnsOn(loop, Runnable::run, Integer.MAX_VALUE));
    }

    private void enter(Caller caller) {
        callers.add(caller);
        table.accepted(caller).ifPresent(Caller::drop);
        var _ = caller.channel().closeFuture().addListener(_ -> {
            table.remove(caller);
            callers.remove(caller);
        });
    }

    private void serve(Caller caller, SslHandler handler, ServerBootstrapConfig http, Runnable ready) {
        table.shookHands(caller);
        Channel channel = caller.channel();
        if (Frames.areAgreed(shard, handler.applicationProtocol())) {
            channel.pipeline().addLast(framed.apply(caller));
            ready.run();
            return;
        }
        httpTable.accepted(caller).ifPresent(Caller::drop);
        httpTable.shookHands(caller);
        Ends ends = new Ends(
                SocketAddress.inetSocketAddress((InetSocketAddress) channel.remoteAddress()),
                SocketAddress.inetSocketAddress((InetSocketAddress) channel.localAddress()));
        httpCallers.put(ends, caller);
        var _ = channel.closeFuture().addListener(_ -> {
            httpCallers.remove(ends, caller);
            httpTable.remove(caller);
        });
        EventLoop loop = http.childGroup().next();
        caller.execute(() -> caller.moveTo(loop, () -> {
            // A tick answers many requests at once, and those of one connection then share a system call.
            channel.pipeline()
                    .addFirst(new StrangerGate(caller, httpTurns.computeIfAbsent(loop, this::strangersTurns)))
                    .addLast(
                            new WaitingWrites(caller, heldBytes),
                            new FirstWriteError(),
                            new FlushConsolidationHandler(MOST_REPLIES_PER_WRITE, true),
                            new DecoderFeed(caller, heldBytes),
                            http.childHandler());
            ready.run();
        }));
    }
}
