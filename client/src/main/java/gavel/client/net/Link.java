package gavel.client.net;

import gavel.client.policy.Timer;
import gavel.protocol.api.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection to one process, from its dialling to its end. It speaks {@link Frames}, and belongs to one {@link Loop}. */
public final class Link {
    /** Longer than any honest validator holds a request. */
    private static final long WATCH_NS = TimeUnit.MILLISECONDS.toNanos(Limits.LONGEST_WAIT_MS + 5_000);

    /** On a full line, one connection may get nothing for seconds. */
    private static final long LONGEST_GAP_NS = TimeUnit.SECONDS.toNanos(3);

    private static final Call PING = Call.get(Frames.PING);

    private record Request(Call call, Runnable onNotice, Consumer<Reply> onReply, Consumer<Throwable> onFailure) {}

    private final Links links;
    private final int validator;
    private final CompletableFuture<Channel> dialling;
    private final Queue<Request> unsent = new ArrayDeque<>(1);
    private final Map<Integer, Request> unanswered = new HashMap<>(2);
    private @Nullable Channel channel;
    private @Nullable Throwable ended;
    private Timer watch = Timer.NONE;
    private int lastId;
    private boolean writeDue;
    private boolean stirred;
    private boolean midReply;
    private long readNs;

    Link(Links links, int validator, CompletableFuture<Channel> dialling) {
        this.links = links;
        this.validator = validator;
        this.dialling = dialling;
    }

    public int validator() {
        return validator;
    }

    /** Whether the dialling succeeded, even if the connection has ended since. */
    public boolean isOpen() {
        return channel != null;
    }

    /** Completes on the loop, and fails if the connection does. */
    public CompletableFuture<Reply> call(Call call) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        submit(call, () -> {}, reply::complete, reply::completeExceptionally);
        return reply;
    }

    /** The same with callbacks, none of which runs before this has returned. Only entries get a notice. */
    public void submit(Call call, Runnable onNotice, Consumer<Reply> onReply, Consumer<Throwable> onFailure) {
        Throwable cause = ended;
        if (cause != null) {
            links.loop().execute(() -> onFailure.accept(cause));
            return;
        }
        stirred |= isIdle();
        unsent.add(new Request(call, onNotice, onReply, onFailure));
        watchSoon();
        writeSoon();
    }

    void ping() {
        submit(PING, () -> {}, _ -> links.ponged(this), _ -> {});
    }

    boolean isReceiving() {
        return midReply && System.nanoTime() - readNs < LONGEST_GAP_NS;
    }

    /** It counts as having just answered. */
    void stir() {
        stirred = true;
    }

    /** Completes once the dialling has ended, either way. */
    CompletableFuture<?> tried() {
        return dialling.handleAsync((_, _) -> this, links.loop());
    }

    void start() {
        var _ = dialling.whenComplete((opened, failure) -> {
            if (failure != null) {
                links.loop().execute(() -> end(failure));
            } else if (ended != null) {
                var _ = opened.close();
            } else {
                channel = opened;
                opened.pipeline().addLast(new Replies());
                writeSoon();
                Loop.run(() -> links.opened(this));
            }
        });
    }

    void close() {
        end(new IOException("the connection was closed"));
    }

    private boolean isIdle() {
        return unsent.isEmpty() && unanswered.isEmpty();
    }

    /** Requests that are made together then share a packet. */
    private void writeSoon() {
        if (!writeDue && channel != null && !unsent.isEmpty()) {
            writeDue = true;
            links.loop().execute(this::write);
        }
    }

    private void write() {
        writeDue = false;
        Channel open = Objects.requireNonNull(channel);
        while (!unsent.isEmpty() && unanswered.size() < Frames.MOST_UNANSWERED) {
            Request request = unsent.remove();
            unanswered.put(++lastId, request);
            Call call = request.call();
            int bodyBytes = call.body().map(body -> body.length).orElse(Frames.NO_BODY);
            byte[] head = new Frames.RequestHead(lastId, bodyBytes, call.path(), call.authorization()).bytes();
            ByteBuf frame = open.alloc().ioBuffer(head.length + Math.max(0, bodyBytes));
            frame.writeBytes(head);
            call.body().ifPresent(frame::writeBytes);
            var _ = open.write(frame);
        }
        open.flush();
    }

    private int mostReplyBytes(int id) {
        Request request = unanswered.get(id);
        return request == null ? 0 : request.call().mostReplyBytes();
    }

    private void received(Frames.ReplyHead head, byte[] body) {
        boolean notice = head.status() == Frames.NOTICE;
        Request request = unanswered.get(head.id());
        if (request == null) {
            end(new ProtocolException("it answered what was not asked"));
        } else if (notice) {
            request.onNotice().run();
        } else {
            unanswered.remove(head.id());
            stirred = true;
            writeSoon();
            request.onReply().accept(new Reply(head.status(), body, head.withoutQuorum()));
        }
    }

    private void watchSoon() {
        if (watch.equals(Timer.NONE)) {
            watch = links.loop().after(WATCH_NS, this::watch);
        }
    }

    /** Ends a connection that answers nothing. */
    private void watch() {
        watch = Timer.NONE;
        if (!isIdle() && stirred) {
            stirred = false;
            watchSoon();
        } else if (!isIdle()) {
            end(new IOException("it answers nothing"));
        }
    }

    private void end(Throwable cause) {
        if (ended != null) {
            return;
        }
        ended = cause;
        watch.cancel();
        List<Request> lost = new ArrayList<>(unanswered.values());
        lost.addAll(unsent);
        unanswered.clear();
        unsent.clear();
        lost.forEach(request -> links.loop().execute(() -> request.onFailure().accept(cause)));
        if (channel != null) {
            var _ = channel.close();
        }
        links.forget(this);
    }

    private final class Replies extends ByteToMessageDecoder {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws ProtocolException {
            if (ended != null) {
                in.skipBytes(in.readableBytes());
                return;
            }
            Optional<Frames.ReplyHead> head = Frames.ReplyHead.read(in, Link.this::mostReplyBytes);
            if (head.isPresent()) {
                byte[] body = new byte[head.get().bodyBytes()];
                in.readBytes(body);
                Loop.run(() -> received(head.get(), body));
            }
        }

        /** This also follows bytes that end no record of TLS. */
        @Override
        public void channelReadComplete(ChannelHandlerContext context) throws Exception {
            midReply = actualReadableBytes() > 0;
            readNs = System.nanoTime();
            super.channelReadComplete(context);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            end(Objects.requireNonNullElse(error.getCause(), error));
        }

        @Override
        public void channelUnregistered(ChannelHandlerContext context) {
            close();
        }
    }
}
