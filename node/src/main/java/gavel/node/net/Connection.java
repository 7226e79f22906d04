package gavel.node.net;

import gavel.core.message.Message;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Frames, each a four-byte length and that many bytes, on one TLS connection whose other end is known. It reads a frame
 * only once the inbox has room for it, and gives TLS a slice at a time, so the buffers under it stay small.
 */
final class Connection extends ChannelInboundHandlerAdapter {
    private static final int SLICE_BYTES = 64 << 10;
    private static final int SLICES_PER_TURN = 4;

    private final Channel channel;
    private final Link link;
    private final Sockets sockets;
    private final Runnable onRoom;
    private String closedBecause = "it closed the connection";

    private final Queue<ByteBuf> unread = new ArrayDeque<>();
    private final byte[] header = new byte[Integer.BYTES];
    private int incomingLength = -1;
    private byte @Nullable [] incoming;
    private int readBytes;

    private byte @Nullable [] outgoing;
    private int writtenBytes;
    private boolean writing;

    Connection(Channel channel, Link link, Sockets sockets) {
        this.channel = channel;
        this.link = link;
        this.sockets = sockets;
        this.onRoom = () -> sockets.execute(this::read);
    }

    /** Writes what the link has queued, until the socket is full. Other connections get a turn in between. */
    void write() {
        if (writing) {
            return;
        }
        writing = true;
        int slices = 0;
        while (slices < SLICES_PER_TURN && channel.isWritable() && hasOutgoing()) {
            var _ = channel.writeAndFlush(slice());
            slices++;
        }
        writing = false;
        if (slices == SLICES_PER_TURN) {
            sockets.after(Duration.ZERO, this::write);
        }
    }

    void close() {
        var _ = channel.close();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        write();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (channel.isActive()) {
            unread.add((ByteBuf) bytes);
            read();
        } else {
            ((ByteBuf) bytes).release();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        closedBecause = Sockets.describe(error);
        close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        unread.forEach(ByteBuf::release);
        unread.clear();
        link.inbox().forget(onRoom);
        if (incoming != null) {
            link.inbox().release(incoming.length);
            incoming = null;
        }
        link.closed(this, closedBecause);
    }

    private boolean hasOutgoing() {
        if (outgoing == null) {
            outgoing = link.next(this);
            writtenBytes = 0;
        }
        return outgoing != null;
    }

    private ByteBuf slice() {
        ByteBuf slice = channel.alloc().directBuffer(1 << 10);
        while (slice.readableBytes() < SLICE_BYTES && hasOutgoing()) {
            byte[] frame = Objects.requireNonNull(outgoing);
            if (writtenBytes == 0) {
                slice.writeInt(frame.length);
            }
            int count = Math.min(frame.length - writtenBytes, SLICE_BYTES);
            slice.writeBytes(frame, writtenBytes, count);
            writtenBytes += count;
            if (writtenBytes == frame.length) {
                outgoing = null;
            }
        }
        return slice;
    }

    private void read() {
        while (channel.isActive()) {
            if (incomingLength < 0) {
                if (!fill(header)) {
                    break;
                }
                incomingLength = ByteBuffer.wrap(header).getInt();
                if (incomingLength < 0 || incomingLength > Message.MAX_BYTES) {
                    closedBecause = "it announced a message of " + Integer.toUnsignedLong(incomingLength) + " bytes";
                    close();
                    return;
                }
            }
            if (incoming == null) {
                if (!link.inbox().reserve(incomingLength, onRoom)) {
                    channel.config().setAutoRead(false);
                    return;
                }
                incoming = new byte[incomingLength];
            }
            byte[] frame = incoming;
            if (!fill(frame)) {
                break;
            }
            incoming = null;
            incomingLength = -1;
            link.received(frame);
        }
        channel.config().setAutoRead(true);
    }

    /** Moves unread bytes into {@code target}, going on from the last call. Returns whether it is full. */
    private boolean fill(byte[] target) {
        while (readBytes < target.length) {
            ByteBuf first = unread.peek();
            if (first == null) {
                return false;
            }
            int count = Math.min(first.readableBytes(), target.length - readBytes);
            first.readBytes(target, readBytes, count);
            readBytes += count;
            if (!first.isReadable()) {
                unread.remove().release();
            }
        }
        readBytes = 0;
        return true;
    }
}
