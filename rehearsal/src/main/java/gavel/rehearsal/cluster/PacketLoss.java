package gavel.rehearsal.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What lost packets look like from above TCP. A loss holds up its direction of the connection until three later packets
 * have shown it, or until Linux's shortest timeout. The sender's window does not shrink, as a real one would.
 */
final class PacketLoss extends ChannelDuplexHandler {
    private static final int PACKET_BYTES = 1_400;
    private static final int PACKETS_THAT_SHOW_A_LOSS = 3;
    private static final long TIMEOUT_MS = 200;

    private final DoubleSupplier chance;
    private final boolean losesBothWays;
    private final Queue<Object> arrived = new ArrayDeque<>(0);
    private final Direction in = new Direction();
    private final Direction out = new Direction();
    private long unflushedBytes;

    PacketLoss(DoubleSupplier chance, boolean losesBothWays) {
        this.chance = chance;
        this.losesBothWays = losesBothWays;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (in.isClear()) {
            context.fireChannelRead(bytes);
            return;
        }
        arrived.add(bytes);
        in.carry(context, ((ByteBuf) bytes).readableBytes(), () -> {
            while (!arrived.isEmpty()) {
                context.fireChannelRead(arrived.remove());
            }
            context.fireChannelReadComplete();
        });
    }

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
        unflushedBytes += bytes instanceof ByteBuf buffer ? buffer.readableBytes() : 0;
        var _ = context.write(bytes, promise);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        long bytes = unflushedBytes;
        unflushedBytes = 0;
        if (!losesBothWays || out.isClear()) {
            context.flush();
        } else {
            out.carry(context, bytes, context::flush);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        arrived.forEach(ReferenceCountUtil::release);
        arrived.clear();
    }

    private final class Direction {
        /** Identifies the loss that is not yet made good. */
        private @Nullable Object loss;

        private int packetsSince;

        boolean isClear() {
            return loss == null && chance.getAsDouble() == 0;
        }

        /** {@code deliver} passes on all that has been held. */
        void carry(ChannelHandlerContext context, long bytes, Runnable deliver) {
            Object before = loss;
            for (long packets = Math.ceilDiv(bytes, PACKET_BYTES); packets > 0; packets--) {
                if (ThreadLocalRandom.current().nextDouble() < chance.getAsDouble()) {
                    loss = new Object();
                    packetsSince = 0;
                } else if (++packetsSince >= PACKETS_THAT_SHOW_A_LOSS) {
                    loss = null;
                }
            }
            Object latest = loss;
            if (latest == null) {
                deliver.run();
            } else if (!latest.equals(before)) {
                // The timer stays on this loop, and the connection may move to another.
                Runnable timeOut = () -> context.executor().execute(() -> {
                    if (latest.equals(loss)) {
                        loss = null;
                        deliver.run();
                    }
                });
                var _ = context.executor().schedule(timeOut, TIMEOUT_MS, TimeUnit.MILLISECONDS);
            }
        }
    }
}
