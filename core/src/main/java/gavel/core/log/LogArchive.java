package gavel.core.log;

import gavel.core.host.Store;
import gavel.core.host.Table;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.log.Block;
import gavel.protocol.log.BlockHeader;
import gavel.protocol.log.Body;
import gavel.protocol.log.Chain;
import gavel.protocol.log.Commit;
import gavel.protocol.log.History;
import gavel.protocol.quorum.Certificate;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The log on disk: every block and checkpoint, once {@link Backfill} is through. Reads are safe from any thread. */
public final class LogArchive {
    private static final Table<Commit> COMMITS = new Table<>("log-commit", Commit.class);
    private static final Table<Body> BODIES = new Table<>("log-body", Body.class);
    private static final Table<Listing> LISTINGS = new Table<>("log-listing", Listing.class);
    private static final Table<Checkpoint> CHECKPOINTS = new Table<>("log-checkpoint", Checkpoint.class);
    private static final Table<Certificate> CERTIFICATES = new Table<>("log-vouched", Certificate.class);
    private static final Table<byte[]> PAGES = new Table<>("log-page", byte[].class);
    private static final Table<Long> BASE = new Table<>("log-base", Long.class);

    /** A checkpoint with every one of its pages. */
    record Paged(Checkpoint checkpoint, List<byte[]> pages) {
        void restore(Chain chain) {
            chain.restore(checkpoint, Snapshot.of(pages));
        }
    }

    private final Store store;

    public LogArchive(Store store) {
        this.store = store;
    }

    /** An unsettled or ended auction's terms. */
    public Optional<Listing> listing(Digest auction) {
        return LISTINGS.get(store, auction);
    }

    public Optional<Commit> commit(long height) {
        return COMMITS.get(store, height);
    }

    public Optional<Block> block(long height) {
        return commit(height).flatMap(commit -> BODIES.get(store, height).map(body -> new Block(commit, body)));
    }

    /** The blocks from a height on, without a gap, up to either limit. The first one comes whatever its size. */
    public List<Block> blocks(long from, int maxBlocks, int maxBytes) {
        List<Block> blocks = new ArrayList<>();
        long bytes = 0;
        for (long height = from; blocks.size() < maxBlocks; height++) {
            Optional<Commit> commit = commit(height);
            byte[] body = store.get(BODIES.key(height)).orElse(null);
            if (commit.isEmpty() || body == null || (!blocks.isEmpty() && bytes + body.length > maxBytes)) {
                break;
            }
            bytes += body.length;
            blocks.add(new Block(commit.get(), Wire.decode(Body.class, body)));
        }
        return blocks;
    }

    /** Empty until a quorum has vouched for it, a moment after its block. */
    public Optional<CertifiedCheckpoint> checkpoint(long height) {
        return CERTIFICATES
                .get(store, height)
                .flatMap(certificate -> computed(height).map(known -> new CertifiedCheckpoint(known, certificate)));
    }

    public Optional<byte[]> page(long height, int page) {
        return PAGES.get(store, height, page);
    }

    /** What proves the state that an auction ended in, unless this disk joined the log too late to have it. */
    public Optional<History> history(Ended auction) {
        Optional<CertifiedCheckpoint> base = checkpoint(auction.base());
        int count = Math.toIntExact(auction.endedAt() - auction.base());
        List<Block> blocks = blocks(auction.base() + 1, count, Integer.MAX_VALUE);
        Optional<List<byte[]>> pages = base.flatMap(_ -> paged(auction.base())).map(Paged::pages);
        if (blocks.size() < count || (pages.isEmpty() && auction.base() > 0)) {
            return Optional.empty();
        }
        return Optional.of(new History(base, pages.orElse(List.of()), blocks));
    }

    /** The ledger as this disk has it, for a process that is not running. */
    public Ledger ledger(Cluster cluster) {
        Chain chain = new Chain(cluster);
        replay(chain, () -> {}, () -> {});
        return chain.ledger();
    }

    /** The chain as it stood when an auction ended. This disk must hold that auction's base and blocks. */
    public Chain recall(Cluster cluster, Ended auction) {
        Chain chain = new Chain(cluster);
        paged(auction.base()).ifPresent(base -> base.restore(chain));
        while (chain.height() < auction.endedAt()) {
            chain.apply(block(chain.height() + 1).orElseThrow());
        }
        return chain;
    }

    /** Takes a chain to the base, if it is new and that is all there, and then through every later block. */
    void replay(Chain chain, Runnable atBase, Runnable afterBlock) {
        if (chain.height() == 0) {
            paged(base()).ifPresent(base -> {
                base.restore(chain);
                atBase.run();
            });
        }
        for (var next = block(chain.height() + 1); next.isPresent(); next = block(chain.height() + 1)) {
            chain.apply(next.get());
            afterBlock.run();
        }
    }

    Optional<Checkpoint> computed(long height) {
        return CHECKPOINTS.get(store, height);
    }

    /** It reads the pages, since a store of version 1 could lose one and keep the checkpoint. */
    Optional<Paged> paged(long height) {
        return computed(height)
                .map(checkpoint -> new Paged(
                        checkpoint,
                        IntStream.range(0, checkpoint.pages().size())
                                .mapToObj(page -> page(height, page))
                                .flatMap(Optional::stream)
                                .toList()))
                .filter(found ->
                        found.pages().size() == found.checkpoint().pages().size());
    }

    /** Whether a checkpoint is here with its certificate and its pages. */
    boolean holdsCheckpoint(long height) {
        return checkpoint(height).isPresent() && paged(height).isPresent();
    }

    /** Whether a block is here, with the listing that it made. */
    boolean holdsBlock(long height) {
        return block(height)
                .filter(block ->
                        listedBy(block).stream().allMatch(id -> listing(id).isPresent()))
                .isPresent();
    }

    /** The checkpoint that a restart begins at, or 0. */
    long base() {
        return BASE.get(store).orElse(0L);
    }

    void setBase(long height) {
        BASE.put(store, height);
    }

    /** Returns the size of its body. */
    int put(Block block) {
        listedBy(block).ifPresent(auction -> put(auction, listingIn(block)));
        byte[] body = Wire.encode(block.body());
        store.put(BODIES.key(block.height()), body);
        COMMITS.put(store, block.commit(), block.height());
        return body.length;
    }

    void put(Digest auction, Listing listing) {
        LISTINGS.put(store, listing, auction);
    }

    /** The pages go first, so that a crash never leaves a checkpoint without them. */
    void put(Checkpoint checkpoint, List<byte[]> pages) {
        for (int page = 0; page < pages.size(); page++) {
            PAGES.put(store, pages.get(page), checkpoint.height(), page);
        }
        CHECKPOINTS.put(store, checkpoint, checkpoint.height());
    }

    void put(long height, Certificate checkpoint) {
        CERTIFICATES.put(store, checkpoint, height);
    }

    private static Listing listingIn(Block block) {
        Instruction instruction = block.body().order().map(Order::instruction).orElseThrow();
        return (instruction instanceof Instruction.ListAuctionV1 old
                        ? old.current()
                        : (Instruction.ListAuction) instruction)
                .listing();
    }

    private static Optional<Digest> listedBy(Block block) {
        return block.commit()
                                .header()
                                .decision()
                                .map(BlockHeader.Decision::outcome)
                                .orElse(null)
                        instanceof Outcome.Listed(Digest auction)
                ? Optional.of(auction)
                : Optional.empty();
    }
}
