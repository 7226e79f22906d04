package gavel.node.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.impl.transports.TransportInternal;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * What a client's connection goes through before Vert.x knows of it. It counts from the moment that it is accepted, and
 * in a full house the oldest one that has not finished its TLS handshake makes room. Handshakes get an event loop for a
 * short turn at a time, so a storm of them delays other handshakes and not the clients who are already in.
 */
@ChannelHandler.Sharable
final class Doorway extends ChannelInboundHandlerAdapter {
    private static final long TURN_NS = 500_000;
    private static final int MOST_REPLIES_PER_WRITE = 64;

    private final long maxConnections;
    private final Map<EventLoop, Line> lines = new ConcurrentHashMap<>();
    /** Connections that have not finished their handshakes, oldest first. */
    private final SequencedSet<Channel> strangers = new LinkedHashSet<>();

    private int guests;

    Doorway(long maxConnections) {
        this.maxConnections = maxConnections;
    }

    /** Vert.x has no hook for a connection that is only accepted, but its transport sets up the listening socket. */
    Transport transport() {
        var sockets = Epoll.isAvailable()
                ? new EpollTransport() {
                    @Override
                    public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
                        super.configure(config, domainSocket, bootstrap.handler(Doorway.this));
                    }
                }
                : new NioTransport() {
                    @Override
                    public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
                        super.configure(config, domainSocket, bootstrap.handler(Doorway.this));
                    }
                };
        return new TransportInternal("doorway", true, null, sockets);
    }

    synchronized int connections() {
        return guests + strangers.size();
    }

    @Override
    public void channelRead(ChannelHandlerContext listener, Object accepted) {
        Channel channel = (Channel) accepted;
        if (!makeRoom(channel)) {
            channel.unsafe().closeForcibly();
            return;
        }
        channel.pipeline().addFirst(new Handshake());
        var _ = channel.closeFuture().addListener(_ -> dismiss(channel));
        listener.fireChannelRead(channel);
    }

    private synchronized boolean makeRoom(Channel newcomer) {
        if (connections() >= maxConnections) {
            if (strangers.isEmpty()) {
                return false;
            }
            var _ = strangers.removeFirst().close();
        }
        return strangers.add(newcomer);
    }

    private synchronized void dismiss(Channel stranger) {
        strangers.remove(stranger);
    }

    private synchronized void welcome(Channel channel) {
        if (strangers.remove(channel)) {
            guests++;
            var _ = channel.closeFuture().addListener(_ -> seeOff());
        }
    }

    private synchronized void seeOff() {
        guests--;
    }

    /** Stands before TLS until the handshake is over, and passes on what arrives only in its turn. */
    private final class Handshake extends ChannelInboundHandlerAdapter {
        private final Queue<Object> unread = new ArrayDeque<>(2);

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            unread.add(bytes);
            if (unread.size() == 1) {
                context.channel().config().setAutoRead(false);
                lines.computeIfAbsent(context.channel().eventLoop(), Line::new).join(() -> step(context));
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            // TLS would ask for more, and the queue would have no bound.
        }

        private void step(ChannelHandlerContext context) {
            SslHandler tls = context.pipeline().get(SslHandler.class);
            if (tls == null || !context.channel().isActive()) {
                unread.forEach(ReferenceCountUtil::release);
                return;
            }
            context.channel().config().setAutoRead(true);
            while (!unread.isEmpty()) {
                context.fireChannelRead(unread.remove());
            }
            context.fireChannelReadComplete();
            if (tls.handshakeFuture().isSuccess() && context.channel().isActive()) {
                welcome(context.channel());
                // A round answers many requests at once, and those of one connection then share a system call.
                context.pipeline()
                        .addAfter(
                                context.pipeline().context(tls).name(),
                                null,
                                new FlushConsolidationHandler(MOST_REPLIES_PER_WRITE, true))
                        .remove(this);
            }
        }
    }

    /** The handshakes that wait for one event loop: at most one step for each connection. */
    private static final class Line {
        private final EventLoop loop;
        private final Queue<Runnable> steps = new ArrayDeque<>();

        Line(EventLoop loop) {
            this.loop = loop;
        }

        void join(Runnable step) {
            steps.add(step);
            if (steps.size() == 1) {
                queueTurn();
            }
        }

        /** A scheduled task runs only after the sockets have next been looked at. */
        private void queueTurn() {
            var _ = loop.schedule(this::takeTurn, 0, TimeUnit.NANOSECONDS);
        }

        private void takeTurn() {
            long startNs = System.nanoTime();
            try {
                do {
                    steps.remove().run();
                } while (!steps.isEmpty() && System.nanoTime() - startNs < TURN_NS);
            } finally {
                if (!steps.isEmpty()) {
                    queueTurn();
                }
            }
        }
    }
}
