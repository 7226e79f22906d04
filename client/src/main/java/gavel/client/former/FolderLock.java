package gavel.client.former;

import gavel.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Lets one thread of one process at a time work on an account's bids. It covers every auction, because they all draw on
 * the same funds.
 */
final class FolderLock {
    /** A file lock belongs to the whole process, so all its threads that use a folder must share one of these. */
    private static final Map<Path, FolderLock> BY_FOLDER = new ConcurrentHashMap<>();

    private final Path folder;
    private boolean held;
    private long holds;

    private FolderLock(Path folder) {
        this.folder = folder;
    }

    static FolderLock of(Path folder) {
        try {
            DurableFiles.createFolder(folder);
            return BY_FOLDER.computeIfAbsent(folder.toRealPath(), FolderLock::new);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean isHeldHere() {
        return Thread.holdsLock(this);
    }

    /** Counts the times that it was taken. While the count is the same, no other process has changed the folder. */
    long holds() {
        return holds;
    }

    /** Calls may nest. */
    synchronized <T> T holding(Supplier<T> work) {
        if (held) {
            return work.get();
        }
        try (FileChannel file =
                FileChannel.open(folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            file.lock();
            held = true;
            holds++;
            return work.get();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            held = false;
        }
    }
}
