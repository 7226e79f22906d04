package gavel.protocol.tally;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Revision;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Product;
import gavel.protocol.market.Ties;
import gavel.protocol.tally.MadeUpDay.Entry;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Where the market's rules meet those of lines and funds. Lot 0 offers 10 MW for an hour, lot 1 is sold whole, and lot 2 is the largest. */
class MarketRulesTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Entry> entries = new ArrayList<>();
    private final long[] reserves = new long[3];
    private MadeUpDay day = day(Collateral.DEPOSIT, 10_000, 10_000);

    @Test
    void anUnchangedBidKeepsItsTieAndAnotherQuantityDoesNot() {
        bid(0, 0, 1, 50, 8, 500);
        bid(1, 0, 1, 50, 8, 500);
        bid(0, 0, 1, 50, 8, 500);
        assertThat(fates()).containsExactly("withdrawn 0", "won 2", "won 8");
        bid(0, 0, 1, 50, 7, 500);
        assertThat(fates()).containsExactly("withdrawn 0", "won 8", "withdrawn 0", "won 2");
    }

    @Test
    void aLotWhoseReserveDoesNotOpenSellsNothing() {
        reserves[0] = -1;
        bid(0, 0, 1, 50, 8, 500);
        assertThat(fates()).containsExactly("lost 0");
        assertThat(tally().result.lots().getFirst().cleared()).contains(LotResult.Cleared.NOTHING);
    }

    @Test
    void aQuantityThatTheLotDoesNotTakeHoldsItsDepositAndHasNoExposure() {
        for (Collateral collateral : Collateral.values()) {
            day = day(collateral, 600);
            entries.clear();
            bid(0, 0, 1, 500, 0, 200);
            bid(0, 0, 2, 500, Product.MAX_MW + 1, 200);
            bid(0, 1, 1, 600, 1, 200);
            bid(0, 1, 2, 1, 0, 1);
            assertThat(fates())
                    .containsExactly(
                            "unopenable",
                            "unopenable",
                            "unopenable",
                            collateral == Collateral.LIMIT ? "won" : "unfunded");
        }
    }

    @Test
    void theLargestBidsOverflowNothing() {
        for (Collateral collateral : Collateral.values()) {
            day = day(collateral, Money.MAX_CENTS, Money.MAX_CENTS);
            entries.clear();
            reserves[2] = 1_000_000;
            bid(0, 2, 1, Money.MAX_CENTS, Product.MAX_MW, Money.MAX_CENTS);
            bid(1, 2, 1, 1_000_000, Product.MAX_MW, Money.MAX_CENTS);
            assertThat(fates())
                    .containsExactly(collateral == Collateral.LIMIT ? "unfunded 0" : "over_deposit 0", "won 1000000");
            assertThat(tally().rows.charges().orElseThrow().byAccount())
                    .isEqualTo(Map.of(1, new Money(8_784_000_000_000_000L)));
        }
    }

    @Test
    void aCreditLimitDropsTheLastOfTheCheapestBidsByItsRankInATie() {
        day = day(Collateral.LIMIT, 240);
        bid(0, 0, 1, 50, 4, 0);
        bid(0, 1, 1, 50, 0, 0);
        bid(0, 0, 1, 50, 4, 0);
        assertThat(fates()).containsExactly("withdrawn 0", "unfunded", "won 4");
    }

    @Test
    void aWithdrawnLotTakesNoFundsAndPublishesNoAmount() {
        for (Collateral collateral : Collateral.values()) {
            day = day(collateral, 400);
            entries.clear();
            bid(0, 0, 1, 50, 8, 400);
            bid(0, 1, 1, 40, 0, 400);
            assertThat(fates()).containsExactly("won 8", "unfunded");
            day.order(new Instruction.WithdrawLots(day.auction.id(), List.of(0)));
            assertThat(fates()).containsExactly("lot_withdrawn", "won");
            assertThat(tally().result.lots()).extracting(LotResult::isWithdrawn).containsExactly(true, false, false);
            assertThat(tally().rows.charges().orElseThrow().byAccount()).isEmpty();
        }
    }

    @Test
    void theIdCoversEveryTerm() {
        Listing.Lot lot = Listing.Lot.named("a");
        assertThat(List.of(
                        new Listing("day", 1, List.of(lot)),
                        new Listing("day", 1, List.of(lot.with(Product.megawatts(1, 60)))),
                        new Listing("day", 1, List.of(lot.with(Product.megawatts(1, 15)))),
                        new Listing("day", 1, new MarketRules(Ties.EQUAL, Collateral.DEPOSIT), List.of(lot)),
                        new Listing("day", 1, new MarketRules(Ties.EARLIEST, Collateral.LIMIT), List.of(lot))))
                .extracting(listing -> listing.id(day.cluster))
                .doesNotHaveDuplicates();
        assertThatThrownBy(() -> new Listing("day", 1, Optional.of(MarketRules.DEFAULT), List.of(lot)))
                .hasMessageContaining("default");
    }

    private static MadeUpDay day(Collateral collateral, long... funds) {
        List<Listing.Lot> lots = List.of(
                Listing.Lot.named("hour").with(Product.megawatts(10, 60)),
                Listing.Lot.named("whole"),
                Listing.Lot.named("year").with(Product.megawatts(Product.MAX_MW, Product.MAX_MINUTES)));
        return new MadeUpDay(1, new MarketRules(Ties.EARLIEST, collateral), lots, funds, MadeUpDay.Release.V6);
    }

    private void bid(int account, int lot, int line, long cents, int mw, long depositCents) {
        entries.add(new Entry(
                account,
                lot,
                depositCents,
                cents,
                Optional.of(new Digest(0, line, 0, 0)),
                Revision.LEAST + entries.size(),
                false,
                true,
                MadeUpDay.slot(random)));
        day.megawatts.put(entries.getLast().slot(), mw);
    }

    private record Tallied(Result result, Revealed rows) {}

    private Tallied tally() {
        OpenedCut cut = day.open(0, day.cut(0, entries, 1, 3, random, _ -> {}), 2);
        PerLot cleared = Clearing.ofAll(day.auction, reserves, List.of(cut));
        Revealed rows = cut.reveal(cleared);
        return new Tallied(Result.merge(day.auction, reserves, cleared, List.of(rows.tally())), rows);
    }

    /** Each entry's status, with the MW that it won. */
    private List<String> fates() {
        Tallied tallied = tally();
        return IntStream.range(0, reserves.length)
                .mapToObj(
                        lot -> tallied.rows.page(lot).rows(tallied.result.lots().get(lot)))
                .flatMap(List::stream)
                .sorted(Comparator.comparing(RevealedRow::rank))
                .map(row -> row.status()
                        + row.megawatts().map(mw -> " " + mw.filled()).orElse(""))
                .toList();
    }
}
