package gavel.core.tally;

import gavel.core.CloseTimes.Step;
import gavel.core.Host;
import gavel.core.Self;
import gavel.core.lane.FirmLanes;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Bidders;
import gavel.protocol.opening.Opened;
import gavel.protocol.tally.Paging;
import gavel.protocol.tally.Revealed;
import gavel.protocol.tally.Standings;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the rules on workers. Ranking, funds and the hashing of rows need only the cut and the close entry, so they run
 * beside the opening, and little is left to do when the amounts arrive.
 */
final class Revealing {
    private final Self self;
    private final Auction auction;
    private final FirmLanes lanes;
    private final Supplier<Optional<Opened>> opened;
    private final BiConsumer<Revealed, Opened> then;

    private record Prepared(Paging paging, List<Paging.Encoded> pages) {}

    private boolean started;

    /** Set from the end of the preparation until the amounts arrive. */
    private @Nullable Prepared waiting;

    Revealing(
            Self self,
            Auction auction,
            FirmLanes lanes,
            Supplier<Optional<Opened>> opened,
            BiConsumer<Revealed, Opened> then) {
        this.self = self;
        this.auction = auction;
        this.lanes = lanes;
        this.opened = opened;
        this.then = then;
    }

    void advance() {
        if (!started && auction.closeEntry().isPresent() && lanes.complete()) {
            started = true;
            self.closeTimes().reach(auction.listing(), Step.BATCHES);
            rank();
        }
        Prepared prepared = waiting;
        if (prepared != null) {
            opened.get().ifPresent(amounts -> reveal(prepared, amounts));
        }
    }

    private void rank() {
        List<CheckedBatch> cut = lanes.lanes().stream()
                .flatMap(lane -> lanes.firm(lane).stream())
                .toList();
        Bidders bidders = auction.bidders();
        int lots = auction.listing().lots().size();
        long salt = self.host().random().nextLong();
        self.host()
                .work(
                        Host.Priority.NORMAL,
                        () -> new Paging(new Standings(cut, bidders, self.shard(), salt), lots),
                        this::encode);
    }

    private void encode(Paging paging) {
        int parts = self.host().workers();
        Map<Integer, List<Paging.Encoded>> done = new TreeMap<>();
        IntStream.range(0, parts)
                .forEach(part -> self.host().work(Host.Priority.NORMAL, () -> paging.encode(part, parts), pages -> {
                    done.put(part, pages);
                    if (done.size() == parts) {
                        self.closeTimes().reach(auction.listing(), Step.ROWS);
                        waiting = new Prepared(
                                paging,
                                done.values().stream().flatMap(List::stream).toList());
                        advance();
                    }
                }));
    }

    private void reveal(Prepared prepared, Opened amounts) {
        waiting = null;
        Digest id = auction.id();
        self.host()
                .work(
                        Host.Priority.NORMAL,
                        () -> new Revealed(id, prepared.paging(), prepared.pages(), amounts::amounts),
                        revealed -> then.accept(revealed, amounts));
    }
}
