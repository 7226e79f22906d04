package gavel.rehearsal.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** A new folder that is deleted when it is closed, or when this process is asked to stop. */
public final class ScratchFolder implements AutoCloseable {
    private static final int TRIES = 20;

    private final Path dir;
    private final Thread atExit = new Thread(this::delete);

    public ScratchFolder(Path parent) throws IOException {
        dir = Files.createTempDirectory(Files.createDirectories(parent), "gavel-");
        Runtime.getRuntime().addShutdownHook(atExit);
    }

    public Path dir() {
        return dir;
    }

    @Override
    public void close() {
        delete();
        Runtime.getRuntime().removeShutdownHook(atExit);
    }

    /** Shutdown hooks run together, so validators may still be writing here at first. */
    private void delete() {
        for (int tried = 1; Files.exists(dir); tried++) {
            try {
                Folders.delete(dir);
            } catch (IOException | UncheckedIOException e) {
                if (tried == TRIES) {
                    throw new IllegalStateException("cannot delete " + dir, e);
                }
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            }
        }
    }
}
