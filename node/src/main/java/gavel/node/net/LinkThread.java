package gavel.node.net;
import org.jspecify.annotations.Nullable;
import java.util.function.BooleanSupplier;
import java.util.concurrent.locks.LockSupport;
import io.netty.channel.SingleThreadEventLoop;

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
    private static final Duration BETWEEN_SWEEPS = Duration.ofMillis(1);

private final EventLoop loop;
    private volatile boolean closed;
private volatile @Nullable Thread resting;
private volatile BooleanSupplier maySweep = () -> false;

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
LockSupport.unpark(resting); } catch (RejectedExecutionException _) {
            // The network has closed, and messages may be lost.
        }
    }

    /** While this holds, the thread rests after reading, so that one waking serves all the packets that come meanwhile. */
void sweepWhile(BooleanSupplier condition) { maySweep = condition; }

/** A connection has just been read. */
void onRead() {
if (resting == null && maySweep.getAsBoolean()) {
resting = Thread.currentThread();
((SingleThreadEventLoop) loop).executeAfterEventLoopIteration(this::rest);
}
}

/** Anything to send ends it. */
private void rest() {
LockSupport.parkNanos(BETWEEN_SWEEPS.toNanos());
resting = null;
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
