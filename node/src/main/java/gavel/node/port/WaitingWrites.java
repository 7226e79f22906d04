package gavel.node.port;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * Charges a connection for its writes that wait for the socket, past the first few. HTTP/2 answers pings and settings by
 * itself, and no request pays for those.
 */
final class WaitingWrites extends ChannelOutboundHandlerAdapter {
    private static final int FREE = 16;

    /** A small frame with its buffers and promises. A reply's body is charged apart. */
    private static final int WRITE_BYTES = 512;

    private final Caller caller;
    private final Quota heldBytes;
    private int waiting;

    WaitingWrites(Caller caller, Quota heldBytes) {
        this.caller = caller;
        this.heldBytes = heldBytes;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (++waiting > FREE) {
            heldBytes.take(caller, WRITE_BYTES);
        }
        var _ = context.write(message, promise.unvoid()).addListener(_ -> {
            if (waiting-- > FREE) {
                heldBytes.give(caller, WRITE_BYTES);
            }
        });
    }
}
