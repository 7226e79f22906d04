package gavel.core.log;

import gavel.core.fetch.Fetcher;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.ShardTree;
import gavel.core.host.Timer;
import gavel.core.message.LogMessage;
import gavel.core.message.LogMessage.Blocks;
import gavel.core.message.LogMessage.FetchBlocks;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.log.Block;
import gavel.wire.Wire;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Fetches and verifies the committed blocks that this process lacks, a page at a time, and serves its peers'. */
final class CatchUp {
    private static final int PAGE_BYTES = 4 << 20;

    /** A peer this many blocks before the base is offered a snapshot, as is one with no block at all. */
    private static final int FAR_BEHIND = 1024;

    private final Self self;
    private final StoredLedger replica;
    private final LogArchive archive;
    private final Links links;
    private final Consumer<Block> apply;
    private final PeerJobs checking;
    private final PeerJobs serving;

    /** The blocks that follow the latest here, by the first one's height. */
    private final Fetcher<Long> following;

    /** Blocks before the base that list unsettled auctions. Clients need them as proof. */
    private final Set<Long> missingListings = new TreeSet<>();

    private final Fetcher<Long> listings;

    /** Verified blocks that came before their turn. */
    private final NavigableMap<Long, Block> early = new TreeMap<>();

    private boolean fedByParent;

    CatchUp(Self self, StoredLedger replica, LogArchive archive, Links links, Consumer<Block> apply) {
        this.self = self;
        this.replica = replica;
        this.archive = archive;
        this.links = links;
        this.apply = apply;
        this.checking = new PeerJobs(self.host(), Host.Priority.URGENT, 8);
        this.serving = new PeerJobs(self.host(), Host.Priority.URGENT, 2);
        this.following = new Fetcher<>(
                self, Duration.ofNanos(Timer.LOG_RESEND.ns()), this::ahead, height -> new FetchBlocks(height, true));
        this.listings = new Fetcher<>(
                self, Timer.HISTORY_FETCH.duration(), self::holders, height -> new FetchBlocks(height, false));
        findMissingListings();
    }

    void findMissingListings() {
        listingHeights().filter(height -> archive.commit(height).isEmpty()).forEach(missingListings::add);
    }

    void tick() {
        advance();
        missingListings.removeIf(height -> listingHeights().noneMatch(height::equals));
        listings.dropIf(height -> !missingListings.contains(height));
        missingListings.forEach(listings::want);
    }

    /** Asks for the next blocks while any peer is ahead. */
    void advance() {
        long next = replica.height() + 1;
        boolean behind = !ahead().isEmpty();
        following.dropIf(height -> !behind || height != next);
        if (behind) {
            following.want(next);
        }
    }

    /** The machine that this one takes over from sends no status, and may be the only one up that has a block. */
    private List<Peer> ahead() {
        return self.active() || self.former().isEmpty()
                ? links.ahead()
                : Stream.concat(links.ahead().stream(), Stream.of(self.peer())).toList();
    }

    /** While its parent feeds this process, the next block is probably on its way. If it is not, the next tick asks. */
    long expectedHeight() {
        return replica.height() + (fedByParent ? 1 : 0);
    }

    void askAnother() {
        following.askAnother(replica.height() + 1);
    }

    void onBlocks(Peer from, Blocks page) {
        List<Block> needed = page.blocks().stream().filter(this::needs).toList();
        if (!needed.isEmpty()) {
            Cluster cluster = self.cluster();
            checking.run(
                    from,
                    () -> Wire.encode(page).length,
                    () -> needed.stream()
                            .takeWhile(block -> block.verify(cluster))
                            .toList(),
                    verified -> take(from, verified));
        }
    }

    void onFetch(Peer from, FetchBlocks fetch) {
        if (fetch.from() < 1 || fetch.from() > replica.height()) {
            return;
        }
        long base = replica.base();
        serve(from, () -> answer(fetch, base));
    }

    void onFetchHistory(Peer from, LogMessage.FetchHistory fetch) {
        serve(from, () -> page(fetch.from(), Blocks.MAX));
    }

    void onFetchPage(Peer from, LogMessage.FetchPage fetch) {
        serve(
                from,
                () -> archive.page(fetch.height(), fetch.page())
                        .map(bytes -> new LogMessage.SnapshotPage(fetch.height(), fetch.page(), bytes)));
    }

    /** A read is only sure to see synced writes, and the block asked for may have been applied a moment ago. */
    private void serve(Peer to, Supplier<Optional<LogMessage>> read) {
        serving.admit(to, () -> 0)
                .ifPresent(load -> self.store()
                        .afterSync(() ->
                                serving.finish(load, read, answer -> answer.ifPresent(m -> self.send(to, m)))));
    }

    private Optional<LogMessage> answer(FetchBlocks fetch, long base) {
        long from = fetch.from();
        boolean tooFar =
                from == 1 || base - from >= FAR_BEHIND || archive.commit(from).isEmpty();
        Optional<CertifiedCheckpoint> offer =
                fetch.orSnapshot() && from <= base && tooFar ? archive.checkpoint(base) : Optional.empty();
        if (offer.isPresent()) {
            return Optional.of(new LogMessage.OfferSnapshot(offer.get()));
        }
        return page(from, fetch.orSnapshot() ? Blocks.MAX : 1);
    }

    private Optional<LogMessage> page(long from, int most) {
        List<Block> blocks = archive.blocks(from, most, PAGE_BYTES);
        return blocks.isEmpty() ? Optional.empty() : Optional.of(new Blocks(blocks));
    }

    private Stream<Long> listingHeights() {
        return replica.ledger().unsettled().stream().map(Auction::listedAt);
    }

    private boolean needs(Block block) {
        long ahead = block.height() - replica.height();
        return (ahead > 0 && ahead <= Blocks.MAX) || missingListings.contains(block.height());
    }

    private void take(Peer from, List<Block> verified) {
        for (Block block : verified) {
            if (missingListings.remove(block.height())) {
                listings.received(block.height(), from);
                archive.put(block);
            } else {
                if (block.height() > replica.height()) {
                    fedByParent = ShardTree.parent(self).filter(from::equals).isPresent();
                }
                following.received(block.height(), from);
                early.put(block.height(), block);
            }
        }
        early.headMap(replica.height(), true).clear();
        while (early.containsKey(replica.height() + 1)) {
            apply.accept(early.pollFirstEntry().getValue());
        }
        advance();
    }
}
