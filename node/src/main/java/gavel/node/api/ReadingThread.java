package gavel.node.api;

import gavel.node.port.FairQueue;
import gavel.node.port.Rests;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A thread for what a trader asks before it bids. It gives way to bids, and no account gets more than a share of what is left. */
final class ReadingThread {
    /** The thread has nothing else to do, so its turns can be long. */
    private static final Duration TURN = Duration.ofMillis(200);

    private static final long LONGEST_GATHERING_NS = Duration.ofMillis(10).toNanos();

    /** A rest costs more than most answers, and so does waking the threads that they go to next. */
    private static final long SHORTEST_STRETCH_NS = Duration.ofMillis(1).toNanos();

    private final FairQueue queue;
    private final Rests rests;
    private final TimeShares shares = new TimeShares(System::nanoTime);
    private long restedNs = System.nanoTime();

    ReadingThread(Executor thread, LongSupplier receiptsTakeNs, long mostWeight) {
        Executor afterGathering = turn -> thread.execute(() -> {
            // Waking this thread, the core's and the bids' loop costs more than an answer, so in a rush questions share
            // that.
            LockSupport.parkNanos(Math.min(receiptsTakeNs.getAsLong() / 10, LONGEST_GATHERING_NS));
            turn.run();
        });
        this.queue = new FairQueue(afterGathering, 1, TURN, mostWeight);
        this.rests = new Rests(receiptsTakeNs);
    }

    /** Runs {@code step} on the thread in its connection's turn, or refuses the request at once if too much is waiting. */
    void run(Request request, int weight, Runnable step) {
        request.on(queue, weight, () -> {
            request.guard(step);
            rest();
        });
    }

    /** Call it from a step. The account pays for the answer, and for the rest after it. */
    void reply(Request request, String account, Supplier<Object> answer) {
        shares.run(account, () -> {
            request.replyEncoded(request.encode(answer.get()));
            rest();
        });
    }

    private void rest() {
        if (System.nanoTime() - restedNs >= SHORTEST_STRETCH_NS) {
            LockSupport.parkNanos(rests.dueNs());
            restedNs = System.nanoTime();
        }
    }
}
