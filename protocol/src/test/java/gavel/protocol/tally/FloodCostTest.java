package gavel.protocol.tally;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Listing;
import gavel.protocol.bid.Commit;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.Disclosure;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Product;
import gavel.protocol.market.Ties;
import gavel.protocol.opening.HeadTable;
import gavel.protocol.opening.Opened;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The room bounds how many entries an account or a liar has in a cut, so each must cost about the same however many there are. A
 * restart, a refill and the audit take these same steps.
 */
class FloodCostTest {
    private static final int FEW = 1_000;
    private static final int MANY = 32_000;

    private static final StepCounter COUNTER = new StepCounter();

    enum Shape {
        PLAIN_BIDS,
        ONE_LINE_BACKWARDS,
        MANY_LINES_BACKWARDS,
        COPIES_AND_FORGERIES,
        SWEEPS_BELOW_MANY_LINES,
        SWEEPS_ALONG_ONE_LINE,
        CONDITIONAL_LINES,
        SUCCESSORS_ON_ONE_LINE,
        ONE_MARK_FROM_LINE_TO_LINE,
        ONE_MARK_ON_ALL_LINES_AT_ONCE,
        WITHDRAWALS_BY_MARK_OVER_ANOTHER_BID,
        LAPSES_OVER_A_LONG_RUN,
        ONE_LARGE_BOOK,
        MANY_SMALL_BOOKS,
        ONE_BOOK_COMMITTED_OFTEN,
        RIVALS_FOR_ONE_INDEX,
        ABANDONED_SETS_ON_ONE_LINE,
        LINKS_TO_ONE_BID,
        LINKS_TO_NOTHING
    }

    @ParameterizedTest
    @EnumSource
    void anEntryAmongManyCostsLittleMoreThanOneAmongFew(Shape shape) throws ReflectiveOperationException {
        for (String lot : List.of("whole", "divisible")) {
            var _ = stepsForEach(lot, shape, FEW); // The first run also sets up the days.
            long amongFew = stepsForEach(lot, shape, FEW);

            // A sort takes half as many steps again.
            assertThat(stepsForEach(lot, shape, MANY)).as(lot).isLessThan(amongFew * 3 / 2);
        }
    }

    /** It has one thread, and only the room bounds it. */
    @Test
    void marksAddNothingToTheJobThatJudgesTheCut() throws ReflectiveOperationException {
        var _ = stepsToJudge(Shape.MANY_LINES_BACKWARDS, FEW);

        assertThat(stepsToJudge(Shape.ONE_MARK_FROM_LINE_TO_LINE, MANY))
                .isLessThanOrEqualTo(stepsToJudge(Shape.MANY_LINES_BACKWARDS, MANY));
    }

    private static long stepsToJudge(Shape shape, int entries) throws ReflectiveOperationException {
        return COUNTER.steps(Day.class, "judged", shape.name(), entries)
                - COUNTER.steps(Day.class, "filed", shape.name(), entries);
    }

    private static long stepsForEach(String lot, Shape shape, int entries) throws ReflectiveOperationException {
        return COUNTER.steps(Day.class, lot, shape.name(), entries) / entries;
    }

    /** Runs inside the {@link StepCounter}. */
    static final class Day {
        private static final long[] FUNDS = {FEW / 10};
        private static final MadeUpDay WHOLE = new MadeUpDay(1, 1, FUNDS, MadeUpDay.Release.V5);
        private static final MadeUpDay WITH_LABELS = new MadeUpDay(1, 1, FUNDS);
        private static final MadeUpDay DIVISIBLE = new MadeUpDay(
                1,
                new MarketRules(Ties.EQUAL, Collateral.LIMIT, Disclosure.CONFIDENTIAL),
                List.of(Listing.Lot.named("hour").with(Product.megawatts(60, 60))),
                FUNDS,
                MadeUpDay.Release.V5);

        private Day() {}

        static void whole(String shape, int entries) {
            run(WHOLE, flood(Shape.valueOf(shape), entries), 0);
        }

        static void divisible(String shape, int entries) {
            run(DIVISIBLE, flood(Shape.valueOf(shape), entries), 1);
        }

        static Register filed(String shape, int entries) {
            return new Register(1, WITH_LABELS.auction.rules(), 7)
                    .add(flood(Shape.valueOf(shape), entries).batches(WITH_LABELS.auction.id()));
        }

        static Standings judged(String shape, int entries) {
            return Standings.of(filed(shape, entries), WITH_LABELS.auction, 0);
        }

        private static void run(MadeUpDay day, Flood flood, int mw) {
            Register register = new Register(1, day.auction.rules(), 7);
            HeadTable heads = new HeadTable(_ -> false, 7, PagedRows.Overflow.NONE);
            for (CheckedBatch batch : flood.batches(day.auction.id())) {
                register.add(List.of(batch));
                heads.add(batch);
                var _ = heads.headsSoFar();
            }
            var _ = heads.finalHeads();

            Opened opened = new Opened(
                    Map.of(
                            Flood.LANE,
                            LongStream.generate(() -> 1).limit(flood.size()).toArray()),
                    Map.of(
                            Flood.LANE,
                            IntStream.generate(() -> mw).limit(flood.size()).toArray()),
                    new long[1]);
            OpenedCut cut = OpenedCut.of(Standings.of(register, day.auction, 0), opened, 1);
            Revealed revealed = cut.reveal(Clearing.ofAll(day.auction, new long[1], List.of(cut)));
            flood.slots().forEach(revealed::leafOf);
            IntStream.range(0, revealed.leaves()).forEach(revealed::slots);
        }

        private static Flood flood(Shape shape, int entries) {
            Flood flood = new Flood();
            Commit ofTheFirst = flood.bid(0, 0).inSet(0).ofLast(1);
            int half = entries / 2;
            for (int i = 1; i < entries; i++) {
                var _ = switch (shape) {
                    case PLAIN_BIDS -> flood.plain();
                    case ONE_LINE_BACKWARDS -> flood.bid(0, entries - i);
                    case MANY_LINES_BACKWARDS -> flood.bid(i, entries - i);
                    case COPIES_AND_FORGERIES -> flood.copy(0, i % 2 == 0);
                    case SWEEPS_BELOW_MANY_LINES ->
                        i < half ? flood.withdrawal(i, i).sweeping() : flood.bid(i, entries);
                    case SWEEPS_ALONG_ONE_LINE ->
                        i % 2 == 0 ? flood.withdrawal(0, i).sweeping() : flood.bid(0, i);
                    case CONDITIONAL_LINES -> flood.bid(i, 1).havingSeen(0);
                    case SUCCESSORS_ON_ONE_LINE -> flood.bid(0, i).succeeding(i / 2);
                    case ONE_MARK_FROM_LINE_TO_LINE -> flood.bid(i, entries - i).marked(1);
                    case ONE_MARK_ON_ALL_LINES_AT_ONCE ->
                        flood.bid(i, i < half ? 1 : 2).marked(1);
                    case WITHDRAWALS_BY_MARK_OVER_ANOTHER_BID ->
                        i < half
                                ? flood.bid(i, i).marked(i)
                                : flood.withdrawal(1, i).havingSeen(0).marked(2 + i - half);
                    case LAPSES_OVER_A_LONG_RUN -> flood.bid(1, i).havingSeen(0).marked(i < half ? 0 : 1);
                    case ONE_LARGE_BOOK ->
                        i + 1 < entries
                                ? flood.bid(i, 0).inSet(i)
                                : flood.commit(0, flood.ofLast(i)).sweeping();
                    case MANY_SMALL_BOOKS ->
                        i % 2 == 0
                                ? flood.bid(i, i).inSet(0)
                                : flood.commit(i - 1, flood.ofLast(1)).sweeping();
                    case ONE_BOOK_COMMITTED_OFTEN -> flood.commit(0, ofTheFirst).sweeping();
                    case RIVALS_FOR_ONE_INDEX ->
                        i % 2 == 0 ? flood.bid(i, 0).inSet(0) : flood.commit(0, flood.ofLast(1));
                    case ABANDONED_SETS_ON_ONE_LINE ->
                        i % 2 == 0 ? flood.bid(0, i).inSet(0) : flood.bid(0, i);
                    case LINKS_TO_ONE_BID -> flood.bid(i, 1).linkedTo(1);
                    case LINKS_TO_NOTHING -> flood.bid(i, 1).linkedTo(entries + i);
                };
            }
            return flood;
        }
    }
}
