package gavel.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Each flush leaves a blob file, which stays until its auction is archived. */
@EnabledOnOs(OS.LINUX)
class OpenFilesTest {
    private static final int FLUSHES = 600;

    private static final int MOST_OPEN = 512;

    @Test
    void aStoreWithEverMoreBlobFilesKeepsOnlySoManyOpen(@TempDir Path folder) throws IOException {
        try (Database database = new Database(folder)) {
            for (int row = 0; row < FLUSHES; row++) {
                byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(row).array();
                database.write(List.of(new Database.Put(key, new byte[4_000])), false);
                database.flush();
            }
            AtomicInteger rows = new AtomicInteger();
            database.scan(new byte[0], (_, value) -> rows.addAndGet(value.length == 4_000 ? 1 : 0));

            assertThat(rows).hasValue(FLUSHES);
            assertThat(blobFiles(folder, folder)).isEqualTo(FLUSHES);
            assertThat(blobFiles(Path.of("/proc/self/fd"), folder)).isBetween(1L, (long) MOST_OPEN);
        }
    }

    private static long blobFiles(Path listed, Path folder) throws IOException {
        Path store = folder.toRealPath();
        try (Stream<Path> files = Files.list(listed)) {
            return files.map(OpenFilesTest::target)
                    .filter(file -> file.startsWith(store) && file.toString().endsWith(".blob"))
                    .count();
        }
    }

    /** A socket has none, and nor has a file that was closed meanwhile. */
    private static Path target(Path link) {
        try {
            return link.toRealPath();
        } catch (IOException _) {
            return link;
        }
    }
}
