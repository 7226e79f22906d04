package gavel.node.port;

import gavel.client.net.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Gives the decoder of HTTP/1.1 a few lines at a time. A decoded line takes up to thirty times its bytes, and nothing is
 * charged until Vert.x hands over its request. So headers and trailers have few lines, and what a client sends ahead of
 * its last answer stays undecoded here, and is charged.
 */
final class DecoderFeed extends ChannelInboundHandlerAdapter {
    /** It is judged between steps, so up to two steps more may pass. */
    static final int MOST_LINES = 64;

    private static final int LINES_IN_A_STEP = 16;

    /** Vert.x has told HTTP/1.1 from HTTP/2 by then, and added its decoder. */
    private static final int PREFACE_BYTES = 24;

    private static final int BUFFER_OVERHEAD_BYTES = 256;

    private final Caller caller;
    private final Quota heldBytes;
    private final Queue<ByteBuf> unfed = new ArrayDeque<>(2);
    private long chargedBytes;
    private int sniffedBytes;
    private @Nullable Http2Watch http2;
    private boolean isWatching;
    private boolean isFeeding;

    /** Since the decoder last gave anything. */
    private int lines;

    private int unanswered;

    DecoderFeed(Caller caller, Quota heldBytes) {
        this.caller = caller;
        this.heldBytes = heldBytes;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        unfed.add(bytes);
        feed(context);
        if (!unfed.isEmpty()) {
            int held = bytes.capacity() + BUFFER_OVERHEAD_BYTES;
            chargedBytes += held;
            heldBytes.take(caller, held);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        unfed.forEach(ByteBuf::release);
        unfed.clear();
        discharge();
    }

    private void feed(ChannelHandlerContext context) {
        if (isFeeding) {
            return;
        }
        isFeeding = true;
        while (!unfed.isEmpty() && caller.isOpen() && step(context, unfed.element())) {
            if (!unfed.isEmpty() && !unfed.element().isReadable()) {
                unfed.remove().release();
            }
        }
        isFeeding = false;
        if (unfed.isEmpty()) {
            discharge();
        }
    }

    /** Passes on some of these bytes, unless they must wait. */
    private boolean step(ChannelHandlerContext context, ByteBuf bytes) {
        ChannelHandlerContext encoder = context.pipeline().context(HttpResponseEncoder.class);
        int length = bytes.readableBytes();
        if (encoder == null && sniffedBytes < PREFACE_BYTES) {
            length = Math.min(1, length);
            sniffedBytes += length;
        } else if (encoder == null) {
            if (!http2(context).allows(bytes)) {
                return false;
            }
        } else if (lines > MOST_LINES) {
            Tls.drop(caller.channel());
            return false;
        } else if (unanswered > 0) {
            return false;
        } else {
            watch(context, encoder);
            length = countLines(bytes);
        }
        context.fireChannelRead(bytes.readRetainedSlice(length));
        return true;
    }

    private Http2Watch http2(ChannelHandlerContext context) {
        if (http2 == null) {
            http2 = new Http2Watch(
                    caller,
                    heldBytes,
                    context.pipeline().get(Http2ConnectionHandler.class).connection());
        }
        return http2;
    }

    /** Returns how many bytes the next step's lines have. */
    private int countLines(ByteBuf bytes) {
        int at = bytes.readerIndex();
        for (int line = 0; line < LINES_IN_A_STEP; line++, lines++) {
            at = bytes.indexOf(at, bytes.writerIndex(), (byte) '\n') + 1;
            if (at == 0) {
                return bytes.readableBytes();
            }
        }
        return at - bytes.readerIndex();
    }

    private void discharge() {
        if (chargedBytes > 0) {
            heldBytes.give(caller, chargedBytes);
            chargedBytes = 0;
        }
    }

    private void watch(ChannelHandlerContext feeder, ChannelHandlerContext encoder) {
        if (isWatching) {
            return;
        }
        isWatching = true;
        feeder.pipeline().addAfter(encoder.name(), null, new ChannelDuplexHandler() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object decoded) {
                lines = 0;
                if (decoded instanceof HttpRequest request) {
                    // Vert.x takes the connection for one without TLS, and would let it change to an HTTP/2 that
                    // nothing watches.
                    request.headers().remove(HttpHeaderNames.UPGRADE);
                }
                unanswered += decoded instanceof LastHttpContent ? 1 : 0;
                context.fireChannelRead(decoded);
            }

            @Override
            public void write(ChannelHandlerContext context, Object reply, ChannelPromise promise) {
                boolean isInterim = reply instanceof HttpResponse head
                        && head.status().codeClass() == HttpStatusClass.INFORMATIONAL;
                unanswered -= reply instanceof LastHttpContent && !isInterim ? 1 : 0;
                var _ = context.write(reply, promise);
                if (unanswered <= 0 && !unfed.isEmpty() && !isFeeding) {
                    caller.execute(() -> {
                        feed(feeder);
                        feeder.fireChannelReadComplete();
                    });
                }
            }
        });
    }
}
