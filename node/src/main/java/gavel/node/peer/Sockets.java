package gavel.node.peer;

import gavel.client.net.Addresses;
import gavel.node.net.ReceiveWindow;
import gavel.node.net.Site;
import gavel.node.net.SocketErrors;
import gavel.protocol.Roster;
import gavel.protocol.file.PinnedTrust;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The network's threads, its listening socket, and the making of connections. */
final class Sockets implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MS = 2_000;
    private static final int MAX_STRANGERS = 256;

    private final Site site;
    private volatile Roster roster;
    private final Function<Link.Route, Link> links;
    /** It also has each accepted connection until the hello says what that is for. */
    private final LinkThread prompt = new LinkThread("peers");

    private final LinkThread bulk = new LinkThread("peers-bulk");
    private final Addresses addresses = new Addresses();
    private final SslContext serverTls;
    private final SslContext clientTls;
    /** Accepted connections that have not yet shown a key, oldest first. */
    private final SequencedSet<Channel> strangers = new LinkedHashSet<>();

    /** Closed by hand: an event loop that shuts down while busy can leave its channels open, and the port taken. */
    private final ChannelGroup channels = new DefaultChannelGroup(prompt.loop(), true);

    Sockets(Site site, Function<Link.Route, Link> links) {
        this.site = site;
        this.roster = site.roster();
        this.links = links;
        var keys = site.tls().keyManagers();
        PinnedTrust members = PinnedTrust.of(site.roster());
        try {
            serverTls = SslContextBuilder.forServer(keys)
                    .trustManager(members)
                    .clientAuth(ClientAuth.REQUIRE)
                    .protocols("TLSv1.3")
                    .build();
            clientTls = SslContextBuilder.forClient()
                    .keyManager(keys)
                    .trustManager(members)
                    .endpointIdentificationAlgorithm(null)
                    .protocols("TLSv1.3")
                    .build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    void listen() throws IOException {
        int port = site.endpoint(site.self()).peerPort();
        ChannelFuture bound = new ServerBootstrap()
                .group(prompt.loop())
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(new ReceiveWindow())
                .childHandler(initializer())
                .bind(site.listenHost(), port)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException("cannot listen for peers on %s:%d: %s"
                    .formatted(site.listenHost(), port, SocketErrors.describe(bound.cause())));
        }
        channels.add(bound.channel());
    }

    Site site() {
        return site;
    }

    void place(Roster addresses) {
        roster = addresses;
    }

    boolean knowsShard(int shard) {
        return shard >= 0 && shard < roster.addressedShards();
    }

    LinkThread acceptor() {
        return prompt;
    }

    LinkThread thread(boolean forBulk) {
        return forBulk ? bulk : prompt;
    }

    List<LinkThread> threads() {
        return List.of(prompt, bulk);
    }

    void dial(Redialler.Attempt attempt) {
        Link link = attempt.link();
        if (link.thread().isClosed()) {
            return;
        }
        if (link.address().endpoint().isEmpty() && !knowsShard(link.peer().shard())) {
            attempt.failed("neither the cluster file nor the log has its address yet");
            return;
        }
        Roster.Endpoint endpoint =
                link.address().in(roster, link.peer().validator(), link.peer().shard());
        var _ = addresses
                .connect(
                        endpoint.host(),
                        link.thread(),
                        address -> connect(link.thread(), new InetSocketAddress(address, endpoint.peerPort())),
                        Sockets::discard)
                .whenCompleteAsync(
                        (channel, failure) -> {
                            if (failure != null) {
                                attempt.failed(SocketErrors.describe(failure));
                            } else if (attempt.adopt(channel)) {
                                greet(channel, attempt);
                            } else {
                                discard(channel);
                            }
                        },
                        link.thread());
    }

    Link link(Link.Route route) {
        return links.apply(route);
    }

    /** Moves a connection to its link's thread, and runs {@code then} there unless it has closed. */
    void greeted(Channel channel, Link link, boolean dialled, Runnable then) {
        if (!dialled) {
            strangers.remove(channel);
        } else if (link.peer().shard() == site.self().shard()) {
            // Inside a shard the first bulk message is often the one that results wait for, so its link is made ahead.
            bulk.execute(link(new Link.Route(link.peer(), link.address(), true))::dial);
        }
        if (link.thread().loop().inEventLoop()) {
            then.run();
        } else {
            var _ = channel.deregister()
                    .addListener(_ -> link.thread().loop().register(channel).addListener(_ -> {
                        if (channel.isActive()) {
                            then.run();
                        }
                    }));
        }
    }

    @Override
    public void close() {
        threads().forEach(LinkThread::close);
        channels.close().awaitUninterruptibly(5, TimeUnit.SECONDS);
        threads().forEach(LinkThread::stop);
    }

    private CompletableFuture<Channel> connect(LinkThread thread, InetSocketAddress address) {
        CompletableFuture<Channel> connected = new CompletableFuture<>();
        if (thread.isClosed()) {
            return CompletableFuture.failedFuture(new ClosedChannelException());
        }
        ChannelFuture connecting = new Bootstrap()
                .group(thread.loop())
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .handler(new ReceiveWindow())
                .connect(address)
                .addListener((ChannelFuture connect) -> {
                    if (connect.isSuccess()) {
                        connected.complete(connect.channel());
                    } else {
                        connected.completeExceptionally(connect.cause());
                    }
                });
        channels.add(connecting.channel());
        return connected;
    }

    private static void discard(Channel channel) {
        var _ = channel.close();
    }

    private ChannelInitializer<Channel> initializer() {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                strangers.add(channel);
                var _ = channel.closeFuture().addListener(_ -> prompt.execute(() -> strangers.remove(channel)));
                if (strangers.size() > MAX_STRANGERS) {
                    var _ = strangers.removeFirst().close();
                }
                greet(channel, null);
            }
        };
    }

    private void greet(Channel channel, Redialler.@Nullable Attempt attempt) {
        channels.add(channel);
        // Once the network is closing, the group closes whatever joins it.
        if (!channel.isOpen()) {
            if (attempt != null) {
                attempt.failed("it closed the connection during the handshake");
            }
            return;
        }
        var config = channel.config();
        config.setOption(ChannelOption.TCP_NODELAY, true);
        config.setWriteBufferWaterMark(new WriteBufferWaterMark(128 << 10, 256 << 10));
        SslHandler tls = (attempt == null ? serverTls : clientTls).newHandler(channel.alloc());
        tls.setHandshakeTimeoutMillis(Greeting.TIMEOUT.toMillis());
        channel.pipeline().addLast(new Greeting(site, this, attempt)).addFirst(tls);
        site.watcher()
                .opened(
                        channel,
                        Optional.ofNullable(attempt)
                                .map(dialling -> dialling.link().peer()));
    }
}
