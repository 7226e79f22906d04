package gavel.oracle.time;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/** All that the simulation needs of the JDK's internals. It takes {@code --add-opens=java.base/java.lang}. */
final class VirtualThreads {
    private VirtualThreads() {}

    static ThreadFactory scheduledBy(Executor scheduler) {
        try {
            Constructor<?> builder = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
            builder.setAccessible(true);
            return ((Thread.Builder) builder.newInstance(scheduler)).factory();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK's virtual threads take no scheduler", e);
        }
    }

    /** @param task one that the scheduler was given */
    static Thread runBy(Runnable task) {
        try {
            Field thread = task.getClass().getDeclaredFields()[0];
            thread.setAccessible(true);
            return (Thread) thread.get(task);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK's tasks do not name their threads", e);
        }
    }
}
