package gavel.sim;

import gavel.sim.check.Invariant;
import gavel.sim.check.Violation;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Gives up on a day that spins. It counts CPU time, so that a busy machine fails no day. */
final class CpuLimit {
    private CpuLimit() {}

    /**
     * Runs the work on a thread of its own. Past the limit it interrupts that thread and leaves it behind.
     *
     * @throws Violation past the limit, with the place where the work was as its cause
     */
    static <T> T call(Duration limit, Callable<T> work) {
        FutureTask<T> task = new FutureTask<>(work);
        Thread thread = Thread.ofPlatform().daemon().name("simulated-day").start(task);
        try {
            while (!thread.join(limit.dividedBy(10))) {
                if (ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()) > limit.toNanos()) {
                    Exception place = new Exception("the day was here");
                    place.setStackTrace(thread.getStackTrace());
                    throw new Violation(
                            Invariant.PROGRESS, "the day used more than " + limit.toSeconds() + " s of CPU", place);
                }
            }
            return task.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException("the simulator itself failed", e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("the simulation was interrupted", e);
        } finally {
            thread.interrupt();
        }
    }
}
