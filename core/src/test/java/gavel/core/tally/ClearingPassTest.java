package gavel.core.tally;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.host.Peer;
import gavel.core.message.TallyMessage;
import gavel.protocol.Listing;
import gavel.protocol.tally.CertifiedPart;
import gavel.protocol.tally.ProvedLot;
import gavel.wire.Digest;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClearingPassTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 9})
    void everyShardFillsItsPartOfOneOrderOfMerit(int shards) {
        Tallies day = market(shards);
        day.runMs(600);
        assertSettles(day);
    }

    @Test
    void aDifferentQuorumInEachShardAndLostMessagesOnlyDelayIt() {
        Tallies day = market(3);
        IntStream.range(0, 3).forEach(shard -> day.running.remove(new Peer(shard + 1, shard)));
        day.loss = 0.4;
        // Each lost fetch costs 3 s, and the passes cross between shards four times more than a tally does.
        day.runMs(60_000);
        assertSettles(day);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aWholeShardMayRestartAtAnyStep(int shard) {
        for (int ms = 10; ms <= 200; ms += 10) {
            Tallies day = market(2);
            day.runMs(ms);
            IntStream.rangeClosed(1, 4)
                    .forEach(validator -> day.start(
                            new Peer(validator, shard),
                            day.at(validator, shard).host.afterCrash()));
            // A question that the crash swallowed is repeated after 3 s.
            day.runMs(3_500);
            assertSettles(day);
        }
    }

    @Test
    void aProcessThatHeardNoPassWorksItsRowsOutFromTheSettlement() {
        Tallies day = market(2);
        Peer away = new Peer(4, 1);
        day.running.remove(away);
        day.runMs(600);
        day.settle();
        day.start(away, new ManualHost());
        day.loss = 1;
        day.runMs(50);
        assertThat(day.at(4, 1).tallying.finished()).isTrue();
        assertFilled(day);
    }

    @Test
    void aLargeDecisionTravelsInPartsAndForgedOnesAreFetchedAgain() {
        Tallies day = new Tallies(2, Listing.MAX_LOTS_WITH_PRODUCTS, true);
        Set<Integer> numbers = new HashSet<>();
        day.forge = (from, message) -> {
            if (from.validator() <= 2 && message instanceof TallyMessage.Gives(CertifiedPart real)) {
                numbers.add(real.number());
                byte[] bytes = real.bytes().clone();
                bytes[bytes.length - 1]++;
                return new TallyMessage.Gives(
                        new CertifiedPart(real.whole(), real.certificate(), real.number(), bytes));
            }
            return message;
        };
        day.runMs(5_000);
        assertThat(numbers).contains(0, 1);
        assertSettles(day);
    }

    private static Tallies market(int shards) {
        return new Tallies(shards, Tallies.LOTS, true);
    }

    private static void assertSettles(Tallies day) {
        day.settle();
        day.runMs(20);
        assertFilled(day);
        long chargedCents = IntStream.range(0, day.ledger.accountCount())
                .mapToLong(account -> day.ledger.account(account).charged().cents())
                .sum();
        assertThat(chargedCents)
                .isEqualTo(Tallies.OFFERED_MW
                        * merit(day).get(Tallies.OFFERED_MW / Tallies.BID_MW).cents());
    }

    private static void assertFilled(Tallies day) {
        Digest auction = day.auction.id();
        List<Tallies.Bid> merit = merit(day);
        day.running.forEach((peer, process) -> {
            ProvedLot lot = process.results.published(auction).orElseThrow().lot(0);
            assertThat(lot.verify(day.cluster, auction)).isTrue();
            List<Digest> slots = merit.stream().map(Tallies.Bid::slot).toList();
            assertThat(process.results.pages(auction, 0, 0, 0, 99).orElseThrow())
                    .allMatch(page -> page.isUnder(lot.summary()))
                    .flatMap(page -> page.rows(lot.result()))
                    .hasSize((int) merit.stream()
                            .filter(bid -> bid.shard() == peer.shard())
                            .count())
                    .allMatch(row -> row.megawatts().orElseThrow().filled()
                            == Math.clamp(
                                    Tallies.OFFERED_MW - (long) Tallies.BID_MW * slots.indexOf(row.slot()),
                                    0,
                                    Tallies.BID_MW));
        });
    }

    /** The first lot's bids. All have one stamp, so equal ones rank as they were made. */
    private static List<Tallies.Bid> merit(Tallies day) {
        return day.bids.stream()
                .filter(bid -> bid.lot() == 0)
                .sorted(Comparator.comparingLong(bid -> -bid.cents()))
                .toList();
    }
}
