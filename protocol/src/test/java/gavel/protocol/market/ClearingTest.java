package gavel.protocol.market;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Money;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ClearingTest {
    private record Bid(int account, long priceCents, int mw) {}

    private static final int SHARDS = 3;

    private record Clearing(Margin margin, long askedMw, int[] filledMw) {
        int soldMw() {
            return Arrays.stream(filledMw).sum();
        }

        Optional<Money> price() {
            return Optional.of(margin.price()).filter(_ -> soldMw() > 0);
        }
    }

    @Test
    void allWinnersPayTheMarginalPrice() {
        Clearing lot = clear(
                100, 10, Ties.EARLIEST, new Bid(1, 90, 70), new Bid(2, 40, 50), new Bid(3, 20, 5), new Bid(4, 9, 80));
        assertThat(lot.price()).contains(new Money(40));
        assertThat(lot.filledMw()).containsExactly(70, 30, 0, 0);
        assertThat(lot.askedMw()).isEqualTo(125);
    }

    @Test
    void demandThatJustMeetsTheOfferPaysTheReserve() {
        assertThat(clear(100, 10, Ties.EQUAL, new Bid(1, 90, 100)).price()).contains(new Money(10));
        assertThat(clear(100, 10, Ties.EQUAL, new Bid(1, 90, 100), new Bid(2, 10, 1))
                        .price())
                .contains(new Money(90));
    }

    @Test
    void equalPartsGoByAccountAndWhatOneLeavesIsSharedAgain() {
        Clearing lot =
                clear(20, 0, Ties.EQUAL, new Bid(1, 5, 6), new Bid(2, 5, 3), new Bid(1, 5, 6), new Bid(3, 5, 50));
        assertThat(lot.filledMw()).containsExactly(6, 3, 2, 8);
        assertThat(lot.soldMw()).isEqualTo(19);
    }

    @Test
    void aLotThatRoundingLeavesUnsoldHasNoPrice() {
        Clearing lot = clear(1, 0, Ties.EQUAL, new Bid(1, 5, 1), new Bid(2, 5, 1));
        assertThat(lot.price()).isEmpty();
        assertThat(lot.askedMw()).isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource
    void theLargestQuantitiesDoNotOverflow(Ties ties) {
        int most = Product.MAX_MW;
        Bid bid = new Bid(1, Money.MAX_CENTS, most);
        Clearing lot = clear(most, 0, ties, bid, bid, bid);
        assertThat(lot.filledMw()).containsExactly(most, 0, 0);
        assertThat(lot.margin()).isEqualTo(new Margin(Money.ZERO, Money.MAX, most));
        assertThat(lot.askedMw()).isEqualTo(3L * most);
    }

    @ParameterizedTest
    @EnumSource
    void randomLotsClearAsIfSoldOneMegawattAtATime(Ties ties) {
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            Bid[] bids = randomBids(random);
            int offeredMw = 1 + random.nextInt(40);
            int reserve = random.nextInt(4);
            Clearing lot = clear(offeredMw, reserve, ties, bids);

            long askedMw = mwFrom(reserve, bids);
            int price = askedMw <= offeredMw
                    ? reserve
                    : IntStream.range(reserve, 10)
                            .filter(at -> mwFrom(at, bids) >= offeredMw)
                            .max()
                            .orElseThrow();
            int[] filledMw = oneAtATime(offeredMw, price, ties, bids);
            assertThat(lot.filledMw()).as(Arrays.toString(bids)).isEqualTo(filledMw);
            assertThat(lot.askedMw()).isEqualTo(askedMw);
            assertThat(lot.margin()).isEqualTo(new Margin(new Money(reserve), new Money(price), (int)
                    (offeredMw - mwFrom(price + 1, bids))));
            assertThat(lot.price())
                    .isEqualTo(Optional.of(new Money(price))
                            .filter(_ -> Arrays.stream(filledMw).sum() > 0));
        }
    }

    @Test
    void theCurvesOfShardsAddUpToTheLots() {
        Random random = new Random(2);
        for (int round = 0; round < 1_000; round++) {
            Bid[] bids = randomBids(random);
            List<Demand> shards = IntStream.range(0, 3)
                    .mapToObj(shard -> Arrays.stream(bids)
                            .filter(bid -> bid.account % 3 == shard)
                            .toArray(Bid[]::new))
                    .map(some -> Demand.of(asks(some)))
                    .toList();
            assertThat(Demand.sum(shards)).usingRecursiveComparison().isEqualTo(Demand.of(asks(bids)));
        }
    }

    /** With equal parts, a round gives 1 MW to each account that wants more, and takes place only if all can have it. */
    private static int[] oneAtATime(int offeredMw, int price, Ties ties, Bid[] bids) {
        int[] filledMw = Arrays.stream(bids)
                .mapToInt(bid -> bid.priceCents > price ? bid.mw : 0)
                .toArray();
        IntPredicate wantsMore = at -> bids[at].priceCents == price && filledMw[at] < bids[at].mw;
        while (true) {
            List<Integer> round = new ArrayList<>();
            IntStream.range(0, bids.length).filter(wantsMore).forEach(at -> {
                if (round.stream()
                        .noneMatch(other -> ties == Ties.EARLIEST || bids[other].account == bids[at].account)) {
                    round.add(at);
                }
            });
            if (round.isEmpty() || Arrays.stream(filledMw).sum() + round.size() > offeredMw) {
                return filledMw;
            }
            round.forEach(at -> filledMw[at]++);
        }
    }

    private static long mwFrom(int price, Bid[] bids) {
        return Arrays.stream(bids)
                .filter(bid -> bid.priceCents >= price)
                .mapToLong(Bid::mw)
                .sum();
    }

    private static Bid[] randomBids(Random random) {
        return IntStream.range(0, random.nextInt(12))
                .mapToObj(_ -> new Bid(random.nextInt(5), random.nextInt(5), 1 + random.nextInt(12)))
                .toArray(Bid[]::new);
    }

    private static Asks asks(Bid... bids) {
        return new Asks(
                Arrays.stream(bids).mapToLong(Bid::priceCents).toArray(),
                Arrays.stream(bids).mapToInt(Bid::mw).toArray());
    }

    /** Takes the bids, which are in rank order, through both passes. An account lives in one shard. */
    private static Clearing clear(int offeredMw, long reserveCents, Ties ties, Bid... bids) {
        List<Bid[]> shards = IntStream.range(0, SHARDS)
                .mapToObj(shard -> Arrays.stream(bids)
                        .filter(bid -> bid.account % SHARDS == shard)
                        .toArray(Bid[]::new))
                .toList();
        Margin margin = Demand.sum(shards.stream()
                        .map(some -> Demand.unpack(
                                Demand.of(asks(some)).top(offeredMw).pack()))
                        .toList())
                .margin(offeredMw, new Money(reserveCents));
        List<int[]> tied = IntStream.range(0, SHARDS)
                .mapToObj(shard -> IntStream.range(0, bids.length)
                        .filter(at -> bids[at].account % SHARDS == shard
                                && bids[at].priceCents == margin.price().cents())
                        .toArray())
                .toList();
        List<Claims> reports = new ArrayList<>();
        for (int shard = 0; shard < SHARDS; shard++) {
            List<Claims.Claim> own = Arrays.stream(tied.get(shard))
                    .mapToObj(at -> new Claims.Claim(at, bids[at].account % SHARDS, bids[at].mw))
                    .toList();
            long askedMw = mwFrom((int) reserveCents, shards.get(shard));
            reports.add(Claims.unpack(
                    Claims.of(askedMw, own, select(bids, tied.get(shard), Bid::account), ties, margin.leftMw())
                            .pack()));
        }
        Claims all = Claims.sum(reports, ties, margin.leftMw());
        int[] marginMw = all.mwByShard(SHARDS, ties, margin.leftMw());
        int[] filledMw = Arrays.stream(bids)
                .mapToInt(bid -> bid.priceCents > margin.price().cents() ? bid.mw : 0)
                .toArray();
        for (int shard = 0; shard < SHARDS; shard++) {
            int[] own = tied.get(shard);
            int[] sharesMw = ties.share(marginMw[shard], select(bids, own, Bid::account), select(bids, own, Bid::mw));
            IntStream.range(0, own.length).forEach(at -> filledMw[own[at]] = sharesMw[at]);
        }
        return new Clearing(margin, all.askedMw(), filledMw);
    }

    private static int[] select(Bid[] bids, int[] positions, ToIntFunction<Bid> field) {
        return Arrays.stream(positions).map(at -> field.applyAsInt(bids[at])).toArray();
    }
}
