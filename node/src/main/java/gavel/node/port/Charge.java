package gavel.node.port;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What one request makes the server hold, counted against its connection until it is answered or its client has gone.
 * Queues and timers reach the request only through this, so that the memory really is free by then. Safe for any thread.
 */
public final class Charge {
    /** Of a request that is over. */
    static final Charge OVER = new Charge(null);

    private record Account(Quota quota, Caller caller) {}

    private final Set<Step> steps = new HashSet<>(2);
    private @Nullable Account account;
    private long bytes;

    Charge(Quota quota, Caller caller, long bytes) {
        this(new Account(quota, caller));
        add(bytes);
    }

    private Charge(@Nullable Account account) {
        this.account = account;
    }

    /** Counts memory that is in use already, or gives some back if {@code more} is negative. */
    public synchronized void add(long more) {
        if (account != null) {
            bytes += more;
            account.quota().change(account.caller(), more);
        }
    }

    /** Counts memory before it is used. If it returns false, there is no room or the request is over, so use none. */
    public synchronized boolean reserve(long more) {
        boolean granted = account != null && account.quota().reserve(account.caller(), more);
        bytes += granted ? more : 0;
        return granted;
    }

    /** What to queue in the place of {@code action}. Once the request is over it does nothing, and holds nothing. */
    public Runnable unlessOver(Runnable action) {
        return keep(action);
    }

    /** The same for a timer, which {@code start} sets. Both return what cancels it, as the request's end does. */
    public Runnable timer(Runnable action, UnaryOperator<Runnable> start) {
        Step step = keep(action);
        step.onDrop(start.apply(step));
        return step::drop;
    }

    /** Runs {@code release}, which must be quick, once the request is over. */
    public void whenOver(Runnable release) {
        keep(() -> {}).onDrop(release);
    }

    synchronized long bytes() {
        return bytes;
    }

    void end() {
        List<Step> left;
        synchronized (this) {
            if (account != null) {
                account.quota().give(account.caller(), bytes);
                account = null;
            }
            left = new ArrayList<>(steps);
        }
        left.forEach(Step::drop);
    }

    private synchronized Step keep(Runnable action) {
        Step step = new Step();
        if (account != null) {
            step.action = action;
            steps.add(step);
        }
        return step;
    }

    private final class Step implements Runnable {
        private @Nullable Runnable action;
        private Runnable onDrop = () -> {};

        @Override
        public void run() {
            Runnable taken = take();
            if (taken != null) {
                taken.run();
            }
        }

        void drop() {
            if (take() != null) {
                onDrop.run();
            }
        }

        void onDrop(Runnable release) {
            synchronized (Charge.this) {
                if (action != null) {
                    onDrop = release;
                    return;
                }
            }
            release.run();
        }

        private @Nullable Runnable take() {
            synchronized (Charge.this) {
                Runnable taken = action;
                action = null;
                steps.remove(this);
                return taken;
            }
        }
    }
}
