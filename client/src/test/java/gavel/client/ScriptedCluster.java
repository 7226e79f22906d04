package gavel.client;

import gavel.client.clock.Times;
import gavel.client.net.Frames;
import gavel.client.net.Tls;
import gavel.crypto.dkg.Ceremony;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.api.Answers;
import gavel.protocol.bid.Entries;
import gavel.protocol.file.PinnedTrust;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.log.BlockHeader;
import gavel.protocol.log.Commit;
import gavel.protocol.log.Phase;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import gavel.wire.Wire;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.ReferenceCountUtil;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Ten TLS servers with real keys, of which seven certify and three may lie. A test scripts what they answer. */
public final class ScriptedCluster implements AutoCloseable {
    static final int SIZE = 10;
    static final int QUORUM = 7;
    static final int LIARS = 2 * QUORUM - SIZE - 1;

    /**
     * One request.
     *
     * @param turn how many different validators were asked before this one first was
     */
    record Asked(int validator, int turn, Frames.RequestHead head, byte[] body, Channel channel) {
        String path() {
            return head.path().replaceFirst("[?].*", "");
        }

        Entries entries() {
            return new Entries(body);
        }

        void reply(Object value) {
            send(200, Wire.encode(value));
        }

        void fail(int status, String detail) {
            send(status, detail.getBytes(StandardCharsets.UTF_8));
        }

        void replyWithoutQuorum(Object value) {
            send(200, Wire.encode(value), true);
        }

        void send(int status, byte[] bytes) {
            send(status, bytes, false);
        }

        void send(int status, byte[] bytes, boolean withoutQuorum) {
            var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(
                    new Frames.ReplyHead(head.id(), bytes.length, status, withoutQuorum).bytes(), bytes));
        }

        void notice() {
            send(Frames.NOTICE, new byte[0]);
        }

        void hangUp() {
            var _ = channel.close();
        }
    }

    interface Script {
        void answer(Asked asked);
    }

    public final Cluster cluster;
    final SigningKey exchange = SigningKey.generate(new SecureRandom());
    final Queue<Asked> heard = new ConcurrentLinkedQueue<>();
    volatile Script script = _ -> {};

    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    final List<SigningKey> identities = new ArrayList<>();
    private final List<ChannelGroup> servers = new ArrayList<>();
    private final List<Integer> turns = new ArrayList<>();

    public ScriptedCluster() throws Exception {
        this("127.0.0.1", "127.0.0.1");
    }

    /** The servers listen on {@code address}, and the cluster file lists them as {@code host}. */
    public ScriptedCluster(String host, String address) throws Exception {
        this(host, address, SIZE, QUORUM);
    }

    /** One of another size. */
    ScriptedCluster(int size, int quorum) throws Exception {
        this("127.0.0.1", "127.0.0.1", size, quorum);
    }

    private ScriptedCluster(String host, String address, int size, int quorum) throws Exception {
        SecureRandom random = new SecureRandom();
        List<Roster.Member> members = new ArrayList<>();
        for (int validator = 1; validator <= size; validator++) {
            identities.add(SigningKey.generate(random));
            KeyPair tls = KeyPairGenerator.getInstance("EC").generateKeyPair();
            int port = serve(validator, tls, address);
            members.add(new Roster.Member(
                    "v" + validator,
                    identities.getLast().verifyingKey(),
                    PinnedTrust.pin(tls.getPublic()),
                    List.of(new Roster.Endpoint(host, 1, port))));
        }
        Roster roster = new Roster("test", 1, quorum, 1, exchange.verifyingKey(), members);
        cluster = new Cluster(
                roster,
                Ceremony.runInMemory(roster.id(), quorum, identities, random)
                        .getFirst()
                        .key());
    }

    /** Receipts for all of {@code entries}, under a certificate with so many votes. */
    Answers receipts(Digest auction, int owner, Entries entries, int votes) {
        MerkleTree tree = entries.tree();
        ReceiptHeader header = new ReceiptHeader(
                auction,
                0,
                new LaneId(owner, 1),
                2,
                entries.count(),
                0,
                Entries.NONE.tree().root(),
                new ReceiptHeader.Link(Digest.ZERO, tree.root(), Times.nowNs()));
        return new Answers(
                List.of(new CertifiedHeader(header, certify(header.digest(), votes))),
                IntStream.range(0, entries.count())
                        .<Answers.Answer>mapToObj(i -> new Answers.Acknowledged(0, tree.path(i)))
                        .toList());
    }

    /** A block at this height, with so many votes. */
    Commit commit(long height, int votes) {
        BlockHeader header = new BlockHeader(height, Digest.ZERO, Digest.ZERO, Optional.empty());
        return new Commit(0, header, certify(Phase.COMMIT.statement(0, header), votes));
    }

    /** While it accepts none, connections wait in the kernel, as they do at a paused or swamped process. */
    void setAccepting(boolean accepts) {
        servers.stream()
                .flatMap(ChannelGroup::stream)
                .filter(channel -> channel.parent() == null)
                .forEach(listener -> listener.config().setAutoRead(accepts));
    }

    void stop(int validator) {
        servers.get(validator - 1).close().awaitUninterruptibly();
    }

    /**
     * Plays a router that forgets the open connections and tells neither end. New ones work.
     *
     * @param resets whether it answers their next packet with a reset, or else with nothing
     */
    void forgetConnections(boolean resets) {
        servers.stream()
                .flatMap(ChannelGroup::stream)
                .filter(channel -> channel.parent() != null)
                .forEach(channel -> channel.pipeline().addFirst(new ChannelDuplexHandler() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object bytes) {
                        ReferenceCountUtil.release(bytes);
                        if (resets) {
                            channel.config().setOption(ChannelOption.SO_LINGER, 0);
                            var _ = context.close();
                        }
                    }

                    @Override
                    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise written) {
                        ReferenceCountUtil.release(bytes);
                    }
                }));
    }

    List<Integer> validatorsAsked() {
        return heard.stream().map(Asked::validator).distinct().toList();
    }

    @Override
    public void close() {
        servers.forEach(server -> server.close().awaitUninterruptibly());
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private Certificate certify(Digest statement, int votes) {
        return Certificate.of(IntStream.rangeClosed(1, votes)
                .mapToObj(
                        v -> Vote.cast(cluster, 0, statement, v, 1, Boots.none(cluster.size()), identities.get(v - 1)))
                .toList());
    }

    private synchronized int turn(int validator) {
        if (!turns.contains(validator)) {
            turns.add(validator);
        }
        return turns.indexOf(validator);
    }

    private int serve(int validator, KeyPair tls, String address) throws Exception {
        X500Name name = new X500Name("CN=test");
        Date now = Date.from(Instant.now());
        var certificate = new JcaX509v3CertificateBuilder(name, BigInteger.ONE, now, now, name, tls.getPublic())
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(tls.getPrivate()));
        SslContext context = Tls.context(
                SslContextBuilder.forServer(
                        tls.getPrivate(), new JcaX509CertificateConverter().getCertificate(certificate)),
                Frames.PROTOCOL);
        ChannelGroup channels = new DefaultChannelGroup(loop.next(), true);
        servers.add(channels);
        Channel listener = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channels.add(channel);
                        channel.pipeline().addLast(context.newHandler(channel.alloc()), new Requests(validator));
                    }
                })
                .bind(address, 0)
                .sync()
                .channel();
        channels.add(listener);
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    private final class Requests extends ByteToMessageDecoder {
        private final int validator;

        Requests(int validator) {
            this.validator = validator;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws ProtocolException {
            ByteBuf ahead = in.duplicate();
            Frames.RequestHead.read(ahead)
                    .filter(head -> ahead.readableBytes() >= head.bodyBytes())
                    .ifPresent(head -> {
                        byte[] body = new byte[Math.max(0, head.bodyBytes())];
                        in.readerIndex(ahead.readerIndex()).readBytes(body);
                        if (head.path().equals(Frames.PING)) {
                            new Asked(validator, 0, head, body, context.channel()).send(204, body);
                        } else {
                            Asked asked = new Asked(validator, turn(validator), head, body, context.channel());
                            heard.add(asked);
                            script.answer(asked);
                        }
                    });
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            var _ = context.close();
        }
    }
}
