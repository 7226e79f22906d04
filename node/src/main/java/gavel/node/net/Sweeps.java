package gavel.node.net;

import io.netty.util.concurrent.Ticker;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets an event loop rest once it has read all that has come, so that one waking serves every packet that comes meanwhile.
 * Waking costs more than reading a packet does. A task or a timer ends the rest, so nothing waits to be sent.
 */
public final class Sweeps {
    private static final IoHandlerContext WITHOUT_WAITING = new IoHandlerContext() {
        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long nowNs) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return -1;
        }
    };

    private final long restNs;
    private volatile BooleanSupplier wanted = () -> false;

    Sweeps(Duration rest) {
        this.restNs = rest.toNanos();
    }

    /** Until this is called, and whenever the condition is false, every packet wakes the loop. */
    public void useWhile(BooleanSupplier condition) {
        wanted = condition;
    }

    IoHandlerFactory around(IoHandlerFactory sockets) {
        return loop -> new Sweeper(sockets.newHandler(loop));
    }

    private final class Sweeper implements IoHandler {
        private final IoHandler sockets;
        private boolean hasRead;
        private volatile @Nullable Thread resting;

        Sweeper(IoHandler sockets) {
            this.sockets = sockets;
        }

        @Override
        public int run(IoHandlerContext loop) {
            boolean sweeping = hasRead && wanted.getAsBoolean();
            int handled = sockets.run(sweeping ? WITHOUT_WAITING : loop);
            hasRead = handled > 0;
            if (sweeping && !hasRead) {
                resting = Thread.currentThread();
                if (loop.canBlock()) {
                    LockSupport.parkNanos(Math.min(restNs, loop.delayNanos(Ticker.systemTicker().nanoTime())));
                } else {
                    hasRead = true;
                }
                resting = null;
            }
            return handled;
        }

        @Override
        public void wakeup() {
            LockSupport.unpark(resting);
            sockets.wakeup();
        }

        @Override
        public void initialize() {
            sockets.initialize();
        }

        @Override
        public void prepareToDestroy() {
            sockets.prepareToDestroy();
        }

        @Override
        public void destroy() {
            sockets.destroy();
        }

        @Override
        public IoRegistration register(IoHandle handle) throws Exception {
            return sockets.register(handle);
        }

        @Override
        public boolean isCompatible(Class<? extends IoHandle> type) {
            return sockets.isCompatible(type);
        }
    }
}
