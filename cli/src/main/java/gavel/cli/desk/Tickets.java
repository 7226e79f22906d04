package gavel.cli.desk;

import gavel.client.trader.Progress;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Keeps slow answers for any number of pages and programs to collect. In an outage, requests that waited for them would take all of
 * the browser's connections, and the next withdrawal would not reach the desk. Thread-safe.
 */
final class Tickets {
    static final Answer GONE = Answer.problem(410, "The desk no longer has the answer. The table shows what stands.");

    private static final Duration WAIT = Duration.ofMillis(500);
    /** A hidden tab may ask only once a minute. */
    private static final Duration KEPT = Duration.ofMinutes(10);

    /** What an answer takes beside its text. */
    private static final int OVERHEAD_BYTES = 512;

    /** One of some dozen rows. Letting it go gains next to nothing, and somebody else may still want it. */
    private static final int SMALL_BYTES = 64 << 10;

    /** One request's answer, and how far it has come. */
    static final class Job implements Progress {
        /** @param waiting whether it is an instruction of which nothing is stored or sent yet */
        private record UnderWay(String ticket, int done, int total, boolean waiting) {}

        final CompletableFuture<Answer> answer = new CompletableFuture<>();
        final String ticket = UUID.randomUUID().toString();
        private volatile Optional<Instruction> instruction = Optional.empty();
        private int done;
        private int total;

        /** Whatever that throws is lost, since it must not change what the caller hears of its bids. */
        void whenAnswered(Consumer<Answer> then) {
            var _ = answer.thenAccept(then);
        }

        void isFor(Instruction given) {
            instruction = Optional.of(given);
        }

        @Override
        public synchronized void sent(int done, int total) {
            this.done = done;
            this.total = total;
        }

        private synchronized Answer underWay() {
            boolean isWaiting = instruction.filter(Instruction::isWaiting).isPresent();
            return new Answer(202, new UnderWay(ticket, done, total, isWaiting));
        }
    }

    private record Kept(String ticket, int status, byte[] json, boolean wasCollected) {
        long bytes() {
            return OVERHEAD_BYTES + (long) json.length;
        }

        boolean isSpent() {
            return wasCollected && json.length > SMALL_BYTES;
        }
    }

    private final Map<String, Job> underWay = new ConcurrentHashMap<>();
    private final Map<String, Kept> kept = new HashMap<>();
    private final long mostBytes;
    private final Predicate<String> isListed;
    private long bytes;

    /**
     * @param mostBytes only a single answer can take more
     * @param isListed whether a ticket is still shown to pages, so that its answer must not expire
     */
    Tickets(long mostBytes, Predicate<String> isListed) {
        this.mostBytes = mostBytes;
        this.isListed = isListed;
    }

    /** The answer if it comes soon, or else a ticket for it. */
    CompletableFuture<Answer> soon(Job job) {
        underWay.put(job.ticket, job);
        CompletableFuture<Answer> reply = job.answer
                .copy()
                .orTimeout(WAIT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> job.underWay());
        var _ = job.answer
                .thenCompose(last -> reply.thenAccept(first -> {
                    if (first.status() != last.status()
                            || job.instruction.filter(Instruction::hasWaited).isPresent()) {
                        keep(new Kept(job.ticket, last.status(), last.json(), false));
                    }
                }))
                .whenComplete((_, _) -> underWay.remove(job.ticket));
        return reply;
    }

    Answer collect(String ticket) {
        Optional<Job> job = Optional.ofNullable(underWay.get(ticket));
        synchronized (this) {
            Kept found = kept.computeIfPresent(ticket, (_, it) -> new Kept(ticket, it.status(), it.json(), true));
            return found == null ? job.map(Job::underWay).orElse(GONE) : new Answer(found.status(), found.json());
        }
    }

    /** To make room, large answers that somebody has collected go first, and then the largest. */
    private synchronized void keep(Kept answer) {
        while (!kept.isEmpty() && bytes + answer.bytes() > mostBytes) {
            forget(kept.values().stream()
                    .max(Comparator.comparing(Kept::isSpent).thenComparingLong(Kept::bytes))
                    .orElseThrow()
                    .ticket());
        }
        kept.put(answer.ticket(), answer);
        bytes += answer.bytes();
        expire(answer.ticket());
    }

    private void expire(String ticket) {
        CompletableFuture.delayedExecutor(KEPT.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> {
                    if (isListed.test(ticket)) {
                        expire(ticket);
                    } else {
                        forget(ticket);
                    }
                });
    }

    private synchronized void forget(String ticket) {
        Kept gone = kept.remove(ticket);
        bytes -= gone == null ? 0 : gone.bytes();
    }
}
