package gavel.cli.desk;

import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.former.AccountFolder;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.file.FileFormat;
import gavel.wire.Digest;
import gavel.wire.MalformedException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The cluster's auctions as last heard, so that listing or changing bids waits for no validator. A copy in the account's
 * folder serves a desk that starts in an outage. Thread-safe.
 */
final class Auctions {
    record Kept(Digest cluster, List<AuctionInfo> auctions) {}

    private static final FileFormat<Kept> FORMAT = new FileFormat<>("desk-auctions", 1, Kept.class, false);
    private static final Duration FRESH = Duration.ofMinutes(1);

    private final Client client;
    private final AccountFolder folder;
    private final Path file;
    private volatile List<AuctionInfo> heard;
    /** The folder's auctions when the cluster was last asked. */
    private volatile Set<Digest> askedAbout = Set.of();

    private volatile long askedNs = System.nanoTime();

    Auctions(Client client, AccountFolder folder) {
        this.client = client;
        this.folder = folder;
        this.file = folder.path().resolve("desk-auctions.json");
        this.heard = kept();
    }

    /** Oldest first. */
    List<AuctionInfo> heard() {
        return heard;
    }

    CompletableFuture<List<AuctionInfo>> ask() {
        Set<Digest> own = Set.copyOf(folder.auctions());
        return client.reader().auctions().thenApplyAsync(all -> hear(all, own), Thread::startVirtualThread);
    }

    AuctionInfo get(Digest id) {
        return find(id).orElseGet(() -> Futures.await(client.reader().auction(id.toString())));
    }

    /** Those with bids in the folder, where a receipt may still be had. */
    List<AuctionInfo> ownUnended() {
        Set<Digest> own = Set.copyOf(folder.auctions());
        return heard.stream()
                .filter(auction -> !auction.hasEnded() && own.contains(auction.id()))
                .toList();
    }

    /** Asks if {@link #ownUnended} may be out of date, as after a start or a command's bid in a new auction. */
    void catchUp() {
        boolean stale = System.nanoTime() - askedNs > FRESH.toNanos();
        if (folder.auctions().stream()
                .filter(id -> stale || !askedAbout.contains(id))
                .anyMatch(id -> find(id).filter(AuctionInfo::hasEnded).isEmpty())) {
            var _ = Futures.await(ask());
        }
    }

    private Optional<AuctionInfo> find(Digest id) {
        return heard.reversed().stream()
                .filter(auction -> auction.id().equals(id))
                .findFirst();
    }

    private synchronized List<AuctionInfo> hear(List<AuctionInfo> all, Set<Digest> own) {
        boolean news = !all.equals(heard);
        heard = all;
        askedAbout = own;
        askedNs = System.nanoTime();
        if (news) {
            try {
                FORMAT.write(file, new Kept(client.cluster().id(), all));
            } catch (UncheckedIOException _) {
                // A full disk must not hide the auctions. The next start will ask the cluster.
            }
        }
        return all;
    }

    private List<AuctionInfo> kept() {
        try {
            Kept kept = FORMAT.read(file);
            return kept.cluster().equals(client.cluster().id()) ? kept.auctions() : List.of();
        } catch (UncheckedIOException | MalformedException _) {
            // It is only a copy of what the cluster will say.
            return List.of();
        }
    }
}
