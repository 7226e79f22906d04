package gavel.core.log;

import gavel.core.fetch.Fetcher;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Table;
import gavel.core.host.Timer;
import gavel.core.message.LogMessage;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.log.Block;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Fills in the history that a jump to a snapshot skipped, in the background and one ended auction at a time. It fetches
 * the blocks, computes the checkpoint that follows from them, and has that vouched for like any new one.
 */
final class Backfill {

    /** The disk has every block and certified checkpoint up to the end of so many auctions, at this height. */
    public record Whole(int auctions, long height) {}

    /** The first block that is missing up to an auction's end, and whether a whole checkpoint follows. */
    private record Found(OptionalLong gap, boolean checkpoint) {}

    /** The mark of releases before 3.0.0 is not believed: a store of version 1 could lose a block and keep it. */
    private static final Table<Whole> WHOLE = new Table<>("log-whole-2", Whole.class);

    private final Self self;
    private final Ledger ledger;
    private final LogArchive archive;
    private final Checkpoints checkpoints;
    private final Consumer<Block> onFilledIn;

    /** By the height of the first block that is missing. */
    private final Fetcher<Long> fetcher;

    private Whole whole;

    /** Whether it is looking for a gap or filling one. */
    private boolean busy;

    Backfill(Self self, Ledger ledger, LogArchive archive, Checkpoints checkpoints, Consumer<Block> onFilledIn) {
        this.self = self;
        this.ledger = ledger;
        this.archive = archive;
        this.checkpoints = checkpoints;
        this.onFilledIn = onFilledIn;
        this.fetcher = new Fetcher<>(self, Timer.HISTORY_FETCH.duration(), this::sources, LogMessage.FetchHistory::new);
        this.whole = WHOLE.get(self.store()).orElse(new Whole(0, 0));
    }

    boolean holds(Ended auction) {
        return auction.endedAt() <= whole.height();
    }

    boolean isIdle() {
        return whole.auctions() == ledger.endedCount();
    }

    void advance() {
        if (!isIdle() && !busy) {
            Ended next = ledger.ended(whole.auctions());
            if (!checkpoints.isUnderWay(next.endedAt())) {
                busy = true;
                self.store().afterSync(() -> look(next));
            }
        }
    }

    void onBlocks(Peer from, List<Block> blocks) {
        if (blocks.isEmpty()) {
            return;
        }
        Cluster cluster = self.cluster();
        fetcher.onReply(
                blocks.getFirst().height(),
                from,
                Host.Priority.BACKGROUND,
                () -> Optional.of(blocks).filter(_ -> blocks.stream().allMatch(block -> block.verify(cluster))),
                this::store);
    }

    private void store(List<Block> blocks) {
        blocks.stream().filter(block -> block.height() <= ledger.height()).forEach(block -> {
            archive.put(block);
            onFilledIn.accept(block);
        });
        busy = false;
        advance();
    }

    private void look(Ended next) {
        long from = whole.height() + 1;
        self.host()
                .work(
                        Host.Priority.BACKGROUND,
                        () -> new Found(
                                LongStream.rangeClosed(from, next.endedAt())
                                        .filter(height -> !archive.holdsBlock(height))
                                        .findFirst(),
                                archive.holdsCheckpoint(next.endedAt())),
                        found -> looked(next, found));
    }

    private void looked(Ended next, Found found) {
        OptionalLong gap = found.gap();
        busy = gap.isPresent();
        long height = next.endedAt();
        if (gap.isPresent()) {
            fetcher.want(gap.getAsLong());
        } else if (endsAtCheckpoint(next) && !found.checkpoint()) {
            Cluster cluster = self.cluster();
            checkpoints.remake(height, () -> archive.recall(cluster, next));
        } else {
            whole = new Whole(whole.auctions() + 1, height);
            WHOLE.put(self.store(), whole);
            advance();
        }
    }

    private boolean endsAtCheckpoint(Ended next) {
        int after = whole.auctions() + 1;
        return next.endedAt()
                == (after < ledger.endedCount() ? ledger.ended(after).base() : ledger.checkpointHeight());
    }

    /** Only the first shard is sure to have had every block, so another asks there too. */
    private List<Peer> sources() {
        List<Peer> sources = new ArrayList<>(self.holders());
        if (self.shard() != 0) {
            sources.addFirst(new Peer(self.validator(), 0));
        }
        return sources;
    }
}
