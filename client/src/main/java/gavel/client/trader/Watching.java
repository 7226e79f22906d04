package gavel.client.trader;

import gavel.client.read.RollReader;
import gavel.client.read.Watch;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Limits;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.RollQuestion;
import java.util.List;
import java.util.Optional;

/** Keeps a folder current by a {@link Watch}. A push that shows nothing new costs nothing here. */
final class Watching implements Watch.Keeper {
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
    public synchronized boolean keep(Extract extract, RollQuestion question) {
        if (last.filter(it ->
                        it.schedule().equals(extract.schedule()) && it.own().equals(extract.own()))
                .isPresent()) {
            return true;
        }

        // Otherwise a quorum says why the key is refused, or lists the auctions that the folder has missed.
        Optional<Extracts.Shown> shown = Optional.of(new Extracts.Shown(extract, question, true))
                .filter(_ -> new Extracts(trader).hearPushed(extract));
        if (shown.isEmpty()) {
            var _ = trader.auctions();
        }
        List<AuctionInfo> taken = extract.schedule().auctions().stream()
                .filter(it -> !Watch.isClosing(it, extract))
                .toList();
        boolean whole = new Extracts(trader).keep(taken, shown);
        last = whole ? Optional.of(extract) : Optional.empty();
        changed.run();
        return whole;
    }
}
