package gavel.node.port;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;

/**
 * Charges a connection for the kernel's memory that its replies take until the client has them. Left alone, Linux keeps
 * 4 MiB for each client that does not read, out of a pool that the peers' links need too.
 */
final class SendBufferMeter extends ChannelDuplexHandler {
    /** The socket takes no further packet while it has so much unsent. This does not limit what is in flight. */
    private static final long UNSENT_BYTES = 16 << 10;

    /** The place of SK_MEMINFO_WMEM_QUEUED among the socket's counters. */
    private static final int QUEUED_AT = 5 * Integer.BYTES;

    private static final RawUnixChannelOption MEMORY =
            new RawUnixChannelOption("SO_MEMINFO", 1, 55, QUEUED_AT + Integer.BYTES);

    /** The kernel does not say when it frees a buffer, so the meter looks again, less often each time. */
    private static final long FIRST_LOOK_MS = 100;

    private static final long RAREST_LOOK_MS = 5_000;

    private final Caller caller;
    private final Quota kernelBytes;
    private long countedBytes;
    private boolean watching;

    SendBufferMeter(Caller caller, Quota kernelBytes) {
        this.caller = caller;
        this.kernelBytes = kernelBytes;
        caller.channel().config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_BYTES);
    }

    /** The kernel would otherwise keep a closed socket's replies for minutes. */
    static void discardOnClose(Channel channel) {
        if (queuedBytes(channel) > 0) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
        }
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        context.flush();
        measure(FIRST_LOOK_MS);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        kernelBytes.forget(caller);
        context.fireChannelInactive();
    }

    private static long queuedBytes(Channel channel) {
        ByteBuffer counters = channel.isOpen() ? channel.config().getOption(MEMORY) : null;
        return counters == null ? 0 : counters.order(ByteOrder.nativeOrder()).getInt(QUEUED_AT);
    }

    private void measure(long againInMs) {
        long queuedBytes = queuedBytes(caller.channel());
        kernelBytes.change(caller, queuedBytes - countedBytes);
        countedBytes = queuedBytes;
        if (queuedBytes > 0 && !watching) {
            watching = true;
            Runnable look = () -> {
                watching = false;
                measure(Math.min(2 * againInMs, RAREST_LOOK_MS));
            };
            var _ = caller.channel().eventLoop().schedule(() -> caller.execute(look), againInMs, TimeUnit.MILLISECONDS);
        }
    }
}
