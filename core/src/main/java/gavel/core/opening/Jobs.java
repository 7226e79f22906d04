package gavel.core.opening;

import gavel.core.host.Host;
import gavel.core.host.Self;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The arithmetic that is waiting for a worker. A job is prepared only when a worker is nearly free, so a validator that
 * has fallen behind skips what the others have finished without it. Each step and sender has a line of its own, with at
 * most one job for each subject, and the lines take turns, so nobody can crowd out another.
 */
final class Jobs {
    enum Step {
        SHARE,
        COMBINE,
        FOLD,
        JUDGE,
        ACCEPT,
        BLINDS,
        UNBLIND,
        WITNESS,
        /** Verifying witnesses' signatures, for keys that were computed here. */
        SIGNATURES,
        /** The same for amounts from others. */
        AMOUNTS,
        /** Following links. */
        FOLLOW,
        OPTIONAL;

        /** Whether it takes about a millisecond, and the whole shard waits for it. Peers cannot make many of these. */
        boolean skipsTheQueue() {
            return this == JUDGE || this == BLINDS || this == SIGNATURES;
        }
    }

    /** {@code work} runs on a worker, and {@code then} on the core thread. */
    record Job<T>(Supplier<T> work, Consumer<T> then) {}

    /** Looks at the state as it now is, and gives the job if it is still needed. It must not add jobs. */
    @FunctionalInterface
    interface Plan {
        Optional<Job<?>> prepare();
    }

    private record Line(Step step, int sender) {}

    private record Key(Line line, Record subject) {}

    private record Waiting(Plan plan, long sinceNs) {}

    private final Self self;
    private final Host host;
    private final Supplier<Host.Priority> priority;
    private final SequencedMap<Line, SequencedMap<Record, Waiting>> waiting = new LinkedHashMap<>();
    /** With the time at which each began, the oldest first. */
    private final SequencedMap<Key, Long> running = new LinkedHashMap<>();

    private final SequencedMap<Record, Plan> optional = new LinkedHashMap<>();

    private int limit = Integer.MAX_VALUE;
    private long longJobNs;
    private boolean stopped;

    Jobs(Self self, Supplier<Host.Priority> priority) {
        this.self = self;
        this.host = self.host();
        this.priority = priority;
    }

    static <T> Optional<Job<?>> job(Supplier<T> work, Consumer<T> then) {
        return Optional.of(new Job<>(work, then));
    }

    /** Does nothing if the same job is running, so a job's {@code then} must look for anything that came meanwhile. */
    void add(Step step, int sender, Record subject, Plan plan) {
        if (stopped || isRunning(step, sender, subject)) {
            return;
        }
        if (step.skipsTheQueue() && priority.get() == Host.Priority.NORMAL) {
            plan.prepare().ifPresent(job -> start(new Key(new Line(step, sender), subject), job, Host.Priority.URGENT));
        } else {
            waiting.computeIfAbsent(new Line(step, sender), _ -> new LinkedHashMap<>())
                    .merge(
                            subject,
                            new Waiting(plan, host.monotonicNs()),
                            (old, _) -> new Waiting(plan, old.sinceNs()));
            startMore();
        }
    }

    /** Work that only saves time. It runs when a worker would be idle, and is no backlog. The newest goes first, since others reach it last. */
    void addOptional(Record subject, Plan plan) {
        if (!stopped && !isRunning(Step.OPTIONAL, self.validator(), subject)) {
            optional.putLast(subject, plan);
            startMore();
        }
    }

    boolean isRunning(Step step, int sender, Record subject) {
        return running.containsKey(new Key(new Line(step, sender), subject));
    }

    /** Whether this validator's shares of the subject are being made, as needed work or as optional. */
    boolean isSharing(Record subject) {
        return isRunning(Step.SHARE, self.validator(), subject) || isRunning(Step.OPTIONAL, self.validator(), subject);
    }

    /** Whether a new job would have to wait. While one job's end is being handled, its place is already spoken for. */
    boolean busy() {
        return isFull() || !waiting.isEmpty();
    }

    private boolean isFull() {
        // Twice the threads, so that none stands idle while the core thread hands out the next job.
        return running.size() >= Math.min(limit, 2 * host.workers());
    }

    /** From now on, no job starts while so many are running. */
    void limit(int jobs) {
        limit = jobs;
        startMore();
    }

    /** How long the longer jobs have lately taken, which on a starved machine is far more than their arithmetic. */
    long longJobNs() {
        return running.isEmpty()
                ? longJobNs
                : Math.max(longJobNs, host.monotonicNs() - running.firstEntry().getValue());
    }

    /**
     * How long the oldest job has been waiting or running. Liars could keep their own lines long for ever, and peers wait
     * in proportion to this. So a wait in others' lines counts only if so many share it that one of them is honest.
     */
    long backlogNs() {
        long nowNs = host.monotonicNs();
        long[] sinceNs = new long[self.cluster().size() + 1];
        Arrays.fill(sinceNs, nowNs);
        waiting.forEach((line, plans) -> sinceNs[line.sender()] =
                Math.min(sinceNs[line.sender()], plans.firstEntry().getValue().sinceNs()));
        long ownNs = running.values().stream().reduce(sinceNs[self.validator()], Math::min);
        Arrays.sort(sinceNs);
        return nowNs - Math.min(ownNs, sinceNs[self.cluster().overlap() - 1]);
    }

    void stop() {
        stopped = true;
        waiting.clear();
        optional.clear();
    }

    private void startMore() {
        while (!isFull()) {
            Line line = nextLine();
            if (line == null) {
                break;
            }
            SequencedMap<Record, Waiting> plans = Objects.requireNonNull(waiting.remove(line));
            Map.Entry<Record, Waiting> next = plans.pollFirstEntry();
            if (!plans.isEmpty()) {
                waiting.putLast(line, plans);
            }

            next.getValue().plan().prepare().ifPresent(job -> start(new Key(line, next.getKey()), job, priority.get()));
        }
        while (waiting.isEmpty() && running.size() < Math.min(limit, mostWorkers()) && !optional.isEmpty()) {
            Map.Entry<Record, Plan> next = optional.pollLastEntry();
            Key key = new Key(new Line(Step.OPTIONAL, self.validator()), next.getKey());
            next.getValue().prepare().ifPresent(job -> start(key, job, priority.get()));
        }
    }

    /** Long jobs leave a quarter of the workers to a chunk's later steps, unless the result waits for them. */
    private int mostWorkers() {
        return host.workers() - host.workers() / 4;
    }

    /** Keys go first, because only this validator has prepared them, and any member can be a witness. */
    private @Nullable Line nextLine() {
        Line keys = new Line(Step.UNBLIND, self.validator());
        if (waiting.containsKey(keys)) {
            return keys;
        }
        long sharing = running.keySet().stream()
                .filter(key -> key.line().step() == Step.SHARE)
                .count();
        int mostSharing = priority.get() == Host.Priority.NORMAL ? host.workers() : mostWorkers();
        return waiting.keySet().stream()
                .filter(line -> line.step() != Step.SHARE || sharing < mostSharing)
                .findFirst()
                .orElse(null);
    }

    private <T> void start(Key key, Job<T> job, Host.Priority urgency) {
        long beganNs = host.monotonicNs();
        running.put(key, beganNs);
        host.work(urgency, job.work(), result -> {
            running.remove(key);
            long tookNs = host.monotonicNs() - beganNs;
            longJobNs = Math.max(tookNs, (3 * longJobNs + tookNs) / 4);
            if (!stopped) {
                job.then().accept(result);
                startMore();
            }
        });
    }
}
