package gavel.client.net;

import gavel.client.policy.Budget;
import gavel.client.policy.SilenceWatch;
import gavel.client.policy.Timer;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.wire.MalformedException;
import gavel.wire.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One connection to one process, from its dialling to its end. It speaks {@link Frames}, and belongs to one {@link Loop}. */
public final class Link {
    /** Longer than any honest validator holds a request. */
    private static final long WATCH_NS = TimeUnit.MILLISECONDS.toNanos(Limits.LONGEST_WAIT_MS + 5_000);

    /** On a full line, one connection may get nothing for seconds. */
    private static final long LONGEST_GAP_NS = TimeUnit.SECONDS.toNanos(3);

    private static final int MOST_REPRIEVES = 3;
    private static final int MOST_MOVES_BYTES = 16 << 10;

    private static final Call PING = Call.get(Frames.PING);

    /** A request's failure, if it or its answer was lost as a datagram. The connection works. */
    public static final class Lost extends IOException {
        private static final long serialVersionUID = 1;

        Lost() {
            super("a datagram was lost");
        }
    }

    /**
     * @param repeatable whether it moves to a new connection if this one turns out to be dead
     * @param lazy whether its reply may wait for another's, so that silence says nothing
     */
    private record Request(
            Call call,
            boolean repeatable,
            boolean lazy,
            long askedNs,
            Consumer<byte[]> onNotice,
            Consumer<Reply> onReply,
            Consumer<Throwable> onFailure) {
        boolean isPing() {
            return call.path().equals(Frames.PING);
        }

        boolean isAwaited() {
            return !lazy && !isPing();
        }

        SilenceWatch.Wait asWait() {
            return new SilenceWatch.Wait(askedNs, call.holdNs(), call.bodyBytes());
        }
    }

    private final Links links;
    private final int validator;
    private final CompletableFuture<Channel> dialling;
    private final Queue<Request> unsent = new ArrayDeque<>(1);
    private final Map<Integer, Request> unanswered = new HashMap<>(2);
    /** Requests that have had a part of their answer. Nothing waits for the next. */
    private final Map<Integer, Request> watches = new HashMap<>(0);

    private @Nullable Channel channel;
    private @Nullable SilenceWatch silence;
    private @Nullable SentDatagrams datagrams;
    private @Nullable Throwable ended;
    private Timer watch = Timer.NONE;
    private int lastId;
    private int reprieves;

    /** The requests without an answer, pings aside. */
    private int waiting;

    private boolean writeDue;
    private boolean stirred;
    private boolean midReply;
    private long readNs;

    /** When it opened, or last sent a part of a reply. */
    private long spokeNs;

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

    /**
     * Completes on the loop. If this connection turns out to be dead, the validator is asked again on a new one, so the
     * call must be safe to repeat. It fails at any other end of the connection.
     */
    public CompletableFuture<Reply> call(Call call) {
        return call(call, true);
    }

    /**
     * Asks on this connection alone, for a caller that must know of each copy that may have arrived. No callback runs
     * before this has returned.
     */
    public void submit(Call call, Consumer<byte[]> onNotice, Consumer<Reply> onReply, Consumer<Throwable> onFailure) {
        add(new Request(call, false, false, begin(call), onNotice, onReply, onFailure));
    }

    /** The same for a request whose reply may come only with a later one's. */
    public void submitLazily(
            Call call, Consumer<byte[]> onNotice, Consumer<Reply> onReply, Consumer<Throwable> onFailure) {
        add(new Request(call, false, true, System.nanoTime(), onNotice, onReply, onFailure));
    }

    /** The same for a call that may get a notice. */
    public CompletableFuture<Reply> call(Call call, Consumer<byte[]> onNotice) {
        return call(call, true, onNotice);
    }

    CompletableFuture<Reply> call(Call call, boolean repeatable) {
        return call(call, repeatable, _ -> {});
    }

    private CompletableFuture<Reply> call(Call call, boolean repeatable, Consumer<byte[]> onNotice) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        add(new Request(call, repeatable, false, begin(call), onNotice, reply::complete, reply::completeExceptionally));
        return reply;
    }

    void ping() {
        submit(PING, _ -> {}, _ -> links.ponged(this), _ -> {});
    }

    boolean isReceiving() {
        return isReceiving(LONGEST_GAP_NS);
    }

    boolean isReceiving(long longestGapNs) {
        return midReply && System.nanoTime() - readNs < longestGapNs;
    }

    long bytesOnTheirWay() {
        return requests()
                .filter(Request::isAwaited)
                .mapToLong(request -> request.call().bodyBytes())
                .sum();
    }

    void suspect() {
        if (silence != null) {
            silence.suspect();
        }
    }

    /** Ends a dead connection, whose place {@code successor} has taken. */
    void yieldTo(Link successor) {
        if (silence != null && successor.silence != null) {
            successor.silence.succeed(silence);
        }
        end(new IOException("the connection has died"), _ -> true);
    }

    /** It counts as having just answered. */
    void stir() {
        stirred = true;
    }

    /** Completes once the dialling has ended, either way, on the loop. */
    public CompletableFuture<?> tried() {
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
                spokeNs = System.nanoTime();
                Watched watched = new Watched();
                silence = new SilenceWatch(links, links.redials(), watched);
                opened.pipeline().addFirst(watched).addLast(new ReplyDecoder());
                datagrams = links.portBeside(opened)
                        .map(port ->
                                new SentDatagrams(port, (InetSocketAddress) opened.remoteAddress(), this::onDatagram))
                        .orElse(null);
                if (waiting > 0) {
                    silence.onAsked(true);
                }
                writeSoon();
                Loop.run(() -> links.opened(this));
            }
        });
    }

    void close() {
        lose(new IOException("the connection was closed"));
    }

    /** Its process has moved, so what can be asked again is asked there. */
    void leave() {
        end(new IOException("it has moved to another machine"), _ -> true);
    }

    /** Returns the time of the request. */
    private long begin(Call call) {
        if (silence != null && waiting == 0) {
            silence.beforeFirst(call.bodyBytes());
        }
        return System.nanoTime();
    }

    private void add(Request request) {
        Throwable cause = ended;
        if (cause != null) {
            links.loop().execute(() -> request.onFailure().accept(cause));
            return;
        }
        stirred |= request.isPing() ? isIdle() : waiting == 0 && !request.lazy();
        unsent.add(request);
        if (request.isAwaited()) {
            waiting++;
            if (silence != null) {
                silence.onAsked(waiting == 1);
            }
        }
        watchSoon();
        writeSoon();
    }

    private Stream<Request> requests() {
        return Stream.concat(unanswered.values().stream(), unsent.stream());
    }

    private boolean isIdle() {
        return requests().allMatch(Request::lazy);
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
            links.wrote(request.isPing());
            Call call = request.call();
            int bodyBytes = call.body().map(body -> body.length).orElse(Frames.NO_BODY);
            Optional<String> authorization =
                    request.isPing() && datagrams != null ? datagrams.takeOffer() : call.authorization();
            byte[] head = new Frames.RequestHead(lastId, bodyBytes, call.path(), authorization).bytes();
            if (call.mayBeLost()
                    && datagrams != null
                    && datagrams.send(lastId, head, call.body().orElseThrow(), waiting)) {
                continue;
            }
            ByteBuf frame = open.alloc().ioBuffer(head.length + Math.max(0, bodyBytes));
            frame.writeBytes(head);
            call.body().ifPresent(frame::writeBytes);
            var _ = open.write(frame);
        }
        open.flush();
    }

    private int mostReplyBytes(int id) {
        Request request = unanswered.getOrDefault(id, watches.get(id));
        return id == Frames.NEWS_ID
                ? MOST_MOVES_BYTES
                : request == null ? 0 : request.call().mostReplyBytes();
    }

    private void received(Frames.ReplyHead head, byte[] body) {
        boolean notice = head.status() == Frames.NOTICE;
        Request request = unanswered.get(head.id());
        if (head.id() == Frames.NEWS_ID && head.status() == Frames.MOVES) {
            hearMoves(body);
        } else if (head.id() == Frames.NEWS_ID && head.status() == Frames.PASS && body.length == Integer.BYTES) {
            if (datagrams != null) {
                datagrams.onPass(ByteBuffer.wrap(body).getInt());
            }
        } else if (watches.containsKey(head.id())) {
            links.routes().onReceiving(validator);
            (head.status() == Frames.PART ? watches.get(head.id()) : watches.remove(head.id()))
                    .onReply()
                    .accept(new Reply(head.status(), body, head.withoutQuorum()));
        } else if (request == null) {
            end(new ProtocolException("it answered what was not asked"));
        } else if (notice) {
            request.onNotice().accept(body);
        } else {
            if (head.status() == Frames.PART && request.call().path().startsWith(Urls.WATCH)) {
                watches.put(head.id(), request);
            }
            var _ = finish(head.id());
            links.replied(validator);
            // A validator that answers only pings must not keep a request for ever.
            stirred |= request.isAwaited() || waiting == 0;
            if (request.isPing() && datagrams != null) {
                datagrams.settle(head.id(), body).stream()
                        .map(this::finish)
                        .forEach(lost ->
                                links.loop().execute(() -> lost.onFailure().accept(new Lost())));
            }
            writeSoon();
            request.onReply().accept(new Reply(head.status(), body, head.withoutQuorum()));
        }
    }

    private Request finish(int id) {
        Request request = Objects.requireNonNull(unanswered.remove(id));
        waiting -= request.isAwaited() ? 1 : 0;
        if (datagrams != null) {
            datagrams.onAnswered(id);
        }
        return request;
    }

    /** A pong may have overtaken it, and then its request has failed. */
    private void onDatagram(ByteBuf frame) {
        try {
            Frames.ReplyHead head = Frames.ReplyHead.read(frame, _ -> DatagramKey.MOST_REPLY_BYTES)
                    .filter(it -> it.bodyBytes() == frame.readableBytes())
                    .orElseThrow(() -> new ProtocolException("a datagram is not one reply"));
            if (head.id() == Frames.PROBE_ID) {
                Objects.requireNonNull(datagrams).onEcho();
            } else if (unanswered.containsKey(head.id())) {
                Objects.requireNonNull(silence).onDatagram();
                Loop.run(() -> received(head, ByteBufUtil.getBytes(frame)));
            }
        } catch (ProtocolException e) {
            end(e);
        }
    }

    private void hearMoves(byte[] body) {
        try {
            links.learn(Wire.decode(Replies.Moves.class, body).moves());
        } catch (MalformedException e) {
            end(e);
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
            reprieves = 0;
            watchSoon();
        } else if (!isIdle() && isOpen() && links.routes().isSlow() && reprieves++ < MOST_REPRIEVES) {
            // A new connection would be no quicker.
            watchSoon();
        } else if (!isIdle()) {
            end(new IOException("it answers nothing"));
        }
    }

    /** A connection that has said nothing since a request was made may have been dead before it, so that one is repeated. */
    private void lose(Throwable cause) {
        end(cause, request -> isOpen() && request.askedNs() - spokeNs > 0);
    }

    private void end(Throwable cause) {
        end(cause, _ -> false);
    }

    private void end(Throwable cause, Predicate<Request> deservesAnotherTry) {
        if (ended != null) {
            return;
        }
        ended = cause;
        watch.cancel();
        if (silence != null) {
            silence.stop();
        }
        if (datagrams != null) {
            datagrams.close();
        }
        List<Request> lost =
                Stream.concat(requests(), watches.values().stream()).toList();
        watches.clear();
        unanswered.clear();
        unsent.clear();
        for (Request request : lost) {
            links.loop().execute(() -> {
                if (request.repeatable() && deservesAnotherTry.test(request) && !links.isClosed()) {
                    links.to(validator).add(request);
                } else {
                    request.onFailure().accept(cause);
                }
            });
        }
        if (channel != null) {
            Tls.drop(channel);
        }
        links.forget(this);
    }

    /** It sits below TLS, where one record can take seconds on a slow line. */
    private final class Watched extends ChannelInboundHandlerAdapter implements SilenceWatch.Connection {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            Objects.requireNonNull(silence).onHeard();
            context.fireChannelRead(bytes);
        }

        @Override
        public List<SilenceWatch.Wait> waits() {
            return requests().filter(Request::isAwaited).map(Request::asWait).toList();
        }

        @Override
        public boolean isCrowdedOut() {
            return links.isLineFull();
        }

        @Override
        public boolean isClusterSlow() {
            return links.routes().isSlow();
        }

        @Override
        public boolean mayPing() {
            return links.routes().budget().take(Budget.Use.PING);
        }

        @Override
        public void onOverdue() {
            links.routes().budget().onSlowSign();
        }

        @Override
        public long bytesOnTheirWay() {
            return links.bytesOnTheirWay();
        }

        @Override
        public void ping() {
            submit(PING, _ -> {}, _ -> {}, _ -> {});
        }

        @Override
        public CompletableFuture<SilenceWatch.Rival> dialRival() {
            return links.dialRivalOf(Link.this);
        }
    }

    private final class ReplyDecoder extends ByteToMessageDecoder {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws ProtocolException {
            if (ended != null) {
                in.skipBytes(in.readableBytes());
                return;
            }
            spokeNs = System.nanoTime();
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
            lose(Objects.requireNonNullElse(error.getCause(), error));
        }

        @Override
        public void channelUnregistered(ChannelHandlerContext context) {
            close();
        }
    }
}
