package gavel.client.ask;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** When this machine's line was last seen to hold up an honest validator's reply. All its clients share that line. */
public final class SlowLine {
    private static volatile long seenNs = System.nanoTime();

    private SlowLine() {}

    public static void seen() {
        seenNs = System.nanoTime();
    }

    private static Duration sinceSeen() {
        return Duration.ofNanos(System.nanoTime() - seenNs);
    }

    /** Like {@code orTimeout}, but the time starts anew whenever the line is seen to be slow. */
    public static <T> CompletableFuture<T> orTimeout(CompletableFuture<T> answer, Duration patience) {
        lookIn(patience.toNanos(), answer, patience);
        return answer;
    }

    private static void lookIn(long delayNs, CompletableFuture<?> answer, Duration patience) {
        var _ = answer.copy().orTimeout(delayNs, TimeUnit.NANOSECONDS).whenComplete((_, _) -> {
            long leftNs = patience.minus(sinceSeen()).toNanos();
            if (answer.isDone()) {
                return;
            }
            if (leftNs <= 0) {
                answer.completeExceptionally(new TimeoutException());
            } else {
                lookIn(leftNs, answer, patience);
            }
        });
    }
}
