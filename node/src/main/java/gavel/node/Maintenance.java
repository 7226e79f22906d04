package gavel.node;

import gavel.core.host.Peer;
import gavel.core.legacy.HoleSearch;
import gavel.core.log.LogArchive;
import gavel.core.refill.CancelledAuctions;
import gavel.core.refill.Refill;
import gavel.node.keys.KeyFolder;
import gavel.node.store.Archive;
import gavel.node.store.DataFolder;
import gavel.node.store.StoreAccess;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.Presence;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Stage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A process's store, for moving auctions to an archive and back. */
public final class Maintenance implements AutoCloseable {
    private final Cluster cluster;
    private final Peer self;
    private final Path folder;
    private final StoreAccess store;
    private final Archive archive;

    public Maintenance(NodeConfig config) {
        this.cluster = ClusterFile.read(config.cluster());
        this.self = config.peerIn(cluster, KeyFolder.open(config.keys()));
        DataFolder data = new DataFolder(config.data());
        this.folder = data.store(cluster);
        if (!Presence.isFolder(folder)) {
            throw new IllegalArgumentException(folder + " does not exist");
        }
        this.store = data.borrow(cluster, self);
        this.archive = new Archive(store, DataFolder.Owner.of(cluster, self));
    }

    /**
     * The auctions that have ended and are not archived, oldest first. It leaves out a cancelled listing whose name may still take
     * bids here, since traders carry its bids and withdrawals over.
     */
    public List<Ended> archivable() {
        Ledger ledger = ledger();
        Set<String> settledLater = new HashSet<>();
        List<Ended> free = new ArrayList<>();
        for (Ended ended : ledger.ended().reversed()) {
            if (ended.stage() == Stage.SETTLED) {
                settledLater.add(ended.name());
            }
            boolean isNeeded = !settledLater.contains(ended.name())
                    && ledger.hadLines(ended)
                    && ledger.successor().isEmpty();
            if (!isNeeded && ledger.placements().involves(self.shard(), ended.id()) && !archive.holds(ended.id())) {
                free.add(ended);
            }
        }
        return free.reversed();
    }

    /** Returns the file that it made in {@code shelf}. Part of an auction would replace a file that has all of it. */
    public Path archive(Ended auction, Path shelf) throws IOException {
        store.awaitUnused(auction.id());
        if (!isWhole(auction)) {
            throw new IOException(unready("does not hold all of " + auction.name()));
        }
        Path file = file(auction, shelf);
        // Stores differ in what they have of a cancelled auction beyond its receipts, so its file only ever grows.
        if (auction.stage() == Stage.CANCELLED && Presence.exists(file)) {
            archive.addLacking(file, auction.id());
        }
        archive.moveOut(auction.id(), auction.name(), file, needsRows(auction));
        return file;
    }

    /** The archived auctions that 4.0.0 or a new disk has left without the rows that name their winners, if {@code shelf} has their files. */
    public List<Ended> lackingWinners(Path shelf) {
        return ledger().ended().stream()
                .filter(auction -> archive.hasTakenRows(auction.id())
                        && Presence.exists(file(auction, shelf))
                        && needsRows(auction))
                .toList();
    }

    public void regainWinners(Ended auction, Path shelf) throws IOException {
        archive.copyRowsIn(file(auction, shelf), auction.id());
    }

    public Archive.Manifest restore(Path file) throws IOException {
        Archive.Manifest manifest = archive.check(file);
        Optional<Ended> ended = ledger().ended(manifest.auction());
        if (archive.holds(manifest.auction())) {
            archive.moveIn(file, manifest.auction());
            if (ended.filter(it -> it.stage() == Stage.SETTLED && !(Refill.isWhole(store, it.id()) && hasNoHole(it)))
                    .isPresent()) {
                HoleSearch.repeat(store);
            }
        } else if (ended.filter(this::isWhole).isEmpty()) {
            throw new IOException(unready("cannot take " + manifest.name() + " back"));
        } else if (ended.get().stage() == Stage.CANCELLED) {
            archive.addLacking(file, manifest.auction());
        }
        return manifest;
    }

    /** Gives the room of everything deleted back to the disk. */
    public void compact() {
        store.compact();
    }

    @Override
    public void close() {
        store.close();
    }

    private Path file(Ended auction, Path shelf) {
        return shelf.resolve("%s-%s-validator-%d-shard-%d.zip"
                .formatted(auction.name(), auction.id().toString().substring(0, 12), self.validator(), self.shard()));
    }

    /** Only the rows say who won a divisible lot. */
    private boolean needsRows(Ended auction) {
        return auction.stage() == Stage.SETTLED
                && new LogArchive(store)
                        .listing(auction.id())
                        .map(Listing::hasDivisibleLots)
                        .orElse(true);
    }

    private Ledger ledger() {
        return new LogArchive(store).ledger(cluster);
    }

    /** Whether the store has all of an ended auction, which one that is still refilling may not. */
    private boolean isWhole(Ended auction) {
        return auction.stage() == Stage.CANCELLED
                ? !CancelledAuctions.isOwed(store, ledger().ended().indexOf(auction))
                : Refill.isWhole(store, auction.id()) && (HoleSearch.hasEnded(store) || hasNoHole(auction));
    }

    private boolean hasNoHole(Ended settled) {
        return HoleSearch.findsWhole(store, cluster, self.shard(), settled);
    }

    private String unready(String what) {
        return "the store in %s %s yet. Run the process until it is ready, and give the command again"
                .formatted(folder, what);
    }
}
