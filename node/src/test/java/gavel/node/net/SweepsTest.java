package gavel.node.net;

import static gavel.node.LocalRoster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SweepsTest {
    @Test
    void aRestingLoopWakesForATaskAndThenReadsAllThatHasCome() throws Exception {
        Sweeps sweeps = new Sweeps(Duration.ofHours(1));
        sweeps.useWhile(() -> true);
        var loops = new MultiThreadIoEventLoopGroup(1, sweeps.around(NioIoHandler.newFactory()));
        // Without a timer, Netty wakes once a second.
        var _ = loops.schedule(() -> {}, 1, TimeUnit.HOURS);
        Thread thread = loops.submit(Thread::currentThread).get();
        AtomicInteger read = new AtomicInteger();
        try (Socket client = new Socket()) {
            client.connect(new ServerBootstrap()
                    .group(loops)
                    .channel(NioServerSocketChannel.class)
                    .childOption(
                            ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(10).maxMessagesPerRead(1))
                    .childHandler(new SimpleChannelInboundHandler<ByteBuf>() {
                        @Override
                        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                            read.addAndGet(bytes.readableBytes());
                        }
                    })
                    .bind(InetAddress.getLoopbackAddress(), 0)
                    .sync()
                    .channel()
                    .localAddress());
            await("it rests after accepting", () -> thread.getState() == Thread.State.TIMED_WAITING);
            client.getOutputStream().write(new byte[1000]);
            Thread.sleep(50);
            assertThat(read).hasValue(0);

            loops.execute(() -> {});
            await("a hundred reads follow with no rest", () -> read.get() == 1000);
        } finally {
            var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }
}
