package gavel.cli.desk;

import gavel.client.trader.Progress;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Keeps slow answers for the page to collect. In an outage, requests that waited for them would take all of the browser's
 * connections, and the next withdrawal would not reach the desk. Thread-safe.
 */
final class Tickets {
    static final Answer GONE = Answer.problem(410, "The desk no longer has the answer. The table shows what stands.");

    private static final Duration WAIT = Duration.ofMillis(500);
    /** A hidden tab may ask only once a minute. */
    private static final Duration KEPT = Duration.ofMinutes(10);

    /** One request's answer, and how far it has come. */
    static final class Job implements Progress {
        /** @param waiting whether it is an instruction of which nothing is stored or sent yet */
        private record UnderWay(String ticket, int done, int total, boolean waiting) {}

        final CompletableFuture<Answer> answer = new CompletableFuture<>();
        final String ticket = UUID.randomUUID().toString();
        private volatile BooleanSupplier isWaiting = () -> false;
        private int done;
        private int total;

        /** Whatever that throws is lost, since it must not change what the caller hears of its bids. */
        void whenAnswered(Consumer<Answer> then) {
            var _ = answer.thenAccept(then);
        }

        void waitsWhile(BooleanSupplier condition) {
            isWaiting = condition;
        }

        @Override
        public synchronized void sent(int done, int total) {
            this.done = done;
            this.total = total;
        }

        private synchronized Answer underWay() {
            return new Answer(202, new UnderWay(ticket, done, total, isWaiting.getAsBoolean()));
        }
    }

    private final Map<String, Job> slow = new ConcurrentHashMap<>();

    /** The answer if it comes soon, or else a ticket for it. */
    CompletableFuture<Answer> soon(Job job) {
        return job.answer
                .copy()
                .orTimeout(WAIT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> {
                    slow.put(job.ticket, job);
                    var _ = job.answer.thenRunAsync(
                            () -> slow.remove(job.ticket),
                            CompletableFuture.delayedExecutor(KEPT.toMillis(), TimeUnit.MILLISECONDS));
                    return job.underWay();
                });
    }

    Answer collect(String ticket) {
        Job job = slow.get(ticket);
        if (job == null) {
            return GONE;
        }
        if (!job.answer.isDone()) {
            return job.underWay();
        }
        slow.remove(ticket);
        return job.answer.join();
    }
}
