package gavel.node.port;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.client.net.Frames;
import gavel.client.net.Tls;
import gavel.protocol.Move;
import gavel.protocol.api.Replies;
import gavel.wire.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection that speaks {@link Frames}. It stays on the strangers' thread until it has proved an account or
 * had a receipt, and then moves to a thread that carries only such connections.
 */
final class FramedConnection extends ByteToMessageDecoder {
    private static final byte[] NOTHING = {};

    /** A liar can move as often as it likes. */
    private static final long BETWEEN_MOVES_NS = 1_000_000_000;

    /** What a request holds while it waits, beside the text of its head. */
    private static final int REQUEST_BYTES = 1 << 10;

    private final Caller caller;
    private final Consumer<Incoming> routes;
    private final Quota heldBytes;
    private final Supplier<List<Move>> moves;
    private final Peak peak;
    private final ReplyQueue replies;
    private final Set<Charge> unanswered = new HashSet<>(2);
    private final TakenDatagrams.Port port;
    private @Nullable TakenDatagrams datagrams;
    private @Nullable EventLoopGroup knownLoops;

    /** The request whose body is arriving. */
    private @Nullable Request arriving;

    private int bytesToCome;
    private List<Move> toldMoves = List.of();
    private long movesDueNs = System.nanoTime();

    FramedConnection(
            Caller caller,
            Consumer<Incoming> routes,
            Quota heldBytes,
            EventLoopGroup knownLoops,
            Supplier<List<Move>> moves,
            TakenDatagrams.Port port) {
        this.port = port;
        this.moves = moves;
        this.caller = caller;
        this.routes = routes;
        this.heldBytes = heldBytes;
        this.peak = new Peak(caller, heldBytes);
        this.replies = new ReplyQueue(caller, heldBytes, this::moveIfKnown);
        this.knownLoops = knownLoops;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws ProtocolException {
        if (!caller.isOpen()) {
            in.skipBytes(in.readableBytes());
            return;
        }
        if (arriving == null) {
            Optional<Frames.RequestHead> head = Frames.RequestHead.read(in);
            if (head.isPresent()) {
                takeOffer(head.get());
                arriving = begin(head.get());
                bytesToCome = Math.max(0, head.get().bodyBytes());
            }
        }
        Request request = arriving;
        if (request != null) {
            byte[] part = new byte[Math.min(bytesToCome, in.readableBytes())];
            in.readBytes(part);
            bytesToCome -= part.length;
            arriving = bytesToCome == 0 ? null : request;
            request.add(part, bytesToCome == 0);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        replies.writeSoon();
    }

    /** A client that hangs up or talks nonsense is no news, and could fill the log. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        Tls.drop(caller.channel());
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        replies.discard();
        if (datagrams != null) {
            datagrams.close();
        }
        unanswered.forEach(Charge::end);
        unanswered.clear();
        if (arriving != null && arriving.reader != null) {
            arriving.reader.abandon();
        }
    }

    private void takeOffer(Frames.RequestHead head) throws ProtocolException {
        if (datagrams == null
                && head.path().equals(Frames.PING)
                && head.authorization().isPresent()) {
            datagrams = new TakenDatagrams(port, caller, head.authorization().get(), (whole, body) -> {
                Request request = begin(whole);
                if (request != null) {
                    request.add(body, true);
                }
            });
        }
    }

    /** Returns null if it has closed the connection. */
    private @Nullable Request begin(Frames.RequestHead head) {
        if (unanswered.size() >= Frames.MOST_UNANSWERED) {
            Tls.drop(caller.channel());
            return null;
        }
        Request request = new Request(head);
        unanswered.add(request.charge);
        peak.reach(unanswered.size());
        if (head.path().equals(Frames.PING)) {
            request.reply(datagrams == null ? NOTHING : datagrams.settle(head.id()));
        } else {
            routes.accept(request);
        }
        return request;
    }

    /** The news goes with a reply, so it costs no packet, and nothing at all while there is none. */
    private void tellNews() {
        if (datagrams != null) {
            datagrams.passIfDue().ifPresent(pass -> tell(Frames.PASS, pass));
        }
        List<Move> known = moves.get();
        if (!known.equals(toldMoves) && System.nanoTime() - movesDueNs >= 0) {
            toldMoves = known;
            movesDueNs = System.nanoTime() + BETWEEN_MOVES_NS;
            tell(Frames.MOVES, Wire.encode(new Replies.Moves(known)));
        }
    }

    private void tell(int status, byte[] news) {
        replies.add(new Frames.ReplyHead(Frames.NEWS_ID, news.length, status, false).bytes(), news);
    }

    private void moveIfKnown() {
        if (knownLoops != null && !caller.isUnknown()) {
            caller.moveTo(knownLoops.next(), () -> {});
            knownLoops = null;
        }
    }

    private final class Request implements Incoming {
        private final Frames.RequestHead head;
        private final Charge charge;
        private @Nullable BodyReader reader;
        private volatile boolean withoutQuorum;
        private boolean answered;

        Request(Frames.RequestHead head) {
            this.head = head;
            int text = head.path().length() + head.authorization().orElse("").length();
            // A text takes two bytes for each character if one of them is not Latin.
            this.charge = new Charge(heldBytes, caller, REQUEST_BYTES + 2L * text);
        }

        @Override
        public Charge charge() {
            return charge;
        }

        void add(byte[] part, boolean last) {
            if (reader != null) {
                reader.add(part);
                if (last) {
                    reader.end();
                }
            }
        }

        @Override
        public Caller caller() {
            return caller;
        }

        @Override
        public boolean isPost() {
            return head.bodyBytes() != Frames.NO_BODY;
        }

        @Override
        public String address() {
            return head.path();
        }

        @Override
        public Optional<String> authorization() {
            return head.authorization();
        }

        @Override
        public boolean wantsWire() {
            return true;
        }

        @Override
        public void readBody(BodyReader bodyReader) {
            reader = bodyReader;
        }

        @Override
        public void execute(Runnable step) {
            caller.execute(step);
        }

        @Override
        public Runnable after(long delayMs, Runnable step) {
            var timer = caller.channel().eventLoop().schedule(() -> execute(step), delayMs, TimeUnit.MILLISECONDS);
            return () -> timer.cancel(false);
        }

        @Override
        public void notice(byte[] outlook) {
            if (!answered) {
                send(
                        new Frames.ReplyHead(head.id(), outlook.length, Frames.NOTICE, false),
                        outlook,
                        start -> replies.add(start, outlook));
            }
        }

        @Override
        public void replyInPart(byte[] body) {
            if (!answered) {
                tellNews();
                replies.add(new Frames.ReplyHead(head.id(), body.length, Frames.PART, false).bytes(), body);
            }
        }

        @Override
        public void markWithoutQuorum() {
            withoutQuorum = true;
        }

        @Override
        public void reply(byte[] body) {
            end(body.length == 0 ? 204 : 200, body);
        }

        @Override
        public void reply(String mediaType, SharedBody body) {
            end(200, body.bytes(), start -> replies.add(start, body));
        }

        @Override
        public void fail(int status, String detail, byte[] json) {
            end(status, detail.getBytes(UTF_8));
        }

        @Override
        public void replyLazily() {
            if (!answered) {
                finish();
                replies.addLazily(new Frames.ReplyHead(head.id(), 0, 204, false).bytes());
            }
        }

        private void finish() {
            answered = true;
            unanswered.remove(charge);
            charge.end();
            if (datagrams != null) {
                datagrams.onAnswered(head.id());
            }
        }

        private void end(int status, byte[] body) {
            end(status, body, start -> replies.add(start, body));
        }

        private void end(int status, byte[] body, Consumer<byte[]> onStream) {
            if (!answered) {
                tellNews();
                send(new Frames.ReplyHead(head.id(), body.length, status, withoutQuorum), body, onStream);
                finish();
            }
        }

        /** @param onStream queues it, given the bytes of its head, if it does not go as a datagram */
        private void send(Frames.ReplyHead reply, byte[] body, Consumer<byte[]> onStream) {
            if (datagrams == null || !datagrams.reply(head.id(), reply.bytes(), body)) {
                onStream.accept(reply.bytes());
            }
        }
    }
}
