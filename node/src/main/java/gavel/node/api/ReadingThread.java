package gavel.node.api;

import gavel.node.port.FairQueue;
import java.util.function.Supplier;

/** A thread for reads whose cost grows with the account. No account gets more than a share of its time. */
final class ReadingThread {
    private final FairQueue queue;
    private final TimeShares shares = new TimeShares(System::nanoTime);

    ReadingThread(FairQueue queue) {
        this.queue = queue;
    }

    /** Runs {@code step} on the thread in its connection's turn, or refuses the request at once if too much is waiting. */
    void run(Request request, int weight, Runnable step) {
        request.on(queue, weight, step);
    }

    /** Call it from a step. The account pays for the answer. */
    void reply(Request request, String account, Supplier<Object> answer) {
        shares.run(account, () -> request.replyHere(answer.get()));
    }
}
