package gavel.crypto.field;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import gavel.crypto.field.Field.Parity;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Gets the vector routines compiled on a thread of its own, and keeps them so. A routine is warm when a call allocates
 * nothing, which unlike a timing does not depend on how busy the machine is.
 *
 * <p>Vector code is fast only as C2 compiles it; otherwise every step allocates, and it is hundreds of times slower. So
 * a field has all of it in five routines. Each one takes and returns no vector and calls no helper, so that it needs no
 * inlining of ours; has no branch on data, and none that warming does not take, so that no input can deoptimise it; and
 * is longer than the 325 bytes that C2 will inline, so that its one compiled copy serves every caller, however cold.
 *
 * <p>The JVM discards compiled code that has not run for some collections. So the thread goes on calling each routine
 * once a second. If one is cold all the same, work returns to longs until it is warm again.
 */
final class Warmer {
    static final Warmer INSTANCE = new Warmer(() -> routines(vectorField(1)));
    static final Warmer HASHES = new Warmer(ShortHashes::routines);
    static final String THREAD_NAME = "gavel-vector-warmer";

    /** A process that never asked for vectors gets them after this many operations that could have used them. */
    private static final int OPERATIONS_BEFORE_SELF_START = 20_000;

    /** Enough calls for C2 to queue a method; more only waste CPU while it waits its turn. */
    private static final int CALLS_TO_QUEUE = 6_000;

    /** The JVM drops a queued method that goes 50 ms without a call. */
    private static final Duration COLD_PAUSE = Duration.ofMillis(10);

    private static final int CALLS_PER_PAUSE = 20;
    private static final Duration WARM_PAUSE = Duration.ofSeconds(1);

    /** An operation on one vector costs about what it does on one number in longs. */
    private static final int LEAST_VECTOR_COUNT = 2;

    private final Supplier<List<Runnable>> source;
    private final AtomicBoolean started = new AtomicBoolean();
    private final AtomicLong coldOperations = new AtomicLong();
    private volatile boolean warm;

    Warmer(Supplier<List<Runnable>> source) {
        this.source = source;
    }

    boolean vectorsPay(int count) {
        if (count < LEAST_VECTOR_COUNT) {
            return false;
        }
        if (!started.get() && coldOperations.addAndGet(count) > OPERATIONS_BEFORE_SELF_START) {
            start();
        }
        return warm;
    }

    void start() {
        if (started.compareAndSet(false, true)) {
            Thread.ofPlatform().name(THREAD_NAME).daemon().start(this::run);
        }
    }

    boolean isWarm() {
        return warm;
    }

    /** Compiled code can go on allocating for good, so only {@code warm} tells which arithmetic is in use. */
    int slowness() {
        return !warm ? 7 : WideField.MACHINE_WIDTH >= WideField.WIDTH ? 1 : 2;
    }

    private void run() {
        try {
            if (machineSuits() && ManagementFactory.getThreadMXBean() instanceof ThreadMXBean threads) {
                keepWarm(threads);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            warm = false;
        }
    }

    private void keepWarm(ThreadMXBean threads) throws InterruptedException {
        List<Runnable> routines = source.get();
        int calls = CALLS_TO_QUEUE;
        while (threads.isThreadAllocatedMemoryEnabled()) {
            List<Runnable> cold = routines.stream()
                    .filter(routine -> allocates(routine, threads))
                    .toList();
            warm = cold.isEmpty();
            if (warm) {
                calls = CALLS_TO_QUEUE;
                Thread.sleep(WARM_PAUSE);
            } else {
                for (int i = 0; i < calls; i++) {
                    cold.forEach(Runnable::run);
                }
                calls = CALLS_PER_PAUSE;
                Thread.sleep(COLD_PAUSE);
            }
        }
    }

    private static boolean allocates(Runnable routine, ThreadMXBean threads) {
        long beforeBytes = threads.getCurrentThreadAllocatedBytes();
        routine.run();
        return threads.getCurrentThreadAllocatedBytes() != beforeBytes;
    }

    /** Only for a machine that {@link #machineSuits suits}. */
    static Field<?> vectorField(int count) {
        return WideField.MACHINE_WIDTH >= WideField.WIDTH ? new WideField(count) : new NarrowField(count);
    }

    private static <E> List<Runnable> routines(Field<E> field) {
        E[] table = field.registers(Field.TABLE_ENTRIES);
        E zeros = field.register();
        E result = field.register();
        long[] stored = new long[Field.TABLE_ENTRIES * Limbs.COUNT];
        return List.of(
                inTurn(
                        () -> field.multiply(result, zeros, zeros),
                        () -> field.plusMinusProduct(result, null, zeros, 1, zeros, zeros),
                        () -> field.plusMinusProduct(result, result, zeros, 1, zeros, zeros)),
                inTurn(
                        () -> field.square(result, zeros),
                        () -> field.plusMinusSquare(result, null, zeros, 1, zeros),
                        () -> field.plusMinusSquare(result, result, zeros, 1, zeros)),
                () -> field.plusMinus(result, result, zeros, 1, zeros),
                () -> field.lookUp(result, table, stored, Parity.ODD),
                () -> field.lookUpStored(result, stored, 0, stored, Parity.ODD));
    }

    /** The ways through one routine. C2 would leave out a way that it had never seen taken. */
    private static Runnable inTurn(Runnable... ways) {
        AtomicLong calls = new AtomicLong();
        return () -> ways[Math.floorMod(calls.getAndIncrement(), ways.length)].run();
    }

    /** Whether there is a Vector API, a C2 to compile it, fused multiply-add, and vectors wide enough to beat longs. */
    static boolean machineSuits() {
        try {
            Class.forName("com.sun.management.HotSpotDiagnosticMXBean");
            HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
            if (vm == null
                    || !vm.getVMOption("UseFMA").getValue().equals("true")
                    || !vm.getVMOption("UseCompiler").getValue().equals("true")
                    || !vm.getVMOption("TieredStopAtLevel").getValue().equals("4")) {
                return false;
            }
            // Last, because a JVM that has loaded it cannot write an ahead-of-time cache.
            Class.forName("jdk.incubator.vector.DoubleVector");
            return WideField.MACHINE_WIDTH >= 4;
        } catch (ClassNotFoundException absent) {
            return false;
        }
    }
}
