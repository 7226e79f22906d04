package gavel.node.net;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** Stands before a client's TLS until the handshake is over, and passes on what arrives only in its turn. */
final class Handshake extends ChannelInboundHandlerAdapter {
    private final Queue<Object> unread = new ArrayDeque<>(2);
    private final Caller caller;
    private final SslHandler tls;
    private final FairQueue turns;
    private final Consumer<Runnable> onDone;
    private final EarlyBytes early = new EarlyBytes();

    private Handshake(Caller caller, SslHandler tls, FairQueue turns, Consumer<Runnable> onDone) {
        this.caller = caller;
        this.tls = tls;
        this.turns = turns;
        this.onDone = onDone;
    }

    /** {@code onDone} adds the handlers that come after TLS, and then runs its argument to let the client's bytes through. */
    static void start(Caller caller, SslHandler tls, FairQueue turns, Consumer<Runnable> onDone) {
        Handshake handshake = new Handshake(caller, tls, turns, onDone);
        caller.channel().pipeline().addLast(handshake, tls, handshake.early);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        unread.add(bytes);
        if (unread.size() == 1) {
            turns.offer(caller.address(), 1, () -> step(context));
        } else {
            context.channel().config().setAutoRead(false);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        // TLS would ask for more, and the queue would have no bound.
    }

    private void step(ChannelHandlerContext context) {
        if (!caller.isOpen()) {
            unread.forEach(ReferenceCountUtil::release);
            return;
        }
        context.channel().config().setAutoRead(true);
        while (!unread.isEmpty()) {
            context.fireChannelRead(unread.remove());
        }
        context.fireChannelReadComplete();
        if (tls.handshakeFuture().isSuccess() && caller.isOpen()) {
            context.pipeline().remove(this);
            onDone.accept(early::release);
        }
    }

    /** Keeps what TLS has decrypted until there is a handler for it. */
    private final class EarlyBytes extends ChannelInboundHandlerAdapter {
        private final Queue<Object> held = new ArrayDeque<>(2);

        void release() {
            ChannelHandlerContext context = caller.channel().pipeline().context(this);
            if (context != null && caller.isOpen()) {
                while (!held.isEmpty()) {
                    context.fireChannelRead(held.remove());
                }
                context.fireChannelReadComplete();
                context.pipeline().remove(this);
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            held.add(bytes);
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            held.forEach(ReferenceCountUtil::release);
        }

        /** A client that hangs up or fails its handshake is no news, and could fill the log. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            caller.dropNow();
        }
    }
}
