package gavel.cli;

import gavel.core.Host;
import gavel.core.Peer;
import gavel.core.message.Message;
import gavel.node.net.Incoming;
import gavel.node.net.SocketWatcher;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.rehearsal.lies.ForwardingHost;
import gavel.wire.Wire;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Faults between a {@link Market}'s traders and its validators, and the validators' clocks. None makes a test wait. */
final class Weather implements SocketWatcher {
    private static final String ENTRIES = "/entries";
    private static final String RECEIPTS = "/receipts";
    private static final String COMPARISONS = "/account-entries";

    private volatile Predicate<Incoming> fails = _ -> false;
    private volatile boolean hidesReceipts;
    private volatile boolean seemsClosed;
    private volatile long aheadNs;
    private volatile boolean givingUp;
    /** Those that were opened during a fault that makes its caller give up. */
    private final Queue<Channel> abandoned = new ConcurrentLinkedQueue<>();

    private final AtomicInteger busyAnswers = new AtomicInteger();

    private Thread waiting;
    /** A fault hits every trader, so it waits until the others are between commands. */
    private final ReadWriteLock sky = new ReentrantReadWriteLock();

    @Override
    public void opened(Channel channel, Optional<Peer> dialled) {
        if (givingUp && dialled.isEmpty()) {
            abandoned.add(channel);
        }
    }

    boolean lets(Incoming request) {
        if (seemsClosed && request.address().contains(ENTRIES)) {
            request.reply(Wire.encode(Answers.all(1, new Answers.Refused(Reason.CLOSED, 0))));
            return false;
        }
        if (hidesReceipts && request.address().contains(RECEIPTS)) {
            request.reply(Wire.encode(Answers.all(1, new Answers.Pending())));
            return false;
        }
        if (request.address().contains(COMPARISONS) && busyAnswers.getAndDecrement() > 0) {
            request.fail(503, "busy", new byte[0]);
            return false;
        }
        if (fails.test(request)) {
            request.fail(500, "out of order", new byte[0]);
            return false;
        }
        return true;
    }

    Host clock(Host real) {
        return new ForwardingHost(real) {
            @Override
            public long wallNs() {
                return host.wallNs() + aheadNs;
            }

            @Override
            public void send(List<Peer> to, Message message) {
                host.send(to, message);
            }
        };
    }

    /** Sets them ahead. From five minutes on, validators refuse the traders' signed questions. */
    void advanceClocks(Duration time) {
        aheadNs = time.toNanos();
    }

    /** For work that may run beside another thread's faults, and must meet none. */
    <T> T calmly(Supplier<T> work) {
        sky.readLock().lock();
        try {
            return work.get();
        } finally {
            sky.readLock().unlock();
        }
    }

    /** Validators take no entry and list none. The caller gives up at once, as it would after half a minute. */
    <T> T withoutQuorum(Supplier<T> work) {
        return givingUp(List.of(ENTRIES, COMPARISONS), work);
    }

    /** They answer no question about an auction, and take no entry. */
    <T> T withoutValidators(Supplier<T> work) {
        return givingUp(
                List.of(ENTRIES, COMPARISONS), request -> request.address().startsWith("/v1/auctions"), work);
    }

    /** They list the account's entries, and take none. */
    <T> T withoutReceipts(Supplier<T> work) {
        return givingUp(List.of(ENTRIES), work);
    }

    /** They take entries, and list none. */
    <T> T withoutComparisons(Supplier<T> work) {
        return failing(request -> request.address().contains(COMPARISONS), work);
    }

    /** Asked for one entry's receipt, they say that it has none yet. */
    <T> T withoutLookups(Supplier<T> work) {
        hidesReceipts = true;
        try {
            return work.get();
        } finally {
            hidesReceipts = false;
        }
    }

    /** They answer everything, and say of an auction's stage that they hear no quorum. */
    <T> T withStaleStages(Supplier<T> work) {
        return failing(
                request -> {
                    if (request.address().matches("/v1/auctions/[^/]*")) {
                        request.markWithoutQuorum();
                    }
                    return false;
                },
                work);
    }

    /** They are too busy to list entries, for as many questions as a client asks in a second and a half. */
    <T> T withSlowComparisons(Supplier<T> work) {
        return busyFor(60, work);
    }

    /** The same for as long as the work takes. */
    <T> T withStalledComparisons(Supplier<T> work) {
        return busyFor(Integer.MAX_VALUE, work);
    }

    private <T> T busyFor(int questions, Supplier<T> work) {
        busyAnswers.set(questions);
        try {
            return work.get();
        } finally {
            busyAnswers.set(0);
        }
    }

    /** They answer no question for a receipt. */
    <T> T withFailingLookups(Supplier<T> work) {
        return failing(request -> request.address().contains(RECEIPTS), work);
    }

    /** They refuse one entry at a time as too late. */
    <T> T asIfClosed(Supplier<T> work) {
        seemsClosed = true;
        try {
            return work.get();
        } finally {
            seemsClosed = false;
        }
    }

    private <T> T givingUp(List<String> routes, Supplier<T> work) {
        return givingUp(routes, _ -> false, work);
    }

    private <T> T givingUp(List<String> routes, Predicate<Incoming> alsoFails, Supplier<T> work) {
        Thread caller = Thread.currentThread();
        return failing(
                request -> {
                    boolean lost = routes.stream().anyMatch(request.address()::contains);
                    synchronized (this) {
                        if (lost && waiting != null) {
                            waiting.interrupt();
                        }
                    }
                    return lost || alsoFails.test(request);
                },
                () -> {
                    setWaiting(caller);
                    givingUp = true;
                    try {
                        return work.get();
                    } finally {
                        givingUp = false;
                        // A request that is still on its way would otherwise get through once the fault has ended.
                        abandoned.forEach(channel -> channel.close().syncUninterruptibly());
                        abandoned.clear();
                    }
                });
    }

    private synchronized void setWaiting(Thread thread) {
        waiting = thread;
    }

    private <T> T failing(Predicate<Incoming> which, Supplier<T> work) {
        sky.writeLock().lock();
        fails = which;
        try {
            return work.get();
        } finally {
            fails = _ -> false;
            setWaiting(null);
            var _ = Thread.interrupted();
            sky.writeLock().unlock();
        }
    }
}
