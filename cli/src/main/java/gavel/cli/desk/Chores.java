package gavel.cli.desk;

import gavel.cli.Errors;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.wire.Digest;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Work of one kind that nobody waits for, and that will be asked for again. Thread-safe. */
final class Chores {
    private final Set<Digest> busy = ConcurrentHashMap.newKeySet();

    /** Each auction has one thread at most, since one that gets no answer must not hold up another. */
    void start(Digest auction, Runnable work) {
        if (busy.add(auction)) {
            Thread.startVirtualThread(() -> {
                attempt(work);
                busy.remove(auction);
            });
        }
    }

    static void attempt(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException | Error e) {
            // The page shows a lost quorum or a damaged folder by itself. Whatever it was, the next round must come.
            Failure failure = Errors.explain(e);
            if (failure.exit() == Exit.BUG) {
                System.err.println("gavel: " + failure.getMessage());
            }
        }
    }
}
