package gavel.client.net;

import gavel.client.policy.Timer;
import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * The one thread on which a client's connections, timers and callbacks run, so that they need no locks. Once its network
 * is closed, it ignores new work.
 */
public final class Loop implements Executor {
    private final EventLoop thread;

    Loop(EventLoop thread) {
        this.thread = thread;
    }

    /** Runs {@code action} after what is already waiting. */
    @Override
    public void execute(Runnable action) {
        try {
            thread.execute(action);
        } catch (RejectedExecutionException _) {
            // The network is closed.
        }
    }

    public Timer after(long delayNs, Runnable action) {
        try {
            var scheduled = thread.schedule(() -> run(action), delayNs, TimeUnit.NANOSECONDS);
            return () -> scheduled.cancel(false);
        } catch (RejectedExecutionException _) {
            return Timer.NONE;
        }
    }

    EventLoop thread() {
        return thread;
    }

    /** Netty would keep a failure in a future that nobody reads, or take it for the connection's. */
    static void run(Runnable callback) {
        try {
            callback.run();
        } catch (RuntimeException bug) {
            LoggerFactory.getLogger(Loop.class).error("a callback failed", bug);
        }
    }
}
