package gavel.node.host;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;

/** Who goes first on full cores. It lowers one thread's share of the processor. Thread.setPriority does nothing on Linux. */
public final class Niceness {
    /** For the threads that take bids and give receipts. Only those that a tick passes through come before them. */
    public static final int BIDS = 4;

    public static final int OPENING = BIDS + 3;

    /** Handshakes too. At the niceness of spare time, a newcomer could not get in while the cores were full. */
    public static final int READS = BIDS + 4;

    /** Not the highest there is: a collection waits for every thread, so none may be starved for long. */
    public static final int SPARE_TIME = BIDS + 10;

    private static final int PRIO_PROCESS = 0;

    private Niceness() {}

    /** Only Linux keeps a niceness for each thread, so elsewhere this does nothing. */
    public static void raise(int steps) {
        if (steps != 0 && isLinux()) {
            call("nice", steps);
        }
    }

    /** Sets it for threads that the JVM runs itself, by the start of their names. One that ends meanwhile is passed over. */
    public static void setFor(String name, int niceness) {
        try (var threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            threads.forEach(thread -> setIfNamed(thread, name, niceness));
        } catch (IOException | DirectoryIteratorException _) {
            // Only Linux has that folder.
        }
    }

    private static void setIfNamed(Path thread, String name, int niceness) {
        try {
            if (Files.readString(thread.resolve("comm")).startsWith(name)) {
                call("setpriority", PRIO_PROCESS, Integer.parseInt(String.valueOf(thread.getFileName())), niceness);
            }
        } catch (IOException _) {
            // It has ended.
        }
    }

    private static boolean isLinux() {
        return System.getProperty("os.name").equals("Linux");
    }

    private static void call(String function, Object... ints) {
        Linker linker = Linker.nativeLinker();
        MemoryLayout[] layouts = Collections.nCopies(ints.length, JAVA_INT).toArray(MemoryLayout[]::new);
        try {
            var _ = linker.downcallHandle(
                            linker.defaultLookup().findOrThrow(function), FunctionDescriptor.of(JAVA_INT, layouts))
                    .invokeWithArguments(ints);
        } catch (Throwable e) {
            throw new IllegalStateException(function + "(2) could not be called", e);
        }
    }
}
