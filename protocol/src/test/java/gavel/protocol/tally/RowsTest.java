package gavel.protocol.tally;

import static gavel.protocol.tally.MadeUpDay.lot;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Edition;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.opening.Opened;
import gavel.protocol.tally.MadeUpDay.Entry;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What holds under either set of rules: which copy of a slot counts, and what a page proves. */
class RowsTest {
    private static final long[] FUNDS = {100, 10, 40, 25, 400, 3000};
    private static final int LOTS = 4;
    private static final MadeUpDay DAY = new MadeUpDay(1, LOTS, FUNDS);

    private final SplittableRandom random = new SplittableRandom(5);

    @Test
    void aSpoiledCopyNeitherKillsABidNorLendsItRank() {
        Entry spoiled = bid(0, 50, 50);
        assertThat(DAY.statuses(List.of(spoiled.copy(false), bid(4, 50, 50), spoiled, spoiled)))
                .containsExactly(Status.WON, Status.LOST);
    }

    @Test
    void aBatchThatTheCutRestampsRanksByItsNewStamp() {
        CheckedBatch first = alone(bid(4, 50, 50), 1, 20);
        Entry twin = bid(5, 50, 50);
        Register register = new Register(LOTS, Edition.NEWEST, 7).add(List.of(first, alone(twin, 2, 30)));
        register.add(List.of(first, alone(twin, 2, 10)));

        Opened opened =
                new Opened(Map.of(new LaneId(1, 1), new long[] {50}, new LaneId(2, 1), new long[] {50}), new long[0]);
        Tally tally = OpenedCut.of(Standings.of(register, DAY.auction, 0), opened, 1)
                .reveal(PerLot.NOTHING)
                .tally();
        assertThat(tally.rows(0)).isEqualTo(2);
        assertThat(tally.best(0).orElseThrow().slot()).isEqualTo(twin.slot());
        assertThat(tally.best(0).orElseThrow().rank().stampNs()).isEqualTo(10);
    }

    @Test
    void aStrangersSlotCountsAtItsEarliestCopyThoughALaterOneVerifies() {
        Entry strangers = bid(FUNDS.length, 5, 5);
        Revealed revealed = DAY.reveal(List.of(strangers.copy(false), bid(4, 5, 5), strangers));
        assertThat(revealed.page(0).page().rows())
                .extracting(Page.Row::standing)
                .containsExactly(Standing.BAD_SIGNATURE, Standing.FUNDED);
    }

    @Test
    void anEntryInTheWrongShardIsNotWellSigned() {
        MadeUpDay day = new MadeUpDay(2, LOTS, FUNDS);
        int wrong = 1 - day.cluster.shardOf(MadeUpDay.name(0));
        Revealed revealed = day.reveal(wrong, day.cut(wrong, List.of(bid(0, 5, 5)), 1, 1, random, _ -> {}), 1);
        assertThat(revealed.page(0).page().rows())
                .extracting(Page.Row::standing)
                .containsExactly(Standing.BAD_SIGNATURE);
    }

    @Test
    void aReaderNoticesAPageThatIsMissingRepeatedChangedOrAnotherLots() {
        Revealed revealed = DAY.reveal(
                Stream.generate(() -> bid(5, 10, 3)).limit(3 * Page.ROWS).toList());
        ProvedLot lot = lot(DAY.result(revealed), 0);
        ProvedPage first = revealed.page(0);
        ProvedPage second = revealed.page(1);
        ProvedPage third = revealed.page(2);
        byte[] raised = third.amounts().clone();
        raised[Long.BYTES - 1]++;

        assertThat(RevealedRow.all(lot, List.of(third, first, second)).orElseThrow())
                .hasSize(3 * Page.ROWS);
        assertThat(RevealedRow.all(lot, List.of(first, second))).isEmpty();
        assertThat(RevealedRow.all(lot, List.of(first, second, revealed.page(1))))
                .isEmpty();
        assertThat(RevealedRow.all(lot, List.of(first, second, new ProvedPage(third.page(), raised, third.path()))))
                .isEmpty();
        assertThat(RevealedRow.all(lot, List.of(first, second, third, revealed.page(3))))
                .isEmpty();
        assertThat(lot.verify(DAY.cluster, DAY.auction.id()))
                .as("with no signatures")
                .isFalse();
    }

    @Test
    void everySlotIsProvedByItsOwnPageAndLotOnly() {
        List<Entry> entries = LineRulesTest.randomEntries(random, 600);
        Revealed revealed = DAY.reveal(entries);
        Result result = DAY.result(revealed);
        for (Entry entry : entries) {
            ProvedPage page = revealed.page(revealed.leafOf(entry.slot()).orElseThrow());
            assertThat(new ProvedRow(lot(result, entry.lot()), page).under(result.summary(), entry.slot()))
                    .isPresent();
            assertThat(new ProvedRow(lot(result, (entry.lot() + 1) % LOTS), page).under(result.summary(), entry.slot()))
                    .isEmpty();
        }
        assertThat(revealed.leafOf(MadeUpDay.slot(random))).isEmpty();
    }

    private static CheckedBatch alone(Entry entry, int owner, long stampNs) {
        BatchHeader header = new BatchHeader(
                DAY.auction.id(),
                0,
                new LaneId(owner, 1),
                1,
                0,
                1,
                Digest.ZERO,
                Digest.ZERO,
                BatchHeader.NO_AIM,
                List.of());
        return MadeUpDay.batch(header, stampNs, List.of(entry), false);
    }

    private Entry bid(int account, long deposit, long amount) {
        return new Entry(account, 0, deposit, amount, Optional.empty(), 0, false, true, MadeUpDay.slot(random));
    }
}
