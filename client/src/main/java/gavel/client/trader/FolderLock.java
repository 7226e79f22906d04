package gavel.client.trader;

import gavel.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Lets one thread of one process at a time add to a folder's outboxes. */
final class FolderLock {
    /** A file lock belongs to the whole process, so all its threads that use a folder must share one of these. */
    private static final Map<Path, FolderLock> BY_FOLDER = new ConcurrentHashMap<>();

    private final Path folder;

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

    synchronized void hold(Runnable work) {
        try (FileChannel file =
                FileChannel.open(folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            file.lock();
            work.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
