package gavel.core.room;

import gavel.protocol.ledger.Bidders;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * How large a trader an account's funds make it look. It goes by the shard's median account, which no hundred can move far.
 *
 * @param centsPerEntry zero if nobody has funds, so that they tell no accounts apart
 */
record Census(long centsPerEntry) {
    /** A standard day's median account makes about a dozen bids. Where accounts are few, it is an equal part of the shard. */
    private static final int ENTRIES_OF_THE_MEDIAN = 200;

    /** Enough for a median, and few enough not to hold up a tick. */
    private static final int SAMPLE = 1_000;

    static Census of(Bidders bidders, int shard, int shards, int room) {
        int step = Math.max(1, bidders.count() / shards / SAMPLE);
        return of(
                IntStream.iterate(0, account -> account < bidders.count(), account -> account + step)
                        .filter(account -> bidders.shard(account) == shard)
                        .mapToLong(bidders::fundsCents)
                        .toArray(),
                room / step);
    }

    /** @param room the entries that these accounts share */
    static Census of(long[] fundsCents, int room) {
        long[] funded =
                Arrays.stream(fundsCents).filter(cents -> cents > 0).sorted().toArray();
        if (funded.length == 0) {
            return new Census(0);
        }
        return new Census(
                Math.ceilDiv(funded[funded.length / 2], Math.max(ENTRIES_OF_THE_MEDIAN, room / fundsCents.length)));
    }

    long entriesBackedBy(long fundsCents) {
        return centsPerEntry == 0 ? Long.MAX_VALUE : fundsCents / centsPerEntry;
    }
}
