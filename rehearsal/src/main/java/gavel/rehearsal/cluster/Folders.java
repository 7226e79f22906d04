package gavel.rehearsal.cluster;

import gavel.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Copying and deleting whole folders. */
public final class Folders {
    private Folders() {}

    /** Makes {@code to} a copy of {@code from}, without its sockets. */
    public static void copy(Path from, Path to) throws IOException {
        for (Path old : walk(to).stream().skip(1).toList().reversed()) {
            Files.delete(old);
        }
        Files.createDirectories(to);
        for (Path path : walk(from).stream()
                .skip(1)
                .filter(it -> Files.isDirectory(it) || Files.isRegularFile(it))
                .toList()) {
            Path copy = Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            // Keys that were copied to a host must outlast a power cut there.
            if (!Files.isDirectory(copy)) {
                DurableFiles.sync(copy);
            }
            DurableFiles.syncFolder(DurableFiles.parent(copy));
        }
    }

    public static void delete(Path dir) throws IOException {
        for (Path path : walk(dir).reversed()) {
            Files.delete(path);
        }
    }

    /** Makes a folder, and refuses one that holds anything, so that nothing of the user's is overwritten. */
    public static void createEmpty(Path dir) throws IOException {
        if (walk(Files.createDirectories(dir)).size() > 1) {
            throw new IllegalArgumentException(dir + " is not empty");
        }
    }

    /** The folder and everything in it, parents first. */
    public static List<Path> walk(Path dir) throws IOException {
        if (!Files.exists(dir)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(dir)) {
            return paths.toList();
        }
    }
}
