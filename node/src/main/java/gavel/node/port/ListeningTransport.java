package gavel.node.port;

import gavel.node.net.ReceiveWindow;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.bootstrap.ServerBootstrapConfig;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.socket.DatagramChannel;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Vert.x's own transport, with a handler on each listening socket. Vert.x has no other way to give up a connection
 * that is only accepted.
 *
 * <p>Vert.x also opens a port before it gives it an event loop, and loses a connection that comes in between. So
 * connections wait in the kernel until {@link #accept}.
 */
public final class ListeningTransport implements Transport, io.vertx.core.spi.transport.Transport {
    private final io.vertx.core.spi.transport.Transport sockets = (Epoll.isAvailable() ? EPOLL : NIO).implementation();
    private final Function<ServerBootstrapConfig, ChannelHandler> onListener;
    private final Set<Channel> listeners = ConcurrentHashMap.newKeySet();

    /** For a server that leaves its connections to Vert.x. */
    public ListeningTransport() {
        this(_ -> new ChannelInboundHandlerAdapter());
    }

    ListeningTransport(Function<ServerBootstrapConfig, ChannelHandler> onListener) {
        this.onListener = onListener;
    }

    /** A Vert.x on this transport. Its threads keep no process alive, and it copies no file out of the class path. */
    public Vertx vertx(VertxOptions pools) {
        return Vertx.builder()
                .withTransport(this)
                .with(new VertxOptions(pools)
                        .setUseDaemonThread(true)
                        .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)))
                .build();
    }

    /** Call it once Vert.x has said that it listens. */
    public void accept() {
        listeners.forEach(listener -> listener.config().setAutoRead(true));
    }

    @Override
    public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
        ChannelHandler handler = onListener.apply(bootstrap.config());
        bootstrap.option(ChannelOption.AUTO_READ, false).handler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel listener) {
                listeners.add(listener);
                listener.pipeline().addLast(new ReceiveWindow(), handler);
            }
        });
        sockets.configure(config, domainSocket, bootstrap);
    }

    @Override
    public void configure(TcpConfig config, boolean domainSocket, Bootstrap bootstrap) {
        sockets.configure(config, domainSocket, bootstrap);
    }

    @Override
    public String name() {
        return "listening";
    }

    @Override
    public boolean available() {
        return true;
    }

    @Override
    public @Nullable Throwable unavailabilityCause() {
        return null;
    }

    @Override
    public io.vertx.core.spi.transport.Transport implementation() {
        return this;
    }

    @Override
    public IoHandlerFactory ioHandlerFactory() {
        return sockets.ioHandlerFactory();
    }

    @Override
    @SuppressWarnings("deprecation") // The interface requires it.
    public DatagramChannel datagramChannel(io.netty.channel.socket.InternetProtocolFamily family) {
        return sockets.datagramChannel(family);
    }

    @Override
    public ChannelFactory<? extends DatagramChannel> datagramChannelFactory() {
        return sockets.datagramChannelFactory();
    }

    @Override
    public ChannelFactory<? extends Channel> channelFactory(boolean domainSocket) {
        return sockets.channelFactory(domainSocket);
    }

    @Override
    public ChannelFactory<? extends ServerChannel> serverChannelFactory(boolean domainSocket) {
        return sockets.serverChannelFactory(domainSocket);
    }
}
