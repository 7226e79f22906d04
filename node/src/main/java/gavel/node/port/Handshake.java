package gavel.node.port;

import gavel.client.net.Tls;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** Stands after a client's TLS until the handshake is over, and keeps what it has decrypted until there is a handler for that. */
final class Handshake extends ChannelInboundHandlerAdapter {
    private final Queue<Object> held = new ArrayDeque<>(2);
    private final Caller caller;
    private final Consumer<Runnable> onDone;

    /** {@code onDone} adds the handlers that follow, and then runs its argument to let the client's bytes through. */
    Handshake(Caller caller, Consumer<Runnable> onDone) {
        this.caller = caller;
        this.onDone = onDone;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            onDone.accept(() -> leave(context));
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
        Tls.drop(caller.channel());
    }

    private void leave(ChannelHandlerContext context) {
        while (!held.isEmpty()) {
            context.fireChannelRead(held.remove());
        }
        context.fireChannelReadComplete();
        context.pipeline().remove(this);
    }
}
