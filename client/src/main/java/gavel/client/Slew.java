package gavel.client;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Optional;

/** What a time service has added to the stopwatch. Linux shows that by a clock which nothing slews, and which Java has no call for. */
public final class Slew {
    private static final int CLOCK_MONOTONIC_RAW = 4;
    private static final Duration AT_ONCE = Duration.ofMillis(10);

    private static final Optional<MethodHandle> GET_TIME =
            System.getProperty("os.name").equals("Linux") ? Optional.of(link()) : Optional.empty();

    private Slew() {}

    /** Only the difference between two figures of one start of the machine means anything. It is empty on other systems. */
    public static Optional<Long> ns() {
        return GET_TIME.map(Slew::ns);
    }

    private static long ns(MethodHandle getTime) {
        while (true) {
            long stopwatchNs = System.nanoTime();
            long rawNs = rawNs(getTime);
            if (System.nanoTime() - stopwatchNs < AT_ONCE.toNanos()) {
                return stopwatchNs - rawNs;
            }
        }
    }

    private static long rawNs(MethodHandle getTime) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment time = arena.allocate(JAVA_LONG, 2);
            getTime.invokeExact(CLOCK_MONOTONIC_RAW, time);
            return Duration.ofSeconds(time.getAtIndex(JAVA_LONG, 0), time.getAtIndex(JAVA_LONG, 1))
                    .toNanos();
        } catch (Throwable e) {
            throw new IllegalStateException("clock_gettime(2) could not be called", e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle link() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("clock_gettime"), FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS));
    }
}
