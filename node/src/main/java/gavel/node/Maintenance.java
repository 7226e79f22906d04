package gavel.node;

import gavel.core.Peer;
import gavel.core.log.LogArchive;
import gavel.node.keys.KeyFolder;
import gavel.node.store.Archive;
import gavel.node.store.DataFolder;
import gavel.node.store.Database;
import gavel.node.store.DiskStore;
import gavel.protocol.Cluster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.ledger.Ended;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The store of a process that is stopped, for moving auctions to an archive and back. */
public final class Maintenance implements AutoCloseable {
    private final Cluster cluster;
    private final Peer self;
    private final Database database;
    private final DiskStore store;
    private final Archive archive;

    public Maintenance(NodeConfig config) {
        this.cluster = ClusterFile.read(config.cluster());
        this.self = config.peerIn(cluster, KeyFolder.open(config.keys()));
        DataFolder data = new DataFolder(config.data());
        if (!Files.isDirectory(data.store(cluster))) {
            throw new IllegalArgumentException(data.store(cluster) + " does not exist");
        }
        this.database = data.open(cluster, self);
        this.store = new DiskStore(database, Runnable::run, _ -> {}, _ -> {});
        this.archive = new Archive(database, DataFolder.Owner.of(cluster, self));
    }

    /** The auctions that have ended and are not archived, oldest first. */
    public List<Ended> archivable() {
        return new LogArchive(store)
                .ledger(cluster).ended().stream()
                        .filter(ended -> !archive.holds(ended.id()))
                        .toList();
    }

    /** Returns the file that it made in {@code folder}. */
    public Path archive(Ended auction, Path folder) throws IOException {
        Path file = folder.resolve("%s-%s-validator-%d-shard-%d.zip"
                .formatted(auction.name(), auction.id().toString().substring(0, 12), self.validator(), self.shard()));
        archive.moveOut(auction.id(), auction.name(), file);
        return file;
    }

    public Archive.Manifest restore(Path file) throws IOException {
        return archive.moveIn(file);
    }

    /** Gives the room of everything deleted back to the disk. */
    public void compact() {
        database.compact();
    }

    @Override
    public void close() {
        store.close();
    }
}
