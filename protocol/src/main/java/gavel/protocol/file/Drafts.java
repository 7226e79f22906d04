package gavel.protocol.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;

/** The temporary files of {@link DurableFiles}. Each is named for its process, so that what a kill leaves can be told. */
public final class Drafts {
    private static final String SUFFIX = ".tmp";
    private static final String OWN_PREFIX = prefix(ProcessHandle.current());

    private Drafts() {}

    /** It is its owner's alone from the start. */
    static Path create(Path folder) throws IOException {
        return Files.createTempFile(folder, OWN_PREFIX, SUFFIX);
    }

    static boolean isDraft(Path file) {
        String name = String.valueOf(file.getFileName());
        return name.startsWith(".gavel") && name.endsWith(SUFFIX);
    }

    /** Deletes the drafts of processes that have ended, since a secret's draft is a copy that nobody knows of. */
    public static void removeAbandoned(Path folder) {
        if (!Presence.isFolder(folder)) {
            return;
        }
        try (DirectoryStream<Path> drafts = Files.newDirectoryStream(folder, Drafts::isDraft)) {
            for (Path draft : drafts) {
                String name = String.valueOf(draft.getFileName());
                if (ProcessHandle.allProcesses().map(Drafts::prefix).noneMatch(name::startsWith)) {
                    Files.deleteIfExists(draft);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** With the time of its start, since in a container every run has the same id. */
    private static String prefix(ProcessHandle process) {
        return ".gavel-" + process.pid() + "-"
                + process.info().startInstant().orElse(Instant.EPOCH).toEpochMilli() + "-";
    }
}
