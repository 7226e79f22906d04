package gavel.client.net;

import gavel.protocol.Cluster;
import gavel.protocol.Moves;
import gavel.protocol.Roster;
import gavel.protocol.file.PinnedTrust;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertificateException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Owns the event loops, and opens connections whose TLS keys are the ones pinned in the cluster file. */
public final class Dialer implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MS = 5_000;

    /** Bids are sealed on this curve anyway, and the default's second key exchange would add 2 KB to every handshake. */
    private static final String[] KEY_EXCHANGE = {"X25519"};

    private final Roster roster;
    private final Moves moves;
    private final Addresses addresses;
    private final Map<String, String> environment;
    private final EventLoopGroup loops;
    private final Map<Integer, SslContext> tlsByShard = new ConcurrentHashMap<>();
    private final Map<EventLoop, DatagramPort> ports = new ConcurrentHashMap<>();

    public Dialer(Cluster cluster, int threads) {
        this(cluster, threads, new Addresses(), System.getenv());
    }

    Dialer(Cluster cluster, int threads, Addresses addresses, Map<String, String> environment) {
        this.environment = environment;
        this.roster = cluster.roster();
        this.moves = new Moves(cluster);
        this.addresses = addresses;
        this.loops = loops(threads);
        // Every client needs this one, and an event loop should not have to load the library.
        var _ = tls(0);
    }

    public static void preload() {
        var _ = OpenSsl.isAvailable();
        var _ = loops(1).shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    /** Where the processes are, as far as any connection has told. */
    public Moves moves() {
        return moves;
    }

    /** One of the event loops, in turn. */
    public Loop nextLoop() {
        return new Loop(loops.next());
    }

    /** Call it on {@code loop}, where it also completes. The channel has done its handshake. */
    CompletableFuture<Channel> dial(int validator, int shard, Loop loop) {
        Roster.Member member = roster.member(validator);
        Roster.Endpoint endpoint = moves.endpoint(validator, shard);
        Optional<HttpProxy> proxy;
        try {
            proxy = HttpProxy.to(endpoint.host(), endpoint.apiPort(), environment);
        } catch (IOException malformed) {
            return CompletableFuture.failedFuture(malformed);
        }
        // A proxy may be the only one that can look the validator's name up.
        return addresses.connect(
                proxy.map(HttpProxy::host).orElse(endpoint.host()),
                loop,
                address -> dial(
                        new Handshake(member, shard, proxy.map(it -> tunnel(it, address))),
                        proxy.isPresent()
                                ? InetSocketAddress.createUnresolved(endpoint.host(), endpoint.apiPort())
                                : new InetSocketAddress(address, endpoint.apiPort()),
                        loop),
                second -> {
                    var _ = second.close();
                });
    }

    /** The port for datagrams beside a connection, unless that leads through a proxy. */
    Optional<DatagramPort> portBeside(Channel connection) {
        return Optional.of(connection)
                .filter(it -> it.pipeline().get(HttpProxyHandler.class) == null)
                .map(it -> ports.computeIfAbsent(
                        it.eventLoop(),
                        loop -> new DatagramPort(loop, NioDatagramChannel::new, new InetSocketAddress(0))));
    }

    @Override
    public synchronized void close() {
        if (!loops.isShuttingDown()) {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS)
                    .addListener(_ -> tlsByShard.values().forEach(ReferenceCountUtil::release))
                    .awaitUninterruptibly(5, TimeUnit.SECONDS);
        }
    }

    private CompletableFuture<Channel> dial(Handshake handshake, InetSocketAddress address, Loop loop) {
        // Closing ends each connection, and its client then tries to replace it.
        if (loops.isShuttingDown()) {
            return CompletableFuture.failedFuture(new ClosedChannelException());
        }
        var _ = new Bootstrap()
                .group(loop.thread())
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                // It ends with one packet and not five. Whatever is unanswered by then has failed anyway.
                .option(ChannelOption.SO_LINGER, 0)
                .disableResolver()
                .handler(handshake)
                .connect(address)
                .addListener((ChannelFuture connected) -> {
                    if (!connected.isSuccess()) {
                        handshake.done.completeExceptionally(connected.cause());
                    }
                });
        return handshake.done;
    }

    private SslContext tls(int shard) {
        return tlsByShard.computeIfAbsent(
                shard,
                _ -> Tls.context(
                        SslContextBuilder.forClient()
                                .trustManager(PinnedTrust.of(roster))
                                .endpointIdentificationAlgorithm(null)
                                .option(OpenSslContextOption.GROUPS, KEY_EXCHANGE),
                        Frames.protocols(shard).toArray(String[]::new)));
    }

    private static HttpProxyHandler tunnel(HttpProxy proxy, InetAddress address) {
        InetSocketAddress at = new InetSocketAddress(address, proxy.port());
        HttpProxyHandler tunnel = proxy.login()
                .map(login -> new HttpProxyHandler(at, login.getUserName(), new String(login.getPassword())))
                .orElseGet(() -> new HttpProxyHandler(at));
        tunnel.setConnectTimeoutMillis(CONNECT_TIMEOUT_MS);
        return tunnel;
    }

    private static EventLoopGroup loops(int threads) {
        return new MultiThreadIoEventLoopGroup(
                threads, new DefaultThreadFactory("gavel-client", true), NioIoHandler.newFactory());
    }

    /** Starts TLS once the socket and any tunnel are open, and stays to close the connection at any error. */
    private final class Handshake extends ChannelInboundHandlerAdapter {
        final CompletableFuture<Channel> done = new CompletableFuture<>();
        private final Roster.Member member;
        private final int shard;
        private final Optional<HttpProxyHandler> tunnel;

        Handshake(Roster.Member member, int shard, Optional<HttpProxyHandler> tunnel) {
            this.member = member;
            this.shard = shard;
            this.tunnel = tunnel;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            tunnel.ifPresent(proxy -> {
                context.pipeline().addFirst(proxy);
                var _ = proxy.connectFuture().addListener(joined -> {
                    if (joined.isSuccess()) {
                        startTls(context);
                    } else {
                        exceptionCaught(context, joined.cause());
                    }
                });
            });
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            if (tunnel.isEmpty()) {
                startTls(context);
            }
        }

        private void startTls(ChannelHandlerContext context) {
            SslHandler handler = tls(shard).newHandler(context.alloc());
            var _ = handler.handshakeFuture().addListener(shaken -> {
                if (shaken.isSuccess()) {
                    accept(context, handler);
                } else {
                    exceptionCaught(context, shaken.cause());
                }
            });
            context.pipeline().addBefore(context.name(), null, handler);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            done.completeExceptionally(explained(cause));
            var _ = context.close();
        }

        /** The TLS library hides why a certificate was refused under a general message of its own. */
        private static Throwable explained(Throwable error) {
            for (Throwable cause = error; cause != null; cause = cause.getCause()) {
                if (cause instanceof CertificateException) {
                    return new SSLPeerUnverifiedException(cause.getMessage());
                }
            }
            return error instanceof ClosedChannelException ? new IOException("it closed the connection") : error;
        }

        /** The handshake passes any member's key, and one member must not be counted as several. */
        private void accept(ChannelHandlerContext context, SslHandler handler) throws SSLPeerUnverifiedException {
            var key = handler.engine().getSession().getPeerCertificates()[0].getPublicKey();
            if (!PinnedTrust.pin(key).equals(member.tlsPin())) {
                exceptionCaught(context, new SSLPeerUnverifiedException("another validator answered at this address"));
            } else if (Frames.OTHER_SHARD.equals(handler.applicationProtocol())) {
                exceptionCaught(
                        context, new ProtocolException("its process of another shard answered at this address"));
            } else if (!Frames.areAgreed(shard, handler.applicationProtocol())) {
                exceptionCaught(context, new ProtocolException("it does not speak " + Frames.PROTOCOL));
            } else {
                done.complete(context.channel());
            }
        }
    }
}
