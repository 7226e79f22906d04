package gavel.node.peer;

import gavel.client.net.Tls;
import gavel.node.net.SocketErrors;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Frames on one TLS connection whose other end is known. Each has a header: its length, its number, and the number that
 * its sender expects next, which confirms all before. A header with no frame is a sign of life.
 *
 * <p>It reads a frame only once the inbox has room for it, and gives TLS a slice at a time, so the buffers under it stay
 * small.
 */
final class Connection extends ChannelInboundHandlerAdapter {
    /** How long an idle connection writes nothing, in its link's checks. */
    static final int CHECKS_BETWEEN_SIGNS = 4;

    private static final int SLICE_BYTES = 64 << 10;
    private static final int SLICES_PER_TURN = 4;
    private static final int HEADER_BYTES = Integer.BYTES + 2 * Long.BYTES;
    private static final int NO_FRAME = -1;
    /** The sender keeps what is unconfirmed, so this much is confirmed without waiting for a check. */
    private static final int CONFIRM_AFTER_BYTES = 256 << 10;

    private final Channel channel;
    private final Link link;
    private final Runnable onRoom;

    private final Queue<ByteBuf> unread = new ArrayDeque<>();
    private final ByteBuf header =
            Unpooled.wrappedBuffer(new byte[HEADER_BYTES]).clear();
    private int incomingLength = NO_FRAME;
    private long incomingNumber;
    private @Nullable ByteBuf incoming;
    private long unconfirmedBytes;
    private boolean waitingForRoom;
    private int silentChecks;
    private long roundTripChecks;

    private Outbox.@Nullable Frame outgoing;
    private int writtenBytes;
    private boolean writing;
    private int checksSinceWrite;
    private boolean closed;

    Connection(Channel channel, Link link, Duration handshake) {
        this.roundTripChecks = handshake.dividedBy(Link.CHECK_EVERY);
        this.channel = channel;
        this.link = link;
        this.onRoom = () -> link.thread().execute(this::read);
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
            link.thread().after(Duration.ZERO, this::write);
        }
    }

    /** An upper bound, from the handshake or the quickest answer since. It is 0 on any ordinary path. */
    long roundTripChecks() {
        return roundTripChecks;
    }

    /** A handshake is also slow while either process is starting, which says nothing about the path. */
    void answeredWithin(long checks) {
        roundTripChecks = Math.min(roundTripChecks, checks);
    }

    /** Gives a sign of life if one is due. Returns for how many checks it has listened and heard nothing. */
    int check() {
        // A connection that has just written will most likely write again, and every frame confirms.
        boolean owes = unconfirmedBytes > 0 && checksSinceWrite > 0;
        if (++checksSinceWrite >= CHECKS_BETWEEN_SIGNS || owes || waitingForRoom) {
            confirm();
        }
        silentChecks = waitingForRoom ? 0 : silentChecks + 1;
        return silentChecks;
    }

    /** The link is told at once, since a dead connection may take long to close. */
    void close(String why) {
        if (closed) {
            return;
        }
        closed = true;
        unread.forEach(ByteBuf::release);
        unread.clear();
        link.inbox().forget(onRoom);
        if (incoming != null) {
            link.inbox().release(incomingLength);
            incoming.release();
            incoming = null;
        }
        Tls.drop(channel);
        link.closed(this, why);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        write();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (!closed) {
            silentChecks = 0;
            unread.add((ByteBuf) bytes);
            read();
        } else {
            ((ByteBuf) bytes).release();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        close(SocketErrors.describe(error));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        close("it closed the connection");
    }

    /** In the middle of a frame, or with the socket full, the peer has bytes to read already. */
    private void confirm() {
        if (!closed && outgoing == null && channel.isWritable()) {
            ByteBuf sign = channel.alloc().directBuffer(HEADER_BYTES);
            writeHeader(sign, NO_FRAME, 0);
            var _ = channel.writeAndFlush(sign);
        }
    }

    private void writeHeader(ByteBuf out, int length, long number) {
        out.writeInt(length).writeLong(number).writeLong(link.expectedNumber());
        checksSinceWrite = 0;
        unconfirmedBytes = 0;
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
            Outbox.Frame next = Objects.requireNonNull(outgoing);
            byte[] frame = next.bytes();
            if (writtenBytes == 0) {
                writeHeader(slice, frame.length, next.number());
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
        waitingForRoom = false;
        while (!closed && (incomingLength != NO_FRAME || readHeader())) {
            if (incoming == null) {
                if (!link.inbox().reserve(incomingLength, onRoom)) {
                    waitingForRoom = true;
                    break;
                }
                // Every liar may keep a long frame unfinished, and a full heap has no room for those.
                incoming = incomingLength > HeavyFrames.LIGHT_BYTES
                        ? Unpooled.directBuffer(incomingLength, incomingLength)
                        : Unpooled.wrappedBuffer(new byte[incomingLength]).clear();
            }
            ByteBuf frame = incoming;
            int before = frame.readableBytes();
            if (!fill(frame)) {
                unconfirmedBytes += frame.readableBytes() - before;
                break;
            }
            unconfirmedBytes += HEADER_BYTES + incomingLength - before;
            incoming = null;
            incomingLength = NO_FRAME;
            link.received(incomingNumber, frame);
            if (unconfirmedBytes >= CONFIRM_AFTER_BYTES) {
                confirm();
            }
        }
        channel.config().setAutoRead(!waitingForRoom);
    }

    /** Reads headers until one announces a frame. Returns whether one has. */
    private boolean readHeader() {
        while (incomingLength == NO_FRAME && fill(header)) {
            incomingLength = header.readInt();
            if (incomingLength < NO_FRAME || incomingLength > link.longestFrame()) {
                close("it announced a message of " + Integer.toUnsignedLong(incomingLength) + " bytes");
                return false;
            }
            incomingNumber = header.readLong();
            link.confirmed(header.readLong());
            header.clear();
        }
        return incomingLength != NO_FRAME;
    }

    /** Moves unread bytes into {@code target}, going on from the last call. Returns whether it is full. */
    private boolean fill(ByteBuf target) {
        while (target.isWritable()) {
            ByteBuf first = unread.peek();
            if (first == null) {
                return false;
            }
            target.writeBytes(first, Math.min(first.readableBytes(), target.writableBytes()));
            if (!first.isReadable()) {
                unread.remove().release();
            }
        }
        return true;
    }
}
