package gavel.rehearsal.cluster;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** SIGSTOP and SIGCONT, which the JDK cannot send. Slowing a process takes many a second, too many to fork for. */
@SuppressWarnings("restricted")
final class Signals {
    private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
    private static final int SIGSTOP = LINUX ? 19 : 17;
    private static final int SIGCONT = LINUX ? 18 : 19;
    private static final MethodHandle KILL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
                    FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

    private Signals() {}

    static void setStopped(Process process, boolean stopped) {
        try {
            // A dead process's id may be someone else's by now.
            if (process.isAlive()
                    && (int) KILL.invokeExact((int) process.pid(), stopped ? SIGSTOP : SIGCONT) != 0
                    && ProcessHandle.of(process.pid()).isPresent()) {
                throw new IllegalStateException("cannot signal process " + process.pid());
            }
        } catch (RuntimeException e) {
            throw e;
        } catch (Throwable e) {
            throw new AssertionError("kill(2) does not throw", e);
        }
    }
}
