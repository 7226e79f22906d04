package gavel.node.peer;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Passes tasks to a shared thread one at a time, so that its other work never waits behind more than one of them. */
final class SerialExecutor implements Executor {
    private final Executor shared;
    /** The first is with the shared thread. */
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    SerialExecutor(Executor shared) {
        this.shared = shared;
    }

    @Override
    public void execute(Runnable task) {
        if (add(task)) {
            shared.execute(this::runFirst);
        }
    }

    private void runFirst() {
        first().run();
        if (removeFirst()) {
            shared.execute(this::runFirst);
        }
    }

    /** Returns whether it is the only one. */
    private synchronized boolean add(Runnable task) {
        tasks.add(task);
        return tasks.size() == 1;
    }

    private synchronized Runnable first() {
        return tasks.element();
    }

    /** Returns whether any is left. */
    private synchronized boolean removeFirst() {
        tasks.remove();
        return !tasks.isEmpty();
    }
}
