package gavel.core.tally;

import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.TallyMessage;
import gavel.protocol.ledger.Auction;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.OpenedPages;
import gavel.protocol.tally.ProvedWins;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.Winners;
import java.util.List;
import java.util.Optional;

/** Has a shard sign one auction's {@link Awards}. Only traders' time depends on it, so it tries once. */
final class AwardsCertifier {
    /** The wins of divisible lots take about 100 bytes for each row. */
    private static final long MOST_DIVISIBLE_ROWS_IN_A_SHARD = 2_500_000;

    private final Self self;
    private final Auction auction;
    private final Results results;
    private final SharedStatement statement;
    private boolean expected;
    private boolean begun;
    private boolean stopped;

    AwardsCertifier(Self self, Auction auction, Results results) {
        this.self = self;
        this.auction = auction;
        this.results = results;
        this.statement = new SharedStatement(
                self,
                auction.id(),
                TallyMessage.Kind.WINNERS,
                roots -> roots.size() == 1
                        ? Optional.of(ProvedWins.statement(auction.id(), roots.getFirst()))
                        : Optional.empty());
    }

    /**
     * Call it before the result is published, and again when there are runs.
     *
     * @param runs this shard's pages, or none if they are not opened yet
     */
    void advance(Result result, List<OpenedPages> runs) {
        if (!expected) {
            expected = true;
            stopped |= auction.result().isPresent()
                    || divisibleRows(result)
                            > MOST_DIVISIBLE_ROWS_IN_A_SHARD * auction.cluster().shards();
            if (!stopped) {
                results.awards().put(auction.id(), Optional.empty());
                self.host().after(Timer.AWARDS_WAIT.duration(), this::stopWaiting);
            }
        }
        boolean divisible = auction.listing().hasDivisibleLots();
        if (begun || stopped || (divisible && runs.isEmpty())) {
            return;
        }
        begun = true;
        if (divisible) {
            ParallelTask.over(self.host(), runs.size(), part -> runs.get(part).wins(), wins -> sign(result, wins));
        } else {
            sign(result, List.of());
        }
    }

    void onVote(int sender, TallyMessage.Signed signed) {
        statement.onVote(sender, signed);
    }

    /** Those of lots that are sold whole are small, and stay until later auctions displace them. */
    void stop() {
        stopped = true;
        if (expected && auction.listing().hasDivisibleLots()) {
            forget();
        }
    }

    private void sign(Result result, List<List<Winners.Named>> divisible) {
        self.host()
                .work(
                        Host.Priority.NORMAL,
                        () -> new Winners(
                                result, account -> auction.cluster().shardOf(account) == self.shard(), divisible),
                        winners -> statement.open(
                                winners.statement(),
                                List.of(winners.root()),
                                certificate -> keep(winners, certificate)));
    }

    private void keep(Winners winners, Certificate certificate) {
        if (!stopped) {
            boolean isPrivate =
                    auction.listing().isConfidential() && auction.listing().hasDivisibleLots();
            results.awards().put(auction.id(), Optional.of(new Awards.Signed(winners, certificate, isPrivate)));
            results.announce(auction.id());
        }
    }

    private void stopWaiting() {
        if (results.awards().areComing(auction.id())) {
            forget();
        }
    }

    private void forget() {
        results.awards().forget(auction.id());
        results.announce(auction.id());
    }

    private static long divisibleRows(Result result) {
        return result.lots().stream()
                .filter(lot -> lot.cleared().isPresent())
                .mapToLong(LotResult::rows)
                .sum();
    }
}
