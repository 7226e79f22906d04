package gavel.protocol.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/**
 * Whether a file is there. {@code Files.exists} and its kin also say no after an I/O error or without permission, and
 * a caller would then start afresh or throw data away. These throw if they cannot tell. They follow links.
 */
public final class Presence {
    private Presence() {}

    public static boolean exists(Path path) {
        return look(path).isPresent();
    }

    public static boolean isFolder(Path path) {
        return look(path).filter(BasicFileAttributes::isDirectory).isPresent();
    }

    public static boolean isFile(Path path) {
        return look(path).filter(BasicFileAttributes::isRegularFile).isPresent();
    }

    /** It is 0 for a file that is gone. */
    public static long size(Path path) {
        return look(path).map(BasicFileAttributes::size).orElse(0L);
    }

    /** Whether one path is the other or lies under it, links resolved. Neither need exist yet. */
    public static boolean isWithin(Path path, Path folder) {
        return resolved(path).startsWith(resolved(folder));
    }

    private static Path resolved(Path path) {
        try {
            return path.toRealPath();
        } catch (NoSuchFileException _) {
            return resolved(DurableFiles.parent(path))
                    .resolve(String.valueOf(path.getFileName()))
                    .normalize();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Optional<BasicFileAttributes> look(Path path) {
        try {
            return Optional.of(Files.readAttributes(path, BasicFileAttributes.class));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
