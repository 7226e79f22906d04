package gavel.core.tally;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.host.Peer;
import gavel.protocol.market.Disclosure;
import gavel.protocol.tally.Bulletin;
import gavel.protocol.tally.ProvedLot;
import gavel.protocol.tally.ProvedPage;
import gavel.protocol.tally.RevealedRow;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BulletinPassTest {
    private static final int LOTS = Tallies.LOTS;

    @ParameterizedTest
    @CsvSource({"1, true", "3, false", "9, true"})
    void theFirstShardGetsEveryShardsCurveAndWinners(int shards, boolean divisible) {
        Tallies day = new Tallies(shards, LOTS, divisible, Disclosure.CONFIDENTIAL);

        day.runMs(800);

        assertSettles(day);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void oneShardOrBothMayRestartAtAnyStep(int spared) {
        for (int ms = 10; ms <= 250; ms += 20) {
            Tallies day = new Tallies(2, LOTS, true, Disclosure.CONFIDENTIAL);
            day.runMs(ms);

            List.copyOf(day.running.keySet()).stream()
                    .filter(peer -> peer.shard() != spared)
                    .forEach(peer -> day.start(
                            peer, day.at(peer.validator(), peer.shard()).host.afterCrash()));
            // A question that the crash swallowed is repeated after 3 s.
            day.runMs(3_500);

            assertSettles(day);
        }
    }

    @Test
    void aProcessThatMissedItAllCopiesTheBulletinsWithTheRows() {
        Tallies day = new Tallies(2, LOTS, true, Disclosure.CONFIDENTIAL);
        Peer away = new Peer(4, 0);
        day.running.remove(away);
        day.runMs(800);
        day.settle();

        day.start(away, new ManualHost());
        day.at(4, 0).copier.want(day.auction.id());
        day.runMs(500);

        assertBulletinsMatchTheRows(day);
        assertThat(Results.hasEveryRow(day.at(4, 0).self.store(), day.auction.id()))
                .isTrue();
    }

    private static void assertSettles(Tallies day) {
        day.settle();
        day.runMs(20);
        assertBulletinsMatchTheRows(day);
    }

    private static void assertBulletinsMatchTheRows(Tallies day) {
        for (int position = 0; position < LOTS; position += 19) {
            ProvedLot lot = day.at(1, 0)
                    .results
                    .published(day.auction.id())
                    .orElseThrow()
                    .lot(position);
            List<ProvedPage> rows = IntStream.range(0, day.cluster.shards())
                    .boxed()
                    .flatMap(shard -> pages(day, 1, shard, lot.lot()).stream())
                    .toList();
            for (int validator = 1; validator <= day.cluster.size(); validator++) {
                List<ProvedPage> pieces = pages(day, validator, 0, Bulletin.pagesLot(lot));
                assertThat(pieces).allMatch(page -> page.isUnder(lot.summary()));
                assertThat(Bulletin.read(lot.result(), pieces))
                        .isEqualTo(Bulletin.of(RevealedRow.all(lot, rows).orElseThrow()));
            }
        }
    }

    private static List<ProvedPage> pages(Tallies day, int validator, int shard, int lot) {
        return day.at(validator, shard)
                .results
                .pages(day.auction.id(), lot, 0, lot, 99)
                .orElseThrow();
    }
}
