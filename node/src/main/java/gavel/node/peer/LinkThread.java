package gavel.node.peer;

import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** The thread that reads, decodes and writes for all links of one kind. Once it is closed, it ignores new work. */
final class LinkThread implements Executor {
    private final EventLoop loop;
    private volatile boolean closed;

    LinkThread(String name) {
        loop = new MultiThreadIoEventLoopGroup(
                        1,
                        new DefaultThreadFactory(name, true),
                        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory())
                .next();
    }

    EventLoop loop() {
        return loop;
    }

    boolean isClosed() {
        return closed;
    }

    @Override
    public void execute(Runnable action) {
        try {
            loop.execute(action);
        } catch (RejectedExecutionException _) {
            // The network has closed, and messages may be lost.
        }
    }

    /** Runs {@code action} later, and after the sockets have next been looked at. */
    void after(Duration delay, Runnable action) {
        if (!closed) {
            var _ = loop.schedule(action, delay.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    /** Runs {@code action} again and again, with no catching up after a pause. */
    void repeat(Duration delay, Runnable action) {
        var _ = loop.scheduleWithFixedDelay(action, delay.toNanos(), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Refuses new connections and timers. The thread runs on until {@link #stop}, so that its sockets can close. */
    void close() {
        closed = true;
    }

    void stop() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
}
