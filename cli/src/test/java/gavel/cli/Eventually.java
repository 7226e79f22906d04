package gavel.cli;

import java.time.Duration;

/** For what validators learn only a while after they have started, such as held deposits. */
public final class Eventually {
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final Duration POLL = Duration.ofMillis(100);

    private Eventually() {}

    /** Repeats an assertion, which must change nothing in the cluster, until it holds. */
    public static void eventually(Runnable assertion) throws InterruptedException {
        long startNs = System.nanoTime();
        while (true) {
            try {
                assertion.run();
                return;
            } catch (AssertionError notYet) {
                if (System.nanoTime() - startNs > LIMIT.toNanos()) {
                    throw notYet;
                }
                Thread.sleep(POLL);
            }
        }
    }
}
