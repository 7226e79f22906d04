package gavel.rehearsal.traders;

import gavel.rehearsal.load.DayClock;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;

/** Logs, at the level of debug, when the threads that a load host's traders share keep work waiting, which no trader on its own machine would see. */
final class Stalls {
    private static final long EVERY_MS = 100;
    private static final long LONG_MS = 50;

    private Stalls() {}

    /** Runs until it is interrupted. */
    static void watch(Map<String, Executor> shared, DayClock clock) {
        try {
            while (true) {
                long dueMs = clock.nowMs() + EVERY_MS;
                clock.sleepUntilMs(dueMs);
                note("the machine", dueMs, clock);
                long askedMs = clock.nowMs();
                shared.forEach((name, threads) -> threads.execute(() -> note(name, askedMs, clock)));
            }
        } catch (InterruptedException _) {
            // The day has ended.
        }
    }

    private static void note(String name, long sinceMs, DayClock clock) {
        long lateMs = clock.nowMs() - sinceMs;
        if (lateMs >= LONG_MS) {
            LoggerFactory.getLogger(Stalls.class).debug("at {} ms, {} kept work waiting {} ms", sinceMs, name, lateMs);
        }
    }
}
