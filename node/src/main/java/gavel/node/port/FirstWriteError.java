package gavel.node.port;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * Reports only the first write that fails on a connection, which ends it. Vert.x tells every stream of HTTP/2 about each
 * failure, so a client that hung up on thousands of unread replies would cost their square.
 */
final class FirstWriteError extends ChannelOutboundHandlerAdapter {
    private boolean failed;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        var _ = context.write(message).addListener(written -> {
            if (written.isSuccess() || failed) {
                promise.trySuccess();
            } else {
                failed = true;
                promise.tryFailure(written.cause());
                var _ = context.close();
            }
        });
    }
}
