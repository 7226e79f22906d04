package gavel.node.port;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * What a {@link FramedConnection} has yet to send. Replies that are ready together share a write. TLS gets one slice in a
 * turn, so a large reply delays nobody else, and a client that does not read holds only what is counted here. For the connection's event loop.
 */
final class ReplyQueue {
    private static final int SLICE_BYTES = 16 << 10;
    private static final WriteBufferWaterMark ONE_SLICE = new WriteBufferWaterMark(SLICE_BYTES, SLICE_BYTES);

    /** What a waiting reply holds beside its body. */
    private static final int OVERHEAD_BYTES = 256;

    /** Their client keeps each request until it has the reply. */
    private static final int MOST_LAZY = 8;

    private record Reply(ByteBuffer head, ByteBuffer body, int heldBytes, Runnable onGone) {}

    private final Caller caller;
    private final Quota unreadBytes;
    private final Runnable onDrained;
    private final Queue<Reply> replies = new ArrayDeque<>(1);
    private final Peak peak;
    private long unsentBytes;
    private long heldBytes;
    private long countedBytes;
    private boolean writeDue;

    /** {@code onDrained} runs whenever the socket has taken everything at once. */
    ReplyQueue(Caller caller, Quota unreadBytes, Runnable onDrained) {
        this.caller = caller;
        this.unreadBytes = unreadBytes;
        this.onDrained = onDrained;
        this.peak = new Peak(caller, unreadBytes);
        caller.channel().config().setWriteBufferWaterMark(ONE_SLICE);
    }

    void add(byte[] head, byte[] body) {
        queue(head, body, body.length, () -> {});
        writeSoon();
    }

    void add(byte[] head, SharedBody body) {
        queue(head, body.bytes(), 0, body.lendTo(caller, unreadBytes));
        writeSoon();
    }

    /** Adds a reply without a body that can wait for a later one's packet. */
    void addLazily(byte[] head) {
        queue(head, new byte[0], 0, () -> {});
        if (replies.size() > MOST_LAZY) {
            writeSoon();
        }
    }

    private void queue(byte[] head, byte[] body, int ownBytes, Runnable onGone) {
        if (!caller.isOpen()) {
            onGone.run();
        } else {
            replies.add(new Reply(ByteBuffer.wrap(head), ByteBuffer.wrap(body), OVERHEAD_BYTES + ownBytes, onGone));
            peak.reach(replies.size());
            unsentBytes += head.length + body.length;
            heldBytes += OVERHEAD_BYTES + ownBytes;
            // The write may wait behind thousands of other replies.
            if (heldBytes - countedBytes > SLICE_BYTES) {
                count();
            }
        }
    }

    void writeSoon() {
        if (!writeDue && !replies.isEmpty()) {
            writeDue = true;
            caller.execute(this::write);
        }
    }

    void discard() {
        replies.forEach(reply -> reply.onGone().run());
        replies.clear();
        heldBytes = 0;
        count();
    }

    private void write() {
        Channel channel = caller.channel();
        boolean taken = !replies.isEmpty()
                && channel.isWritable()
                && channel.writeAndFlush(slice(channel)).isSuccess();
        count();
        writeDue = !replies.isEmpty() && channel.isWritable();
        if (writeDue) {
            // A timer runs only after the loop has next looked at its sockets.
            var _ = channel.eventLoop().schedule(() -> caller.execute(this::write), 0, TimeUnit.NANOSECONDS);
        } else if (taken && replies.isEmpty()) {
            onDrained.run();
        }
    }

    private ByteBuf slice(Channel channel) {
        int size = (int) Math.min(unsentBytes, SLICE_BYTES);
        unsentBytes -= size;
        ByteBuf slice = channel.alloc().ioBuffer(size, size);
        while (slice.isWritable()) {
            Reply first = replies.element();
            if (move(first.head(), slice) && move(first.body(), slice)) {
                heldBytes -= replies.remove().heldBytes();
                first.onGone().run();
            }
        }
        return slice;
    }

    /** Returns whether all of it fitted. */
    private static boolean move(ByteBuffer from, ByteBuf to) {
        int count = Math.min(from.remaining(), to.writableBytes());
        to.writeBytes(from.array(), from.arrayOffset() + from.position(), count);
        return !from.position(from.position() + count).hasRemaining();
    }

    private void count() {
        unreadBytes.change(caller, heldBytes - countedBytes);
        countedBytes = heldBytes;
    }
}
