package gavel.client.trader;

import gavel.client.Client;
import gavel.client.Futures;
import gavel.protocol.Cluster;
import gavel.protocol.Placement;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.Presence;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The account's shard in each listing, which is part of every slot there. The folder keeps it, so that bids can be listed in an outage,
 * and also the latest placement, so that a new command asks the right shard first. It keeps nothing under the roster's. Thread-safe.
 */
final class Homes {
    private static final Domain CHECK = new Domain("kept-placement");

    /** A file's content. One that is damaged counts as absent, since the cluster has the same. */
    public record Kept(Digest check, byte[] value) {}

    private final Client client;
    private final AccountFolder folder;
    private final Catalogue catalogue;
    private final Path latestFile;
    private final int first;
    private final Map<Digest, Integer> known = new ConcurrentHashMap<>();
    private volatile int latestKept;

    Homes(Client client, AccountFolder folder, Catalogue catalogue) {
        this.client = client;
        this.folder = folder;
        this.catalogue = catalogue;
        this.latestFile = folder.auctions().resolve(client.cluster().id() + ".placement");
        this.first = client.cluster().atFirst().shardOf(folder.name());
        read(latestFile, Placement.class).ifPresent(placement -> {
            client.placements().recall(placement);
            latestKept = placement.number();
        });
    }

    /** For a listing that has been heard of, or has entries here. It asks a validator only the first time that the folder meets a placement. */
    int in(Digest auction) {
        Integer shard = known.get(auction);
        if (shard != null) {
            return shard;
        }
        Optional<AuctionInfo> info = catalogue.heard(auction);
        Path file = folder.auctions().resolve(auction.toString()).resolve("shard");
        // The file comes before any entry, so the entries of a listing that has none are under the roster's placement.
        int found = info.filter(it -> it.placement().isEmpty())
                .map(_ -> first)
                .or(() -> read(file, Integer.class))
                .or(() -> info.map(it -> ask(it, file)))
                .orElse(first);
        known.put(auction, found);
        return found;
    }

    void keepLatest() {
        Placement latest = client.cluster().placement();
        if (latest.number() > latestKept) {
            latestKept = latest.number();
            write(latestFile, latest);
        }
    }

    private int ask(AuctionInfo auction, Path file) {
        Cluster placed = Futures.await(client.placements().of(auction));
        int shard = placed.shardOf(folder.name());
        write(file, shard);
        keepLatest();
        return shard;
    }

    private static <T> Optional<T> read(Path file, Class<T> type) {
        try {
            return Presence.exists(file)
                    ? Optional.of(Wire.decode(Kept.class, Files.readAllBytes(file)))
                            .filter(kept -> kept.check.equals(CHECK.hash(kept.value)))
                            .map(kept -> Wire.decode(type, kept.value))
                    : Optional.empty();
        } catch (IOException | UncheckedIOException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    private static void write(Path file, Object value) {
        byte[] bytes = Wire.encode(value);
        try {
            DurableFiles.createFolder(DurableFiles.parent(file));
            DurableFiles.writeSecret(file, Wire.encode(new Kept(CHECK.hash(bytes), bytes)));
        } catch (IOException | UncheckedIOException _) {
            // A folder that cannot be written can still be read, and its outbox says why it takes no entry.
        }
    }
}
