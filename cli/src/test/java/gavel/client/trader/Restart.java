package gavel.client.trader;

import gavel.client.Moment;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.List;

/** Leaves a folder as a restart of its machine would: no stopwatch has run since its last read. */
public final class Restart {
    private Restart() {}

    public static void of(Path folder, Digest auction) {
        Journal cache = new Journal(AccountFolder.open(folder).auctions().resolve(auction.toString(), "cache"));
        List<Fact.Read> reads = cache.unread().stream()
                .filter(Fact.Read.class::isInstance)
                .map(Fact.Read.class::cast)
                .map(it -> new Fact.Read(it.timeNs() + 1, Moment.UNKNOWN, it.voided(), it.hasLines(), it.unshown()))
                .toList();
        cache.store(reads);
    }
}
