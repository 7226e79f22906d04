package gavel.node.watch;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stands between a validator's threads and its log. A write to a pipe that nobody reads never returns, so only this
 * class's own thread makes one. What does not fit in the queue meanwhile is dropped, and the log later says how much.
 */
public final class LogQueue extends OutputStream {
    static final int MOST_LINES = 4096;

    private static final Duration LAST_WAIT = Duration.ofSeconds(2);

    private final PrintStream log;
    private final AtomicLong dropped = new AtomicLong();
    private final ThreadPoolExecutor writer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MOST_LINES),
            Thread.ofPlatform().name("log").daemon().factory(),
            (_, _) -> dropped.incrementAndGet());

    LogQueue(PrintStream log) {
        this.log = log;
        writer.prestartCoreThread();
    }

    /** Puts one in front of the standard error, for the rest of this JVM's life. */
    public static void install() {
        LogQueue queue = new LogQueue(System.err);
        System.setErr(new PrintStream(queue, false, System.err.charset()));
        Runtime.getRuntime().addShutdownHook(new Thread(queue::close));
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
        byte[] line = Arrays.copyOfRange(bytes, from, from + length);
        writer.execute(() -> {
            log.writeBytes(line);
            if (writer.getQueue().isEmpty() && dropped.get() > 0) {
                log.println(dropped.getAndSet(0) + " lines were dropped, because nothing was reading this log");
            }
            log.flush();
        });
    }

    /** Gives the last lines a moment, since they say why the process stops. */
    @Override
    public void close() {
        writer.shutdown();
        try {
            var _ = writer.awaitTermination(LAST_WAIT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
