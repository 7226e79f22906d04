package gavel.node.api;

import gavel.node.net.FairQueue;
import gavel.node.net.Rests;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** A thread for accounts' questions. It gives way to bids, and no account gets more than a share of what is left. */
final class ReadingThread {
    private final FairQueue queue;
    private final Rests rests;
    private final TimeShares shares = new TimeShares(System::nanoTime);

    ReadingThread(Backend backend, String name, int waitingBytes) {
        this.queue = backend.queueForOneThread(name, waitingBytes);
        this.rests = new Rests(backend.validator()::receiptsTakeNs);
    }

    /** Runs {@code step} on the thread in its connection's turn, or refuses the request at once if too much is waiting. */
    void run(Request request, int bytes, Runnable step) {
        request.on(queue, bytes, () -> {
            request.survive(step);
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
        LockSupport.parkNanos(rests.dueNs());
    }
}
