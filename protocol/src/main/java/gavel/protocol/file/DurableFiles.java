package gavel.protocol.file;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Writes that a crash leaves either whole or undone. Each makes the folders that it needs. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Writes a file that anyone may read, replacing any that is there. */
    public static void write(Path file, byte[] content) {
        put(file, List.of(content).iterator(), "rw-r--r--", true);
    }

    /** Writes a file that only its owner may read, replacing any that is there. */
    public static void writeSecret(Path file, byte[] content) {
        writeSecret(file, List.of(content).iterator());
    }

    /** The same for content that is made as it is written. */
    public static void writeSecret(Path file, Iterator<byte[]> parts) {
        put(file, parts, "rw-------", true);
    }

    /** Like {@link #writeSecret}, but fails if the file exists: a key that is written over is lost for good. */
    public static void createSecret(Path file, byte[] content) {
        put(file, List.of(content).iterator(), "rw-------", false);
    }

    /** Replaces none until the disk holds all, so a full one changes nothing. Each keeps its owner, which may be a service. */
    static void replaceSecrets(Map<Path, byte[]> contents) throws IOException {
        Map<Path, Path> filesByDraft = new LinkedHashMap<>();
        try {
            for (Map.Entry<Path, byte[]> content : contents.entrySet()) {
                Path file = replaced(content.getKey());
                // A draft that a crash has left may be a plain key.
                Drafts.removeAbandoned(parent(file));
                Path draft = Drafts.create(parent(file));
                filesByDraft.put(draft, file);
                fill(draft, List.of(content.getValue()).iterator(), "rw-------");
                if (!Files.getOwner(draft).equals(Files.getOwner(file))) {
                    Files.setOwner(draft, Files.getOwner(file));
                }
            }
            for (Map.Entry<Path, Path> move : filesByDraft.entrySet()) {
                Files.move(move.getKey(), move.getValue(), StandardCopyOption.ATOMIC_MOVE);
            }
            for (Path file : filesByDraft.values()) {
                syncFolder(parent(file));
            }
        } finally {
            for (Path draft : filesByDraft.keySet()) {
                Files.deleteIfExists(draft);
            }
        }
    }

    /** Makes a file's content durable. Windows does that only for a file that is open for writing. */
    public static void sync(Path file) throws IOException {
        force(file, StandardOpenOption.WRITE);
    }

    /** Makes a folder's list of names durable. Java cannot open a folder on Windows, where NTFS journals the names. */
    public static void syncFolder(Path folder) throws IOException {
        if (folder.getFileSystem().supportedFileAttributeViews().contains("posix")) {
            force(folder, StandardOpenOption.READ);
        }
    }

    private static void force(Path path, StandardOpenOption access) throws IOException {
        try (FileChannel channel = FileChannel.open(path, access)) {
            channel.force(true);
        }
    }

    /** Makes a folder and those above it, durably. */
    public static void createFolder(Path folder) throws IOException {
        if (!Presence.isFolder(folder)) {
            createFolder(parent(folder));
            Files.createDirectories(folder);
            syncFolder(parent(folder));
        }
    }

    public static Path parent(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent(), "the root has no parent");
    }

    /** The file that a write to this name replaces, behind any links. Throws if that is a pipe, a device or a folder. */
    public static Path replaced(Path name) throws IOException {
        if (Files.notExists(name, LinkOption.NOFOLLOW_LINKS)) {
            return name;
        }
        if (!Files.readAttributes(name, BasicFileAttributes.class).isRegularFile()) {
            throw new FileSystemException(name.toString(), null, "it is not an ordinary file");
        }
        return name.toRealPath();
    }

    /** Gives a draft a name that nothing has, in one step. A rename would replace a file made a moment before. */
    private static void publish(Path draft, Path file) throws IOException {
        try {
            Files.createLink(file, draft);
        } catch (FileAlreadyExistsException taken) {
            throw taken;
        } catch (FileSystemException | UnsupportedOperationException noLinks) {
            // As on a FAT memory stick. A crash between these two leaves an empty file, and still replaces nothing.
            Files.move(draft, Files.createFile(file), StandardCopyOption.ATOMIC_MOVE);
        }
        Files.deleteIfExists(draft);
    }

    private static void fill(Path draft, Iterator<byte[]> parts, String permissions) throws IOException {
        try (OutputStream out = Files.newOutputStream(draft)) {
            while (parts.hasNext()) {
                out.write(parts.next());
            }
        }
        var view = Files.getFileAttributeView(draft, PosixFileAttributeView.class);
        if (view != null) {
            view.setPermissions(PosixFilePermissions.fromString(permissions));
        }
        sync(draft);
    }

    private static void put(Path name, Iterator<byte[]> parts, String permissions, boolean replace) {
        try {
            Path file = replace ? replaced(name) : name;
            Path folder = parent(file);
            createFolder(folder);
            Path draft = Drafts.create(folder);
            try {
                fill(draft, parts, permissions);
                if (replace) {
                    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
                } else {
                    publish(draft, file);
                }
                syncFolder(folder);
            } finally {
                Files.deleteIfExists(draft);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
