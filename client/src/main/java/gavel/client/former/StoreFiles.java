package gavel.client.former;

import gavel.client.former.BidStore.Change;
import gavel.client.former.BidStore.Stored;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.Presence;
import gavel.wire.Domain;
import gavel.wire.MalformedException;
import gavel.wire.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A store's numbered files. Each is written whole or not at all, and never touched again. Hold the folder's lock. */
final class StoreFiles {
    private static final int VERSION = 3;
    private static final String SUFFIX = ".bids";
    private static final Domain CHECKSUM = new Domain("bid-store");

    private static final FileFormat<Label> LABEL = new FileFormat<>("bids", 1, Label.class, false);
    private static final String LABEL_FILE = "auction.json";

    /** The auction's name, which no validator can give once its cluster has handed over. */
    record Label(String auction) {}

    private final Path folder;
    private volatile @Nullable String name;
    private int count;
    private boolean whole;

    StoreFiles(Path folder) {
        this.folder = folder;
    }

    /** Stores from before version 3 have none. */
    static Optional<String> nameIn(Path folder) {
        return Optional.of(folder.resolve(LABEL_FILE))
                .filter(Presence::exists)
                .map(file -> LABEL.read(file).auction());
    }

    /** It is written with the first file. This needs no lock. */
    void name(String auction) {
        name = auction;
    }

    /** Refuses a store with a gap, as an unfinished copy leaves, and one that was put back under a running desk. */
    List<Change> unread() {
        if (count > 0 && !Presence.exists(file(count))) {
            throw missing(file(count));
        }
        List<Path> unread = IntStream.iterate(count + 1, number -> Presence.exists(file(number)), number -> number + 1)
                .mapToObj(this::file)
                .toList();
        List<Change> changes = unread.parallelStream().map(StoreFiles::read).toList();
        int total = count + changes.size();
        if (!whole && NumberedFiles.in(folder, "", SUFFIX).size() > total) {
            throw missing(file(total + 1));
        }
        whole = true;
        count = total;
        return changes;
    }

    void append(Change change) {
        String auction = name;
        if (count == 0 && auction != null) {
            DurableFiles.writeSecret(folder.resolve(LABEL_FILE), LABEL.encode(new Label(auction)));
        }
        byte[] bytes = Wire.encode(change);
        DurableFiles.createSecret(
                file(count + 1), Wire.encode(new Stored(VERSION, CHECKSUM.hashRaw(bytes, 0, bytes.length), bytes)));
        count++;
    }

    /** By the first file's date, which a copy may have reset. */
    long begunNs() {
        return TimeUnit.MILLISECONDS.toNanos(file(1).toFile().lastModified());
    }

    /** Makes every file unread. */
    void rewind() {
        count = 0;
        whole = false;
    }

    private static MalformedException missing(Path file) {
        return new MalformedException(file + " is missing: without it, bids could be placed twice");
    }

    private static Change read(Path file) {
        try {
            Stored stored = Wire.decode(Stored.class, Files.readAllBytes(file));
            if (stored.version() < 1 || stored.version() > VERSION) {
                throw new MalformedException(
                        "it has format version " + stored.version() + ", and this release reads up to " + VERSION);
            }
            if (!CHECKSUM.hashRaw(stored.change(), 0, stored.change().length).equals(stored.checksum())) {
                throw new MalformedException("it is damaged");
            }
            return Wire.decode(Change.class, stored.change());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (MalformedException e) {
            throw new MalformedException(
                    file + " cannot be read (" + e.getMessage() + "): without it, bids could be placed twice", e);
        }
    }

    private Path file(int number) {
        return folder.resolve(number + SUFFIX);
    }
}
