package gavel.client.trader;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file lock belongs to a process, so each test starts another. */
class FolderLockTest {
    @TempDir
    Path home;

    @Test
    void aProcessThatStandsStillWithTheLockHoldsNobodyUp() {
        beside("stands", () -> lock(home, "a").hold(() -> {}));
    }

    @Test
    void oneThatWorksForLongerThanThatTakesToNoticeIsWaitedFor() {
        beside(
                "works",
                () -> lock(home, "a")
                        .hold(() -> assertThat(home.resolve("done")).exists()));
    }

    @Test
    void twoThatEachWaitForTheOthersFolderAreNoDeadlock() {
        lock(home, "b")
                .hold(() -> beside("waits", () -> {
                    // The kernel fails whichever of the two begins to wait last.
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(300));
                    lock(home, "a").hold(() -> {});
                }));
    }

    private void beside(String role, Runnable work) {
        try {
            Process other = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-cp",
                            System.getProperty("java.class.path"),
                            Other.class.getName(),
                            role,
                            home.toString())
                    .start();
            try {
                assertThat(other.inputReader().readLine()).isEqualTo("holding");
                assertThat(CompletableFuture.runAsync(work, Thread::startVirtualThread))
                        .succeedsWithin(1, TimeUnit.MINUTES);
            } finally {
                other.destroyForcibly();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static FolderLock lock(Path home, String account) {
        return new FolderLock(home.resolve(account));
    }

    /** Holds the folder "a". */
    @SuppressWarnings("SystemOut")
    static final class Other {
        private Other() {}

        public static void main(String[] words) throws IOException {
            Path home = Path.of(words[1]);
            if (words[0].equals("works")) {
                lock(home, "a").hold(() -> work(home));
                return;
            }
            try (FileChannel a = open(home, "a");
                    FileChannel b = open(home, "b")) {
                a.lock();
                System.out.println("holding");
                if (words[0].equals("waits")) {
                    b.lock();
                }
                var _ = System.in.read();
            }
        }

        private static void work(Path home) {
            try {
                System.out.println("holding");
                Thread.sleep(3_000);
                Files.createFile(home.resolve("done"));
            } catch (IOException | InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }

        private static FileChannel open(Path home, String account) throws IOException {
            Path file = Files.createDirectories(home.resolve(account)).resolve("lock");
            return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        }
    }
}
