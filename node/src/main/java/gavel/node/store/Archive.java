package gavel.node.store;

import gavel.core.host.Archived;
import gavel.core.host.Table;
import gavel.core.refill.Refill;
import gavel.core.tally.Results;
import gavel.node.store.Database.Change;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.Presence;
import gavel.wire.Digest;
import gavel.wire.MalformedException;
import gavel.wire.Wire;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * Moves an ended auction's bids, shares and rows between a store and a zip file, which has one entry for each key and
 * then a manifest. The listing, the result and any rows that name its winners stay, so the process still serves them.
 */
public final class Archive {
    private static final FileFormat<Manifest> MANIFEST = new FileFormat<>("archive", 1, Manifest.class, false);
    private static final String MANIFEST_ENTRY = "manifest.json";
    private static final Set<String> STAYING =
            Set.of("log-listing", "result", Archived.TABLE.name(), Archived.WITH_ROWS.name());
    /** Names the auction that is half way back, if any. */
    private static final byte[] RETURNING_KEY = "returning".getBytes(StandardCharsets.US_ASCII);

    private static final int MAX_VALUE_BYTES = 256 << 20;
    private static final int WRITE_BYTES = 4 << 20;

    public record Manifest(DataFolder.Owner owner, Digest auction, String name, long entries) {}

    /** The file in an auction's place cannot be read, or is something else. It is left as it is, and concerns no other auction. */
    public static final class UnusableFileException extends IOException {
        private static final long serialVersionUID = 1;

        UnusableFileException(Exception cause) {
            super(cause.getMessage(), cause);
        }
    }

    private final StoreAccess database;
    private final DataFolder.Owner owner;

    public Archive(StoreAccess database, DataFolder.Owner owner) {
        this.database = database;
        this.owner = owner;
    }

    public boolean holds(Digest auction) {
        return database.get(Archived.TABLE.key(auction)).isPresent();
    }

    public boolean hasTakenRows(Digest auction) {
        return Archived.has(database, auction, Archived.Part.ROWS);
    }

    /** Deletes nothing until the file is durable and has been read back. The store must hold all of the auction. */
    public Manifest moveOut(Digest auction, String name, Path file, boolean rowsStay) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".part");
        // A file that is there already is what a crash before the deletion left, or an earlier move.
        if (Presence.exists(file)) {
            requireOwn(file, auction);
        }
        DurableFiles.writeSecret(draft, new byte[0]);
        try {
            write(auction, name, draft);
            DurableFiles.sync(draft);
            Manifest manifest = read(draft, (_, _) -> {});
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.syncFolder(DurableFiles.parent(file));
            List<Change> changes = deletions(auction, rowsStay);
            if (rowsStay) {
                changes.add(new Database.Put(Archived.WITH_ROWS.key(auction), Wire.encode(true)));
            }
            changes.add(new Database.Put(Archived.TABLE.key(auction), Wire.encode(true)));
            database.write(changes, true);
            return manifest;
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** Reads all of a file, and throws unless it is whole and this store's. */
    public Manifest check(Path file) throws IOException {
        Manifest manifest = read(file, (_, _) -> {});
        if (!manifest.owner().equals(owner)) {
            throw new IllegalArgumentException(
                    "%s is the archive of %s, and this is %s".formatted(file, manifest.owner(), owner));
        }
        return manifest;
    }

    /** Puts back an archived auction from a file that has passed its {@link #check}. The file stays. */
    public void moveIn(Path file, Digest auction) throws IOException {
        undoPartialReturn();
        database.write(List.of(new Database.Put(RETURNING_KEY, auction.bytes())), false);
        copyIn(file, _ -> true);
        database.write(
                List.of(
                        new Database.Delete(Archived.TABLE.key(auction)),
                        new Database.Delete(Archived.WITH_ROWS.key(auction)),
                        // It may have been archived before it was whole.
                        new Database.Delete(Refill.CHECKED.key()),
                        new Database.Delete(RETURNING_KEY)),
                true);
    }

    /** Gives the store what only the file has of a cancelled auction. Any part of one is sound by itself. */
    public void addLacking(Path file, Digest auction) throws IOException {
        requireOwn(file, auction);
        copyIn(file, key -> database.get(key).isEmpty());
    }

    /** Gives the store the rows of an auction that stays archived. They are served only once all are there. */
    public void copyRowsIn(Path file, Digest auction) throws IOException {
        requireOwn(file, auction);
        copyIn(file, key -> Results.ROW_TABLES.contains(Wire.decode(String.class, table(key))));
        if (Results.hasEveryRow(database, auction)) {
            database.write(List.of(new Database.Put(Archived.WITH_ROWS.key(auction), Wire.encode(true))), true);
        }
    }

    private void requireOwn(Path file, Digest auction) throws UnusableFileException {
        try {
            Manifest found = read(file, (_, _) -> {});
            if (!found.owner().equals(owner) || !found.auction().equals(auction)) {
                throw new FileAlreadyExistsException(file.toString());
            }
        } catch (IOException | IllegalArgumentException e) {
            throw new UnusableFileException(e);
        }
    }

    private void copyIn(Path file, Predicate<byte[]> wanted) throws IOException {
        List<Change> changes = new ArrayList<>();
        long[] bytes = {0};
        read(file, (key, value) -> {
            if (wanted.test(key)) {
                changes.add(new Database.Put(key, value));
                bytes[0] += key.length + value.length;
            }
            if (bytes[0] >= WRITE_BYTES) {
                database.write(changes, false);
                changes.clear();
                bytes[0] = 0;
            }
        });
        database.write(changes, true);
    }

    /** Part of an auction's rows would pass for all of them, so a move back that was cut short is undone. */
    void undoPartialReturn() {
        database.get(RETURNING_KEY).map(Digest::fromBytes).ifPresent(auction -> {
            // A running process may since have copied a cancelled auction from its peers.
            List<Change> changes = holds(auction) ? deletions(auction, !hasTakenRows(auction)) : new ArrayList<>();
            changes.add(new Database.Delete(RETURNING_KEY));
            database.write(changes, true);
        });
    }

    void write(Digest auction, String name, Path file) throws IOException {
        try (var zip = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(file), 1 << 20))) {
            zip.setLevel(Deflater.NO_COMPRESSION);
            long[] entries = {0};
            for (byte[] prefix : prefixes(auction, Set.of())) {
                database.scan(prefix, (key, value) -> {
                    add(zip, HexFormat.of().formatHex(key), value);
                    entries[0]++;
                });
            }
            add(zip, MANIFEST_ENTRY, MANIFEST.encode(new Manifest(owner, auction, name, entries[0])));
        } catch (StoreException e) {
            throw e;
        } catch (UncheckedIOException e) {
            throw unwritten(file, Objects.requireNonNull(e.getCause()));
        } catch (IOException e) {
            throw unwritten(file, e);
        }
    }

    /** The system says only that there is no space, and it could be either disk's. */
    private static IOException unwritten(Path file, IOException cause) {
        return new IOException("cannot write " + file + ": " + cause.getMessage(), cause);
    }

    private static void add(ZipOutputStream zip, String name, byte[] content) {
        try {
            zip.putNextEntry(new ZipEntry(name));
            zip.write(content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Manifest read(Path file, BiConsumer<byte[], byte[]> visitor) throws IOException {
        try (var directory = new ZipFile(file.toFile());
                var zip = new ZipInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 20))) {
            Iterator<String> names = directory.stream().map(ZipEntry::getName).iterator();
            long entries = 0;
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                // A name is a key, and no CRC covers it. The directory at the file's end has a second copy.
                if (!names.hasNext() || !names.next().equals(entry.getName())) {
                    throw new ZipException("entry " + entries + " has another name in the directory");
                }
                byte[] content = zip.readNBytes(MAX_VALUE_BYTES);
                if (entry.getName().equals(MANIFEST_ENTRY)) {
                    Manifest manifest = MANIFEST.decode(content, file.toString());
                    if (manifest.entries() == entries) {
                        return manifest;
                    }
                } else if (entry.getName().matches("00([0-9a-f]{2}){36,256}") && zip.read() < 0) {
                    visitor.accept(HexFormat.of().parseHex(entry.getName()), content);
                    entries++;
                    continue;
                }
                break;
            }
            throw new MalformedException(file + " is not a whole gavel archive");
        } catch (ZipException | EOFException e) {
            throw new MalformedException(file + " is damaged: " + e.getMessage(), e);
        }
    }

    private List<Change> deletions(Digest auction, boolean rowsStay) {
        return new ArrayList<>(prefixes(auction, rowsStay ? Results.ROW_TABLES : Set.of()).stream()
                .map(Database.Delete::new)
                .toList());
    }

    /** An auction's tables all have its id as their first part, so the tables need not be listed here. */
    private List<byte[]> prefixes(Digest auction, Set<String> except) {
        List<byte[]> prefixes = new ArrayList<>();
        Optional<byte[]> key = database.firstKey(new byte[0]);
        while (key.isPresent() && key.get()[0] == 0) {
            byte[] table = table(key.get());
            String name = Wire.decode(String.class, table);
            if (!STAYING.contains(name) && !except.contains(name)) {
                prefixes.add(new Table<>(name, byte[].class).key(auction));
            }
            key = database.firstKey(Database.end(table));
        }
        return prefixes;
    }

    /** The encoded name that a key begins with. */
    private static byte[] table(byte[] key) {
        return Arrays.copyOf(key, Integer.BYTES + ByteBuffer.wrap(key).getInt());
    }
}
