package gavel.node.store;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.core.host.Peer;
import gavel.protocol.Cluster;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.FileFormat;
import gavel.protocol.file.Json;
import gavel.protocol.file.Presence;
import gavel.wire.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One process's data: a database for each epoch, which names its format and its owner. */
public record DataFolder(Path path) {
    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
    /** Every table's keys start with a zero byte, so this is none of theirs. */
    private static final byte[] OWNER_KEY = "owner".getBytes(StandardCharsets.US_ASCII);

    /** Its version is that of the whole store. It is JSON, so that any release can read enough to refuse it. */
    private static final FileFormat<Owner> OWNER = new FileFormat<>("store", 4, Owner.class, false);

    /**
     * Opening raises an earlier version, which keeps its release out: one of version 1 would ignore our write-ahead log, and
     * the others could not read the blocks and snapshots that follow, and would vote in the auctions that they left open.
     */
    private static final int FIRST_VERSION = 1;

    /** The shard of a spare's store, which holds only the log. Any process of its validator may take it over. */
    public static final int NO_SHARD = -1;

    public record Owner(Digest cluster, int validator, int shard) {
        public static Owner of(Cluster cluster, Peer peer) {
            return new Owner(cluster.id(), peer.validator(), peer.shard());
        }

        @Override
        public String toString() {
            return "validator %d, %s of cluster %s"
                    .formatted(validator, shard == NO_SHARD ? "spare" : "shard " + shard, cluster);
        }
    }

    private static final class OtherOwnerException extends IllegalArgumentException {
        private static final long serialVersionUID = 1;

        final boolean sameCluster;

        OtherOwnerException(Path folder, Owner found, Owner own) {
            super("%s holds the data of %s, and this is %s".formatted(folder, found, own));
            this.sameCluster = found.cluster().equals(own.cluster());
        }
    }

    public Path store(Cluster cluster) {
        return Presence.isFolder(apart(cluster)) ? apart(cluster) : usual(cluster);
    }

    /**
     * For a cluster that has no store yet. If an earlier ceremony has made one for the same epoch, this cluster gets a
     * folder of its own, since nothing here shows which of the two will be used.
     */
    public void keepApart(Cluster cluster) {
        try {
            if (hasContent(usual(cluster))) {
                DurableFiles.createFolder(apart(cluster));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Like {@link #openUndamaged}, but {@link #keepApart keeps apart} from another cluster's store. */
    public Database openForGenesis(Cluster cluster, Peer peer) {
        try {
            return openUndamaged(cluster, peer);
        } catch (OtherOwnerException e) {
            if (e.sameCluster) {
                throw e;
            }
            keepApart(cluster);
            return openUndamaged(cluster, peer);
        }
    }

    /**
     * Opens this process's database, or makes an empty one. A damaged one is set aside, and the process then refills
     * from its peers as after the loss of its disk. Another owner's is refused and left as it is.
     */
    public Database open(Cluster cluster, Peer peer) {
        try {
            return openUndamaged(cluster, peer);
        } catch (StoreException e) {
            if (!e.damage()) {
                throw e;
            }
            Path folder = store(cluster);
            new DamagedCopies(folder).setAside(String.valueOf(e.getMessage()));
            return open(folder, Owner.of(cluster, peer));
        }
    }

    /** The same, but a damaged one is refused too. */
    public Database openUndamaged(Cluster cluster, Peer peer) {
        Path folder = store(cluster);
        evidentDamage(folder).ifPresent(why -> {
            throw unopened(folder, why, true, new IOException(why));
        });
        return open(folder, Owner.of(cluster, peer));
    }

    /** For a command: through the process that runs on this store, or else as {@link #openUndamaged} opens it. */
    public StoreAccess borrow(Cluster cluster, Peer peer) {
        Path folder = store(cluster);
        StoreAccess store = RunningStore.connect(folder).orElseGet(() -> openUndamaged(cluster, peer));
        try {
            requireOwner(folder, store.get(OWNER_KEY).orElseThrow(), Owner.of(cluster, peer));
            return store;
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
    }

    private Path usual(Cluster cluster) {
        return path.resolve("epoch-" + cluster.roster().epoch());
    }

    private Path apart(Cluster cluster) {
        return path.resolve("epoch-%d-%s"
                .formatted(cluster.roster().epoch(), cluster.id().toString().substring(0, 12)));
    }

    private static Optional<String> evidentDamage(Path folder) {
        try {
            if (Presence.exists(folder.resolve(Database.DAMAGE_MARK))) {
                return Optional.of("a read found damage in it");
            }
            return Optional.of("its CURRENT file is gone")
                    .filter(_ -> hasContent(folder) && !Presence.exists(folder.resolve("CURRENT")));
        } catch (UncheckedIOException e) {
            throw unopened(folder, String.valueOf(e.getCause()), false, e);
        }
    }

    private static StoreException unopened(Path folder, String why, boolean damage, Exception cause) {
        return new StoreException("cannot open the store in " + folder + ": " + why, damage, cause);
    }

    private static Database open(Path folder, Owner owner) {
        Database database = new Database(folder, WriteLog.STANDARD_BYTES, tables -> {
            tables.get(OWNER_KEY).ifPresent(json -> requireOwner(folder, json, owner));
            tables.requireEveryFile();
            tables.deleteStrayBlobs();
        });
        try {
            database.shutOthersOut();
            if (database.lostWrites()) {
                LOG.error(
                        "the store in {} has lost its latest synced writes, so its files were cut, deleted or copied"
                                + " while in use, or its disk ignores syncs. The earlier writes are whole, and the"
                                + " process will fetch the rest from its peers",
                        folder);
            }
            byte[] json = OWNER.encode(owner);
            if (database.get(OWNER_KEY)
                    .filter(found -> Arrays.equals(found, json))
                    .isEmpty()) {
                database.write(List.of(new Database.Put(OWNER_KEY, json)), true);
            }
            // The owner is checked before the log is replayed, so it must be in the tables.
            database.flush();
            new Archive(database, owner).undoPartialReturn();
            return database;
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }

    private static void requireOwner(Path folder, byte[] json, Owner owner) {
        int version = Json.decode(JsonNode.class, json).path("version").asInt();
        Owner found = new FileFormat<>("store", Math.clamp(version, FIRST_VERSION, OWNER.version()), Owner.class, false)
                .decode(json, folder.toString());
        if (!found.equals(owner) && !found.equals(new Owner(owner.cluster(), owner.validator(), NO_SHARD))) {
            throw new OtherOwnerException(folder, found, owner);
        }
    }

    private static boolean hasContent(Path folder) {
        if (!Presence.isFolder(folder)) {
            return false;
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.anyMatch(file -> file.toString().matches(".*\\.(log|sst|blob|ring|segment)"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
