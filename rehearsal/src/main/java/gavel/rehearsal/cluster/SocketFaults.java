package gavel.rehearsal.cluster;

import gavel.core.host.Peer;
import gavel.node.net.SocketWatcher;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * The faults that act beneath TLS, where neither end is told. A silence holds back every byte and every close until it
 * ends, as TCP would across a cut cable. A hang swallows them for good, as a proxy that has lost its state would.
 * A forgetting hangs the accepted connections that are idle, as a client's NAT would.
 * Packets are lost on their way in, and on their way to a client, since a peer loses its own.
 */
final class SocketFaults implements SocketWatcher {
    private final Set<Valve> valves = ConcurrentHashMap.newKeySet();
    private volatile Handicap handicap = Handicap.NONE;
    private volatile int clientsPort;

    @Override
    public void opened(Channel channel, Optional<Peer> dialled) {
        boolean isClient = channel.localAddress() instanceof InetSocketAddress local && local.getPort() == clientsPort;
        channel.pipeline()
                .addFirst(new PacketLoss(() -> handicap.lostIn1000() / 1000.0, isClient), new Valve(channel, dialled));
    }

    /** A datagram shares its connection's fate, but is lost where bytes would be held back. */
    @Override
    public boolean passesDatagram(Channel connection) {
        Valve valve = connection.pipeline().get(Valve.class);
        if (valve == null || valve.hung || valve.silent) {
            return false;
        }
        valve.usedNs = System.nanoTime();
        return ThreadLocalRandom.current().nextInt(1000) >= handicap.lostIn1000();
    }

    void takeClientsAt(int port) {
        clientsPort = port;
    }

    void adopt(Handicap next) {
        handicap = next;
        valves.forEach(valve -> valve.channel.eventLoop().execute(() -> valve.follow(next)));
    }

    /** Only the end that dialled knows whom a connection is with from its start, so that end hangs it both ways. */
    private final class Valve extends ChannelDuplexHandler {
        private final Channel channel;
        private final Optional<Peer> dialled;
        private final Queue<Object> arrived = new ArrayDeque<>(0);
        private final List<ChannelPromise> closings = new ArrayList<>(0);
        private boolean silent;
        private boolean hung;
        private int forgettings = handicap.forgettingsMs().size();
        private long usedNs = System.nanoTime();

        Valve(Channel channel, Optional<Peer> dialled) {
            this.channel = channel;
            this.dialled = dialled;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            valves.add(this);
            follow(handicap);
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            valves.remove(this);
            arrived.forEach(ReferenceCountUtil::release);
            arrived.clear();
            closings.forEach(ChannelPromise::trySuccess);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            usedNs = System.nanoTime();
            if (hung) {
                ReferenceCountUtil.release(bytes);
            } else if (silent) {
                arrived.add(bytes);
            } else {
                context.fireChannelRead(bytes);
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (!hung) {
                context.fireUserEventTriggered(event);
            }
        }

        @Override
        public void flush(ChannelHandlerContext context) {
            if (!hung && !silent) {
                usedNs = System.nanoTime();
                context.flush();
            }
        }

        @Override
        public void close(ChannelHandlerContext context, ChannelPromise promise) {
            if (hung || silent) {
                closings.add(promise);
            } else {
                var _ = context.close(promise);
            }
        }

        void follow(Handicap now) {
            boolean forgotten = now.forgettingsMs().size() > forgettings
                    && dialled.isEmpty()
                    && System.nanoTime() - usedNs
                            >= TimeUnit.MILLISECONDS.toNanos(now.forgettingsMs().getLast());
            forgettings = now.forgettingsMs().size();
            if (forgotten
                    || dialled.filter(peer -> now.hungFrom().contains(peer.validator()))
                            .isPresent()) {
                hung = true;
                // Or the other end's close would close this end too.
                channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
            }
            boolean ends = silent && !now.silent();
            silent = now.silent();
            ChannelHandlerContext context = channel.pipeline().context(this);
            if (ends && !hung && context != null) {
                release(context);
            }
        }

        private void release(ChannelHandlerContext context) {
            context.flush();
            while (!arrived.isEmpty()) {
                context.fireChannelRead(arrived.remove());
            }
            context.fireChannelReadComplete();
            while (!closings.isEmpty()) {
                var _ = context.close(closings.removeLast());
            }
        }
    }
}
