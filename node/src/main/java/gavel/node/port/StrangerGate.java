package gavel.node.port;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Stands before TLS on whichever thread has a stranger's connection, and passes on what arrives only in its turn. A
 * connection's first bytes have a queue of their own, so a newcomer waits for other newcomers and not for a flood.
 * So has its very first read, the costly one of a handshake. There the newest goes first. In a storm the oldest is about to be
 * displaced or given up, so a queue in order would spend all its time on handshakes that never end.
 */
final class StrangerGate extends ChannelInboundHandlerAdapter {
    /** Enough for a handshake, a proof and a few bids. */
    private static final int NEWCOMER_BYTES = 4 << 10;

    /** The queues of one thread. In each, addresses take turns. */
    record Turns(FairQueue hellos, FairQueue newcomers, FairQueue others) {
        FairQueue after(long passedBytes) {
            return passedBytes == 0 ? hellos : passedBytes < NEWCOMER_BYTES ? newcomers : others;
        }
    }

    private final Queue<ByteBuf> unread = new ArrayDeque<>(2);
    private final Caller caller;
    private final Turns turns;
    private long passedBytes;

    /** Vert.x stops reading too, and must then be the one to resume. */
    private boolean stoppedReading;

    StrangerGate(Caller caller, Turns turns) {
        this.caller = caller;
        this.turns = turns;
    }

    /** Lets through what waits, and all that follows. Call it on the strangers' thread, and not from a read. */
    static void remove(Caller caller) {
        ChannelHandlerContext context = caller.channel().pipeline().context(StrangerGate.class);
        if (context != null) {
            ((StrangerGate) context.handler()).pass(context);
            context.pipeline().remove(context.handler());
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (unread.isEmpty() && !caller.isUnknown()) {
            context.pipeline().remove(this);
            context.fireChannelRead(bytes);
            return;
        }
        unread.add((ByteBuf) bytes);
        if (unread.size() == 1) {
            turns.after(passedBytes).offer(caller.address(), 1, () -> pass(context));
        } else {
            stoppedReading |= context.channel().config().isAutoRead();
            context.channel().config().setAutoRead(false);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        // TLS would ask for more, and the queue would have no bound.
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        unread.forEach(ByteBuf::release);
        unread.clear();
    }

    private void pass(ChannelHandlerContext context) {
        if (!unread.isEmpty()) {
            if (stoppedReading) {
                stoppedReading = false;
                context.channel().config().setAutoRead(true);
            }
            while (!unread.isEmpty()) {
                passedBytes += unread.element().readableBytes();
                context.fireChannelRead(unread.remove());
            }
            context.fireChannelReadComplete();
        }
    }
}
