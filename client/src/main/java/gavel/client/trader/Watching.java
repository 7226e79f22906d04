package gavel.client.trader;

import gavel.client.read.RollReader;
import gavel.client.read.Watch;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Limits;
import gavel.protocol.ledger.Stage;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.RollQuestion;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Keeps a folder current by a {@link Watch}. A push that shows nothing new costs nothing here. */
final class Watching implements Watch.Keeper {
    private static final Duration CLOSING = Duration.ofSeconds(3);

    private final Trader trader;
    private final Runnable changed;
    private Optional<Extract> last = Optional.empty();

    Watching(Trader trader, Runnable changed) {
        this.trader = trader;
        this.changed = changed;
    }

    @Override
    public RollReader.Holder holder() {
        trader.keys.reload();
        return new Extracts(trader).holder(Limits.OWN_ENTRIES);
    }

    @Override
    public synchronized Watch.Kept keep(Extract extract, RollQuestion question) {
        if (last.filter(it ->
                        it.schedule().equals(extract.schedule()) && it.own().equals(extract.own()))
                .isPresent()) {
            return Watch.Kept.ALL;
        }

        // Otherwise a quorum says why the key is refused, or lists the auctions that the folder has missed.
        Optional<Extracts.Shown> shown = Optional.of(new Extracts.Shown(extract, question, true))
                .filter(_ -> new Extracts(trader).hearPushed(extract));
        if (shown.isEmpty()) {
            var _ = trader.auctions();
        }
        // A search or questions for receipts would come at the worst time, so these get only what the extract has.
        Map<Boolean, List<AuctionInfo>> byIsClosing = extract.schedule().auctions().stream()
                .filter(it -> !it.hasEnded() || extract.holding(it.id()).isPresent())
                .collect(Collectors.partitioningBy(
                        it -> it.stage() != Stage.OPEN || it.closeNs() - extract.throughNs() < CLOSING.toNanos()));
        boolean whole = new Extracts(trader).keep(byIsClosing.getOrDefault(false, List.of()), shown);
        Watch.Kept kept = whole ? Watch.Kept.ALL : Watch.Kept.TOO_LITTLE;
        for (AuctionInfo auction : byIsClosing.getOrDefault(true, List.of())) {
            if (whole && !new ListingRead(trader, auction).takeOnly(shown.orElseThrow())) {
                kept = Watch.Kept.PART;
            }
        }
        trader.letGoOfPast();
        last = kept == Watch.Kept.ALL ? Optional.of(extract) : Optional.empty();
        changed.run();
        return kept;
    }
}
