package gavel.cli.daily;

import gavel.protocol.Cluster;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.Presence;
import gavel.wire.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** The output folder. What is published there appears whole, by one rename, and is never replaced. */
final class Shelf {
    static final String PUBLIC = "public";
    static final String EVIDENCE = "evidence";
    static final String AUDITS = "audits";

    private static final int TAG_DIGITS = 12;
    private static final Pattern OF_A_CLUSTER = Pattern.compile("(?:chain|\\.before)-(\\p{XDigit}{12})(?:\\.json)?");

    /** A file system commits together the syncs that wait together. */
    private static final int SYNCS_AT_ONCE = 64;

    /** Fills an empty folder. */
    interface Work {
        void fill(Path draft) throws IOException;
    }

    private final Path root;
    private final Cluster cluster;

    Shelf(Path root, Cluster cluster) {
        this.root = root;
        this.cluster = cluster;
    }

    /** The start of an id, which tells folders and files of one name apart. */
    static String tag(Digest id) {
        return id.toString().substring(0, TAG_DIGITS);
    }

    /** Everything here goes by an auction's name, which only a cluster and its heirs never use twice. */
    void requireOwn() {
        List<String> clusters = Stream.of(chain(), earlierFile())
                .map(DurableFiles::parent)
                .filter(Presence::isFolder)
                .flatMap(folder -> FileUtils.listFiles(folder.toFile(), null, false).stream())
                .map(file -> OF_A_CLUSTER.matcher(file.getName()))
                .filter(Matcher::matches)
                .map(name -> name.group(1))
                .toList();
        if (!clusters.isEmpty()
                && Stream.concat(Stream.of(cluster.id()), cluster.roster().predecessor().stream())
                        .map(Shelf::tag)
                        .noneMatch(clusters::contains)) {
            throw new IllegalArgumentException(
                    "%s has the auctions of another cluster, whose id begins with %s. Give --out a new folder"
                            .formatted(root, clusters.getFirst()));
        }
    }

    Path chain() {
        return at(AUDITS, "chain-" + tag(cluster.id()) + ".json");
    }

    Path at(String kind, String name) {
        return root.resolve(kind).resolve(name);
    }

    /** After this, the auction's folders may be moved away. */
    boolean isDone(String name) {
        return Presence.exists(at("done", name));
    }

    void markDone(String name, Digest auction) {
        FileUtils.deleteQuietly(unpublished(name).toFile());
        DurableFiles.write(at("done", name), (auction + "\n").getBytes(StandardCharsets.UTF_8));
    }

    /** The ids of the auctions that had settled when this folder was first used for the cluster, and that it leaves out. */
    Optional<Set<String>> earlier() {
        try {
            return Presence.exists(earlierFile())
                    ? Optional.of(Set.copyOf(Files.readAllLines(earlierFile())))
                    : Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void keepEarlier(Set<String> ids) {
        if (!Presence.exists(earlierFile())) {
            DurableFiles.write(earlierFile(), String.join("\n", ids).getBytes(StandardCharsets.UTF_8));
        }
    }

    private Path earlierFile() {
        return at("done", ".before-" + tag(cluster.id()));
    }

    /** Runs the audits, unless another copy is at them, since each adds to the chain. The lock ends with the process. */
    void alone(Runnable work) throws IOException {
        DurableFiles.createFolder(root);
        try (FileChannel lock =
                FileChannel.open(root.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lock.tryLock() != null) {
                FileUtils.deleteDirectory(drafts().toFile());
                work.run();
            }
        } catch (OverlappingFileLockException _) {
            // The other copy is in this very process.
        }
    }

    /**
     * Whatever is not {@link #PUBLIC} is for the folder's owner alone. {@link #EVIDENCE} is only written while {@link #alone}. Any
     * copy may write the rest at any time, and the first to finish wins.
     */
    void publish(String kind, String name, Work work) throws IOException {
        Path drafts = kind.equals(EVIDENCE) ? drafts() : unpublished(name);
        DurableFiles.createFolder(root);
        Path draft = Files.createTempDirectory(Files.createDirectories(drafts), kind);
        try {
            work.fill(draft);
            try (Stream<Path> all = Files.walk(draft)) {
                all.gather(Gatherers.mapConcurrent(SYNCS_AT_ONCE, path -> finish(path, kind.equals(PUBLIC))))
                        .forEach(_ -> {});
            }
            Path folder = root.resolve(kind);
            DurableFiles.createFolder(folder);
            // Once it is done, its folders may have been moved away, and some of this draft deleted.
            if (!isDone(name)) {
                Files.move(draft, at(kind, name), StandardCopyOption.ATOMIC_MOVE);
            }
            DurableFiles.syncFolder(folder);
        } catch (IOException | RuntimeException e) {
            if (!Presence.exists(at(kind, name)) && !isDone(name)) {
                throw e;
            }
        } finally {
            FileUtils.deleteQuietly(draft.toFile());
        }
    }

    /** A paused copy may still write here, so what a killed one has left stays until the auction is done. */
    private Path unpublished(String name) {
        return root.resolve(".unpublished").resolve(name);
    }

    private Path drafts() {
        return root.resolve(".drafts");
    }

    private static Path finish(Path path, boolean isPublic) {
        try {
            boolean isFolder = Presence.isFolder(path);
            PosixFileAttributeView view = Files.getFileAttributeView(path, PosixFileAttributeView.class);
            if (isPublic && view != null) {
                view.setPermissions(PosixFilePermissions.fromString(isFolder ? "rwxr-xr-x" : "rw-r--r--"));
            }
            if (isFolder) {
                DurableFiles.syncFolder(path);
            } else {
                DurableFiles.sync(path);
            }
            return path;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
