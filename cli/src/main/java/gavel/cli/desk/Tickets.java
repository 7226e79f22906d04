package gavel.cli.desk;

import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Keeps slow answers for the page to collect. In an outage, requests that waited for them would take all of the browser's
 * connections, and the next withdrawal would not reach the desk. Thread-safe.
 */
final class Tickets {
    private static final Duration WAIT = Duration.ofMillis(500);
    /** A hidden tab may ask only once a minute. */
    private static final Duration KEPT = Duration.ofMinutes(10);

    private final Map<String, CompletableFuture<Answer>> slow = new ConcurrentHashMap<>();

    /** The answer if it comes soon, or else a ticket for it. */
    CompletableFuture<Answer> soon(CompletableFuture<Answer> answer) {
        return answer.copy().orTimeout(WAIT.toMillis(), TimeUnit.MILLISECONDS).exceptionally(_ -> {
            String ticket = UUID.randomUUID().toString();
            slow.put(ticket, answer);
            var _ = answer.thenRunAsync(
                    () -> slow.remove(ticket),
                    CompletableFuture.delayedExecutor(KEPT.toMillis(), TimeUnit.MILLISECONDS));
            return underWay(ticket);
        });
    }

    Answer collect(String ticket) {
        CompletableFuture<Answer> answer = slow.get(ticket);
        if (answer == null) {
            return Answer.problem(410, "The desk no longer has the answer. The table shows what stands.");
        }
        if (!answer.isDone()) {
            return underWay(ticket);
        }
        slow.remove(ticket);
        return answer.join();
    }

    private static Answer underWay(String ticket) {
        return new Answer(202, Map.of("ticket", ticket));
    }
}
