package gavel.client.clock;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Measures what a time service adds to this machine's stopwatch, against {@code CLOCK_MONOTONIC_RAW}, which none can slew. Windows has
 * no such call, and does not slew its stopwatch.
 */
public final class Slew {
    /** On Linux and on macOS. */
    private static final int MONOTONIC_RAW = 4;

    /** The thread can be paused between two readings. */
    private static final long CLOSE_NS = 1_000_000;

    /** Linking is slow, and a command has ended by then. So much of a slew is a quarter of a second at most. */
    private static final CompletableFuture<Optional<Slew>> METER =
            CompletableFuture.supplyAsync(Slew::link, CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS));

    private final MethodHandle getTime;
    private final long firstLeadNs;

    private Slew(MethodHandle getTime) {
        this.getTime = getTime;
        this.firstLeadNs = leadNs();
    }

    /** Since about the first call. It is negative if the stopwatch has been held back. */
    public static long gainedNs() {
        return METER.getNow(Optional.empty())
                .map(meter -> meter.leadNs() - meter.firstLeadNs)
                .orElse(0L);
    }

    private static Optional<Slew> link() {
        Linker linker = Linker.nativeLinker();
        FunctionDescriptor type = FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS);
        return linker.defaultLookup()
                .find("clock_gettime")
                .map(function -> new Slew(linker.downcallHandle(function, type, Linker.Option.critical(true))));
    }

    private long leadNs() {
        MemorySegment time = MemorySegment.ofArray(new long[2]);
        long beforeNs;
        do {
            beforeNs = System.nanoTime();
            try {
                var _ = (int) getTime.invokeExact(MONOTONIC_RAW, time);
            } catch (Throwable e) {
                throw new IllegalStateException("clock_gettime(2) could not be called", e);
            }
        } while (System.nanoTime() - beforeNs > CLOSE_NS);
        return beforeNs - TimeUnit.SECONDS.toNanos(time.getAtIndex(JAVA_LONG, 0)) - time.getAtIndex(JAVA_LONG, 1);
    }
}
