package gavel.oracle.play;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** A folder that lasts for one history, since a long run would fill the disk before its test ended. */
public record Scratch(Path path) implements AutoCloseable {
    private interface Visit {
        void to(Path file) throws IOException;
    }

    public Scratch() {
        this(newFolder(Path.of(System.getProperty("java.io.tmpdir"))));
    }

    /** Makes a copy beside a folder. */
    static Path copy(Path from) {
        Path to = newFolder(from.getParent()).resolve("copy");
        walk(from, Comparator.naturalOrder(), file -> Files.copy(file, to.resolve(from.relativize(file))));
        return to;
    }

    @Override
    public void close() {
        walk(path, Comparator.reverseOrder(), Files::delete);
    }

    private static Path newFolder(Path parent) {
        try {
            return Files.createTempDirectory(parent, "gavel-oracle");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void walk(Path folder, Comparator<Path> order, Visit visit) {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.sorted(order).toList()) {
                visit.to(file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
