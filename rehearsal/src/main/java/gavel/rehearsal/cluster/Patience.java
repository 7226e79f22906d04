package gavel.rehearsal.cluster;

import java.io.IOException;
import java.time.Duration;

/** Waiting, within a limit, for a step of setting a cluster up. */
public final class Patience {
    private static final Duration LIMIT = Duration.ofMinutes(10);
    private static final Duration POLL = Duration.ofMillis(100);

    /** A question whose failure ends the wait. */
    public interface Check {
        boolean done() throws IOException;
    }

    private Patience() {}

    public static void await(String what, Check check) throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        while (!check.done()) {
            if (System.nanoTime() - startNs > LIMIT.toNanos()) {
                throw new IOException("gave up waiting for " + what + " after " + LIMIT.toMinutes() + " minutes");
            }
            Thread.sleep(POLL);
        }
    }
}
