package gavel.node.store;

import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.Presence;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What has been set aside of the store in this folder. */
public record DamagedCopies(Path store) {
    private static final Logger LOG = LoggerFactory.getLogger(DamagedCopies.class);

    /**
     * Deletes them if the refill needs their room. Call it only once recovery has ended, which shows that enough peers have their
     * disks. A false alarm at many validators at once then destroys nothing.
     */
    public void makeRoom() {
        try {
            makeRoom(Files.getFileStore(store).getUsableSpace());
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("no damaged store beside {} can be deleted: {}", store, e.toString());
        }
    }

    void makeRoom(long freeBytes) throws IOException {
        String name = Pattern.quote(prefix()) + "\\d+";
        try (Stream<Path> all = Files.list(DurableFiles.parent(store))) {
            for (Path copy : all.filter(
                            path -> String.valueOf(path.getFileName()).matches(name))
                    .toList()) {
                deleteUnlessItFitsAgain(copy, freeBytes);
            }
        }
    }

    void setAside(String why) {
        Path aside = store.resolveSibling(prefix() + Instant.now().toEpochMilli());
        try {
            Files.move(store, aside);
            DurableFiles.syncFolder(DurableFiles.parent(store));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        LOG.error(
                "the store is damaged ({}). It is now in {}, and an empty one will refill from the peers", why, aside);
    }

    private String prefix() {
        return store.getFileName() + ".damaged-";
    }

    private static void deleteUnlessItFitsAgain(Path copy, long freeBytes) throws IOException {
        try (Stream<Path> walk = Files.walk(copy)) {
            List<Path> files = walk.toList();
            if (files.stream().mapToLong(Presence::size).sum() + StoreSocket.SPARE_BYTES > freeBytes) {
                for (Path file : files.reversed()) {
                    Files.delete(file);
                }
                LOG.warn("{} is deleted, since the refill needs its room", copy);
            }
        }
    }
}
