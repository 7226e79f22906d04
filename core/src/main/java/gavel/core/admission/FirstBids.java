package gavel.core.admission;

import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.protocol.ledger.Bidders;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** How many of their first bids in one auction a shard's accounts have yet to place. It may be a second old, and so too high. */
final class FirstBids implements IntSupplier {
    /** More than most accounts place on a standard day. Nobody's withdrawals take the room for them. */
    static final int OF_AN_ACCOUNT = 15;

    private final Self self;
    private final Supplier<Bidders> bidders;
    private final Book book;
    private int toCome = -1;
    private long countedNs;

    FirstBids(Self self, Supplier<Bidders> bidders, Book book) {
        this.self = self;
        this.bidders = bidders;
        this.book = book;
    }

    @Override
    public int getAsInt() {
        if (toCome < 0 || self.host().monotonicNs() - countedNs >= Timer.RECOUNT.ns()) {
            countedNs = self.host().monotonicNs();
            Bidders all = bidders.get();
            toCome = IntStream.range(0, all.count())
                    .filter(account -> all.shard(account) == self.shard())
                    .map(account -> Math.max(
                            0, OF_AN_ACCOUNT - book.entryCount(all.keys(account).key())))
                    .sum();
        }
        return toCome;
    }
}
