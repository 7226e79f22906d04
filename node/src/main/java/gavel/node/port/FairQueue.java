package gavel.node.port;

import gavel.core.intake.EqualParts;
import gavel.core.intake.RoundRobin;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Clients' work for threads that have other work too. Senders are served in rotation, one task each, so one with many
 * tasks delays only itself. Connections share the turn of their {@linkplain Caller#party party}.
 * A thread is held for one short turn at a time. Safe for any thread.
 */
public final class FairQueue {
    /** Senders within their equal parts may overfill the queue, but not without end. */
    private static final int MOST_OVERFILL = 4;

    /** A connection's party can change, so it is fixed when a task comes. */
    private record Sender(Object party, Object self) {}

    private record Task(Sender sender, int weight, Runnable action) {}

    private final Executor threads;
    private final int mostTurns;
    private final long turnNs;
    private final long mostWeight;
    private final RoundRobin<Sender, Task> tasks = new RoundRobin<>(Sender::party);
    private final EqualParts<Sender> parts = new EqualParts<>(Sender::party);

    /** If there is one, it has the tasks in place of the rotation. */
    private @Nullable ArrivalOrder<Task> inOrder;

    private long leastInATurn;
    private boolean newestFirst;
    private long helping;
    private long helped;
    private long weight;
    private int turns;
    private long busySinceNs;

    /**
     * Makes an empty queue.
     *
     * @param mostTurns how many of {@code threads} it may use at once
     * @param mostWeight past this, it refuses senders that have more than an equal part of it waiting
     */
    public FairQueue(Executor threads, int mostTurns, Duration turn, long mostWeight) {
        this.threads = threads;
        this.mostTurns = mostTurns;
        this.turnNs = turn.toNanos();
        this.mostWeight = mostWeight;
    }

    /** A sender keeps its turn for so much weight, and so loses nothing by sending it in small tasks. */
    public synchronized FairQueue inHelpingsOf(long weightInATurn) {
        helping = weightInATurn;
        return this;
    }

    /**
     * Serves the oldest task first, as long as its sender has no more than {@code batch} waiting. A turn also takes that much
     * however long it lasts, since a thread that is short of a core gets few turns, and loses most of each.
     */
    public synchronized FairQueue oldestFirst(long batch) {
        inOrder = new ArrivalOrder<>(
                batch,
                Task::weight,
                List.of(task -> task.sender().party(), task -> task.sender().self()));
        leastInATurn = batch;
        return this;
    }

    /** A sender's latest task goes ahead of its others. */
    synchronized FairQueue newestFirst() {
        newestFirst = true;
        return this;
    }

    /** Returns false if the task is refused. */
    public boolean offer(Object from, int taskWeight, Runnable action) {
        Sender sender = new Sender(from instanceof Caller caller ? caller.party() : from, from);
        synchronized (this) {
            if (!hasRoom(sender, taskWeight)) {
                return false;
            }
            Task task = new Task(sender, taskWeight, action);
            if (inOrder != null) {
                inOrder.add(task);
            } else if (newestFirst) {
                tasks.addFirst(sender, task);
            } else {
                tasks.add(sender, task);
            }
            parts.add(sender, taskWeight);
            weight += taskWeight;
            if (turns == mostTurns) {
                return true;
            }
            if (turns++ == 0) {
                busySinceNs = System.nanoTime();
            }
        }
        threads.execute(this::takeTurn);
        return true;
    }

    /** How long it is since the queue was last empty. */
    public synchronized long behindNs() {
        return turns == 0 ? 0 : System.nanoTime() - busySinceNs;
    }

    /** Whether a task of this party would wait behind one of its own, or for the turns of so many others. */
    synchronized boolean wouldWait(Object party, int others) {
        return parts.hasPartyOf(new Sender(party, party)) || parts.parties() >= others;
    }

    private boolean hasRoom(Sender sender, int taskWeight) {
        if (weight + taskWeight <= mostWeight) {
            return true;
        }
        return parts.hasRoom(sender, taskWeight, mostWeight) && weight / MOST_OVERFILL < mostWeight;
    }

    private void takeTurn() {
        long startNs = System.nanoTime();
        long taken = 0;
        try {
            for (Task task = next(); task != null; ) {
                task.action().run();
                taken += task.weight();
                task = taken < leastInATurn || System.nanoTime() - startNs < turnNs ? next() : null;
            }
        } finally {
            if (needsAnotherTurn()) {
                threads.execute(this::takeTurn);
            }
        }
    }

    private synchronized @Nullable Task next() {
        if (isEmpty()) {
            return null;
        }
        Task task = inOrder != null ? inOrder.remove() : nextInRotation();
        weight -= task.weight();
        parts.remove(task.sender(), task.weight());
        helped = helped < helping && parts.hasPartyOf(task.sender()) ? helped : 0;
        return task;
    }

    private Task nextInRotation() {
        helped += tasks.element().weight();
        return tasks.remove(helped < helping);
    }

    private synchronized boolean needsAnotherTurn() {
        if (isEmpty()) {
            turns--;
        }
        return !isEmpty();
    }

    private boolean isEmpty() {
        return inOrder != null ? inOrder.isEmpty() : tasks.isEmpty();
    }
}
