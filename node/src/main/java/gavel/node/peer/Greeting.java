package gavel.node.peer;

import gavel.core.host.Peer;
import gavel.node.net.Site;
import gavel.node.net.SocketErrors;
import gavel.protocol.Address;
import gavel.protocol.file.PinnedTrust;
import gavel.wire.Digest;
import gavel.wire.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The start of a connection: the TLS handshake, which says which validator the other end is, and then a hello each way, the dialler's first,
 * which says which of its processes, on which machine, and what protocol it speaks. If they agree, a {@link Connection} takes over.
 */
public final class Greeting extends ByteToMessageDecoder {
    /** Long, because a whole cluster may be starting on one small machine. */
    static final Duration TIMEOUT = Duration.ofSeconds(15);

    /** Every release puts its protocol first. Some read on to {@code oldest} before they say why they refuse it. */
    public record Hello(int protocol, Digest purpose, int shard, boolean bulk, int oldest, byte[] address) {
        /** With the count of the address's bytes, but without those. */
        static final int SIZE = 4 + Digest.SIZE + 4 + 1 + 4 + 4;

        static final int LONGEST_ADDRESS = 512;
    }

    private final Site site;
    private final Sockets sockets;
    private final Redialler.@Nullable Attempt attempt;
    private final long beganNs = System.nanoTime();
    private volatile boolean ended;
    private boolean failed;

    /** {@code attempt} is null if this end accepted. */
    Greeting(Site site, Sockets sockets, Redialler.@Nullable Attempt attempt) {
        this.site = site;
        this.sockets = sockets;
        this.attempt = attempt;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        var _ = context.executor()
                .schedule(
                        () -> fail(context, "it did not finish the handshake in time"),
                        TIMEOUT.toMillis(),
                        TimeUnit.MILLISECONDS);
        LinkThread thread =
                attempt == null ? sockets.acceptor() : attempt.link().thread();
        var _ = context.channel().closeFuture().addListener(_ -> thread.execute(() -> fail(context, whyClosed())));
    }

    /** The first shard gives no answer to one that it does not know. */
    private String whyClosed() {
        boolean mayBeUnknown = attempt != null
                && attempt.link().peer().shard() != site.self().shard()
                && site.self().shard() > 0;
        return "it closed the connection during the handshake"
                + (mayBeUnknown ? ". If this shard is new, it does so until 'gavel exchange place' has added it" : "");
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
        if (attempt != null && event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            sayHello(context);
        }
        super.userEventTriggered(context, event);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws IOException {
        if (failed) {
            in.skipBytes(in.readableBytes());
        } else if (!ended && hasHello(context, in)) {
            Hello hello = Wire.decode(Hello.class, ByteBufUtil.getBytes(in.readSlice(helloBytes(in))));
            Peer peer = new Peer(validator(context), hello.shard());
            Address address = Wire.decode(Address.class, hello.address());
            // Its dialler would take an answer for success, and dial again with no pause. Other faults it sees for
            // itself.
            if (sockets.knowsShard(peer.shard()) || !hello.purpose().equals(site.purpose())) {
                answer(context);
            }
            check(hello, peer, address);
            ended = true;
            Link link = attempt != null ? attempt.link() : sockets.link(new Link.Route(peer, address, hello.bulk()));
            if (attempt != null) {
                attempt.succeeded();
            }
            sockets.greeted(context.channel(), link, attempt != null, () -> {
                Connection connection =
                        new Connection(context.channel(), link, Duration.ofNanos(System.nanoTime() - beganNs));
                context.pipeline().addLast(connection);
                link.connected(connection);
                // This passes on whatever came after the hello.
                context.pipeline().remove(this);
            });
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        fail(context, SocketErrors.describe(error));
        // After the hello too, while the connection is on its way to its link.
        var _ = context.close();
    }

    private void answer(ChannelHandlerContext context) {
        if (attempt == null) {
            sayHello(context);
        }
    }

    private void sayHello(ChannelHandlerContext context) {
        Hello hello = new Hello(
                site.protocol(),
                site.purpose(),
                site.self().shard(),
                isBulkAttempt(),
                site.protocol(),
                Wire.encode(site.address()));
        var _ = context.writeAndFlush(Unpooled.wrappedBuffer(Wire.encode(hello)));
    }

    private boolean isBulkAttempt() {
        return attempt != null && attempt.link().bulk();
    }

    /** Ends a connection that never got as far as its link. */
    private void fail(ChannelHandlerContext context, String why) {
        if (!ended) {
            ended = true;
            failed = true;
            var _ = context.close();
            if (attempt != null) {
                attempt.failed(why);
            }
        }
    }

    private int validator(ChannelHandlerContext context) throws IOException {
        var session = context.pipeline().get(SslHandler.class).engine().getSession();
        Digest pin = PinnedTrust.pin(session.getPeerCertificates()[0].getPublicKey());
        return IntStream.rangeClosed(1, site.roster().members().size())
                .filter(validator -> site.roster().member(validator).tlsPin().equals(pin))
                .findFirst()
                .orElseThrow();
    }

    private boolean hasHello(ChannelHandlerContext context, ByteBuf in) throws ProtocolException {
        if (in.readableBytes() < Integer.BYTES) {
            return false;
        }
        int offered = in.getInt(in.readerIndex());
        if (offered != site.protocol()) {
            answer(context);
            throw new ProtocolException("it speaks protocol %d, and this release speaks protocol %d: upgrade %s"
                    .formatted(
                            offered, site.protocol(), offered < site.protocol() ? "that validator" : "this validator"));
        }
        return in.readableBytes() >= Hello.SIZE && in.readableBytes() >= helloBytes(in);
    }

    private static int helloBytes(ByteBuf in) {
        return Hello.SIZE
                + Math.clamp(in.getInt(in.readerIndex() + Hello.SIZE - Integer.BYTES), 0, Hello.LONGEST_ADDRESS);
    }

    /** A machine that was dialled may call its address otherwise, since a cluster file can be brought up to date with a move. */
    private void check(Hello hello, Peer peer, Address address) throws ProtocolException {
        if (!hello.purpose().equals(site.purpose())) {
            throw new ProtocolException("it is in another cluster or ceremony");
        }
        boolean expected = attempt != null ? peer.equals(attempt.link().peer()) : sockets.knowsShard(peer.shard());
        if (!expected || (peer.equals(site.self()) && address.equals(site.address()))) {
            throw new ProtocolException("validator " + peer + " is at its address");
        }
    }
}
