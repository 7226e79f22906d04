package gavel.oracle.time;

import static gavel.oracle.time.Simulation.current;

import java.io.FileDescriptor;
import java.nio.channels.FileChannel;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The JDK's clocks, timed waits, threads and randomness, as a {@link Simulation} has them. */
public final class JdkStandIns {
    private JdkStandIns() {}

    private interface Wait<T> {
        T get() throws InterruptedException, ExecutionException;
    }

    @Replaces(System.class)
    public static long nanoTime() {
        return current().clocks.stopwatchNs();
    }

    @Replaces(Instant.class)
    public static Instant now() {
        return Instant.EPOCH.plusNanos(current().clocks.wallNs());
    }

    @Replaces(Thread.class)
    public static void sleep(Duration time) throws InterruptedException {
        CountDownLatch woken = new CountDownLatch(1);
        var _ = current().after(time.toNanos(), woken::countDown);
        woken.await();
    }

    @Replaces(Thread.class)
    public static void sleep(long ms) throws InterruptedException {
        sleep(Duration.ofMillis(ms));
    }

    @Replaces(CountDownLatch.class)
    public static boolean await(CountDownLatch latch, long time, TimeUnit unit)
            throws InterruptedException, ExecutionException {
        try {
            return within(unit.toNanos(time), () -> {
                latch.await();
                return true;
            });
        } catch (TimeoutException _) {
            return false;
        }
    }

    @Replaces(CompletionService.class)
    public static <T> @Nullable Future<T> poll(CompletionService<T> tasks, long time, TimeUnit unit)
            throws InterruptedException, ExecutionException {
        try {
            return within(unit.toNanos(time), tasks::take);
        } catch (TimeoutException _) {
            return null;
        }
    }

    @Replaces(CompletableFuture.class)
    public static <T> T get(CompletableFuture<T> future, long time, TimeUnit unit)
            throws InterruptedException, ExecutionException, TimeoutException {
        return within(unit.toNanos(time), future::get);
    }

    @Replaces(CompletableFuture.class)
    public static <T> CompletableFuture<T> orTimeout(CompletableFuture<T> future, long time, TimeUnit unit) {
        return unlessDone(future, unit.toNanos(time), () -> future.completeExceptionally(new TimeoutException()));
    }

    @Replaces(CompletableFuture.class)
    public static <T> CompletableFuture<T> completeOnTimeout(
            CompletableFuture<T> future, T value, long time, TimeUnit unit) {
        return unlessDone(future, unit.toNanos(time), () -> future.complete(value));
    }

    @Replaces(Thread.Builder.OfPlatform.class)
    public static ThreadFactory factory(Thread.Builder.OfPlatform builder) {
        return current();
    }

    /** An idle worker would wait by the real clock. */
    @Replaces(ThreadPoolExecutor.class)
    public static ThreadPoolExecutor constructed(ThreadPoolExecutor pool) {
        pool.setKeepAliveTime(0, TimeUnit.SECONDS);
        return pool;
    }

    /** It has no state of its own, since a static one would carry that from one simulation into the next. */
    @Replaces(SecureRandom.class)
    public static SecureRandom constructed(SecureRandom real) {
        return new SecureRandom() {
            @Override
            public void nextBytes(byte[] bytes) {
                current().simulation().random.nextBytes(bytes);
            }
        };
    }

    @Replaces(IntStream.class)
    public static IntStream parallel(IntStream stream) {
        return stream;
    }

    @Replaces(List.class)
    public static <T> Stream<T> parallelStream(List<T> list) {
        return list.stream();
    }

    @Replaces(Set.class)
    public static <T> Stream<T> parallelStream(Set<T> set) {
        return set.stream();
    }

    @Replaces(Collection.class)
    public static <T> Stream<T> parallelStream(Collection<T> collection) {
        return collection.stream();
    }

    /** No simulated machine loses power. */
    @Replaces(FileChannel.class)
    public static void force(FileChannel file, boolean metadata) {}

    @Replaces(FileDescriptor.class)
    public static void sync(FileDescriptor file) {}

    private static <T> CompletableFuture<T> unlessDone(CompletableFuture<T> future, long delayNs, Runnable action) {
        Runnable cancel = current().after(delayNs, action);
        var _ = future.whenComplete((_, _) -> cancel.run());
        return future;
    }

    private static <T> T within(long timeNs, Wait<T> wait)
            throws InterruptedException, ExecutionException, TimeoutException {
        Thread waiter = Thread.currentThread();
        AtomicBoolean late = new AtomicBoolean();
        Runnable cancel = current().after(timeNs, () -> {
            if (!late.getAndSet(true)) {
                waiter.interrupt();
            }
        });
        try {
            return wait.get();
        } catch (InterruptedException e) {
            if (late.get()) {
                throw new TimeoutException();
            }
            throw e;
        } finally {
            cancel.run();
            if (late.getAndSet(true)) {
                var _ = Thread.interrupted();
            }
        }
    }
}
