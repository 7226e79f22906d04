package gavel.client.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/** A UDP socket that hands each datagram to the connection whose {@linkplain DatagramKey token} it bears. Thread-safe. */
public final class DatagramPort {
    /** About half a second of a peak. The kernel may allow less. */
    private static final int BUFFER_BYTES = 4 << 20;

    private static final int MOST_READS_IN_A_TURN = 64;

    private final Map<Long, BiConsumer<byte[], InetSocketAddress>> receivers = new ConcurrentHashMap<>();
    private final ChannelFuture bound;

    /** Until it is bound, and if that fails, it carries nothing. */
    public DatagramPort(EventLoop loop, ChannelFactory<? extends DatagramChannel> sockets, InetSocketAddress address) {
        bound = new Bootstrap()
                .group(loop)
                .channelFactory(sockets)
                .option(ChannelOption.SO_RCVBUF, BUFFER_BYTES)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new FixedRecvByteBufAllocator(4 << 10).maxMessagesPerRead(MOST_READS_IN_A_TURN))
                .handler(new SimpleChannelInboundHandler<DatagramPacket>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
                        receive(packet);
                    }

                    // An error loses one datagram.
                    @Override
                    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {}
                })
                .bind(address);
    }

    public ChannelFuture bound() {
        return bound;
    }

    /** The receiver runs on the port's thread. Returns false if another has the token. */
    public boolean add(long token, BiConsumer<byte[], InetSocketAddress> receiver) {
        return receivers.putIfAbsent(token, receiver) == null;
    }

    public void remove(long token) {
        receivers.remove(token);
    }

    /** It is lost if the socket is full. */
    public void send(byte[] datagram, InetSocketAddress to) {
        if (bound.isSuccess() && bound.channel().isWritable()) {
            var _ = bound.channel().writeAndFlush(new DatagramPacket(Unpooled.wrappedBuffer(datagram), to));
        }
    }

    private void receive(DatagramPacket packet) {
        var bytes = packet.content();
        var receiver = bytes.readableBytes() < DatagramKey.HEAD_BYTES
                ? null
                : receivers.get(bytes.getLong(bytes.readerIndex() + DatagramKey.TOKEN_AT));
        if (receiver != null) {
            receiver.accept(ByteBufUtil.getBytes(bytes), packet.sender());
        }
    }
}
