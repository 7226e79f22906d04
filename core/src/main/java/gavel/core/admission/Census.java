package gavel.core.admission;

import gavel.protocol.ledger.Bidders;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * What a shard's accounts are like. It goes by their median, which no hundred of them can move far.
 *
 * @param accounts how many there are, or at least about a thousand
 * @param realDepositCents the least that an account's entries must hold, on average, for it to count as a large trader
 */
record Census(int accounts, long realDepositCents) {
    /**
     * An ordinary account could afford this many such deposits, and a standard day's makes about a dozen bids. Where accounts
     * are few they are all large, and it is an equal part of the shard.
     */
    private static final int DEPOSITS_IN_MEDIAN_FUNDS = 200;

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
        long medianCents = funded.length == 0 ? 0 : funded[funded.length / 2];
        int deposits = Math.max(DEPOSITS_IN_MEDIAN_FUNDS, room / Math.max(1, fundsCents.length));
        return new Census(fundsCents.length, Math.max(1, medianCents / deposits));
    }

    double stake(Book.Funded funded) {
        return (double) funded.cents() / Math.max(1, funded.bids()) / realDepositCents;
    }

    /**
     * @param heldCents what its {@code entries} in this auction have put down, in any lanes
     * @param withdrawnCents the deposit that this entry withdraws. It stands behind the entry, or the last withdrawals would find no room
     */
    double stake(long heldCents, int entries, long withdrawnCents) {
        return Math.max((double) heldCents / entries, (double) withdrawnCents) / realDepositCents;
    }
}
