package gavel.protocol.file;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
    private static final int RIVALS = 8;

    @Test
    void ofSeveralThatCreateOneSecretAtOnceExactlyOneSucceeds(@TempDir Path folder) throws Exception {
        try (ExecutorService threads = Executors.newFixedThreadPool(RIVALS)) {
            for (int round = 0; round < 100; round++) {
                Path file = folder.resolve(round + "/key");
                CyclicBarrier together = new CyclicBarrier(RIVALS);
                List<Callable<Boolean>> rivals = IntStream.range(0, RIVALS)
                        .<Callable<Boolean>>mapToObj(rival -> () -> {
                            together.await();
                            return created(file, rival);
                        })
                        .toList();
                List<Boolean> won = threads.invokeAll(rivals).stream()
                        .map(Future::resultNow)
                        .toList();

                assertThat(won).containsOnlyOnce(true);
                assertThat(Files.readAllBytes(file)).containsExactly(won.indexOf(true));
                assertThat(DurableFiles.parent(file).toFile().list()).containsExactly("key");
            }
        }
    }

    @Test
    void filesAreStoredWhereAFolderCannotBeOpened() throws Exception {
        try (FileSystem windows = Jimfs.newFileSystem(Configuration.windows())) {
            Path file = windows.getPath("C:", "hydro", "key-1.json");
            DurableFiles.createSecret(file, new byte[] {1});
            DurableFiles.writeSecret(file, new byte[] {2});
            assertThat(Files.readAllBytes(file)).containsExactly(2);
        }
    }

    private static boolean created(Path file, int content) {
        try {
            DurableFiles.createSecret(file, new byte[] {(byte) content});
            return true;
        } catch (UncheckedIOException e) {
            assertThat(e).hasCauseInstanceOf(FileAlreadyExistsException.class);
            return false;
        }
    }
}
