package gavel.client.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import gavel.client.Fate;
import gavel.client.audit.Finding.Kind;
import gavel.client.audit.MarketDay.Bid;
import gavel.client.clock.Times;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.file.ReceiptFile;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Product;
import gavel.protocol.market.Ties;
import gavel.protocol.tally.Charges;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.RevealedRow;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two auctions of megawatts with one close on real validators: the first with deposits, and the second under a credit limit. */
class MarketAuditTest {
    private static MarketDay day;
    private static String hydro;
    private static String solar;
    private static String wind;
    private static MarketDay.Outcome deposits;
    private static MarketDay.Outcome limit;
    private static List<ReceiptFile> book;
    private static List<ReceiptFile> uneven;
    private static ReceiptFile abandoned;
    private static Fate commit;

    @BeforeAll
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    static void run(@TempDir Path folder) throws Exception {
        try (MarketDay running = new MarketDay(folder)) {
            day = running;
            hydro = TwoDays.name(day.cluster, "hydro", 0);
            solar = TwoDays.name(day.cluster, "solar", 1);
            wind = TwoDays.name(day.cluster, "wind", 1);
            day.enrol(Map.of(hydro, 3_000L, solar, 10_000L, wind, 10_000L));
            long closeNs = Times.nowNs() + Duration.ofSeconds(15).toNanos();
            MarketDay.Sale first = day.sell(
                    new Listing(
                            "deposits",
                            closeNs,
                            List.of(lot("quarter", 100, 15), lot("spare", 500, 60), Listing.Lot.named("whole"))),
                    List.of(new Money(10), new Money(3), new Money(10)),
                    List.of(
                            new Bid(hydro, 0, 90, 70, 1_575),
                            new Bid(hydro, 0, 41, 20, 205),
                            new Bid(solar, 0, 41, 50, 513),
                            new Bid(wind, 0, 99, 50, 1_237),
                            new Bid(wind, 0, 9, 80, 180),
                            new Bid(wind, 0, 99, 0, 100),
                            new Bid(solar, 1, 20, 30, 600),
                            new Bid(wind, 2, 70, 0, 70),
                            new Bid(solar, 2, 80, 5, 400)));
            day.order(new Instruction.PayOut("out", List.of(new Instruction.Transfer(hydro, new Money(1_000)))));
            MarketDay.Sale second = day.sell(
                    new Listing(
                            "limit",
                            closeNs,
                            new MarketRules(Ties.EQUAL, Collateral.LIMIT),
                            List.of(lot("hour", 21, 60), Listing.Lot.named("whole"))),
                    List.of(Money.ZERO, Money.ZERO),
                    List.of(
                            new Bid(hydro, 0, 100, 10, 0),
                            new Bid(hydro, 0, 50, 11, 0),
                            new Bid(hydro, 1, 28, 0, 0),
                            new Bid(solar, 0, 50, 2, 0)));
            book = day.sendSet(second, closeNs, true, new Bid(wind, 0, 50, 90, 0), new Bid(wind, 1, 20, 0, 0));
            uneven = day.sendSet(first, closeNs, true, new Bid(wind, 2, 11, 0, 11), new Bid(wind, 2, 12, 0, 11));
            abandoned = day.sendSet(second, closeNs, false, new Bid(solar, 0, 99, 21, 0))
                    .getFirst();
            deposits = day.outcome(first);
            limit = day.outcome(second);
            commit = day.fate(second, book.getLast().slot());
        }
    }

    @Test
    void allWinnersPayTheMarginalPriceOrElseTheReserve() {
        assertThat(deposits.lots())
                .extracting(LotResult::cleared)
                .containsExactly(cleared(140, 100, 41, 20, 10), cleared(30, 30, 3, 0, 0), Optional.empty());
        assertThat(deposits.rows())
                .extracting(MarketAuditTest::fate)
                .containsExactly(
                        "won 70",
                        "won 20",
                        "won 10",
                        "over_deposit 0",
                        "lost 0",
                        "unopenable",
                        "won 30",
                        "won",
                        "unopenable",
                        "lost",
                        "over_deposit");
        // 922.5 and 102.5 are rounded up.
        assertThat(charged(deposits)).containsExactly(923L, 103L + 90, 70L);
    }

    /** Of hydro's 3,000, the first auction and the payout leave 1,077. Its curve takes 1,050 of that, so 28 more is one too many. */
    @Test
    void aCreditLimitIsWhatEarlierAuctionsAndPayoutsLeave() {
        assertThat(limit.lots().getFirst().cleared()).isEqualTo(cleared(113, 20, 50, 4, 6));
        assertThat(limit.rows())
                .extracting(MarketAuditTest::fate)
                .containsExactly("won 10", "won 4", "unfunded", "won 2", "won 4", "won", "incomplete");
        assertThat(charged(limit)).containsExactly(923L + 700, 193L + 100, 70L + 200 + 20);
    }

    @Test
    void theReceiptsOfASetAreHonouredIfItIsCommitted() {
        assertThat(((Fate.Revealed) commit).row().slot())
                .isEqualTo(book.getFirst().slot());
        assertThat(book)
                .extracting(receipt ->
                        Complaint.settle(day.cluster, limit.export(), receipt).verdict())
                .containsOnly(Complaint.Verdict.COUNTED);
        assertThat(Complaint.settle(day.cluster, limit.export(), abandoned).verdict())
                .isEqualTo(Complaint.Verdict.EXCLUDED);
    }

    @Test
    void aBooksReceiptIsJudgedByTheBidThatItNames() {
        ReceiptFile whole = uneven.getLast();
        assertThat(List.of(
                        whole,
                        whole.about(uneven.get(0).slot()),
                        whole.about(uneven.get(1).slot()),
                        whole.about(deposits.rows().getFirst().slot())))
                .extracting(receipt -> Complaint.settle(day.cluster, deposits.export(), receipt)
                        .verdict())
                .containsExactly(
                        Complaint.Verdict.MIXED,
                        Complaint.Verdict.COUNTED,
                        Complaint.Verdict.EXCLUDED,
                        Complaint.Verdict.FALSE_RECEIPT);
    }

    @Test
    void noReceiptGivesItsVerdictToABidThatItSaysNothingOf() {
        ReceiptFile winner = uneven.getFirst();
        Digest loser = uneven.get(1).slot();
        assertThat(List.of(
                        winner.about(loser),
                        winner.dropping(loser),
                        uneven.getLast().dropping(loser)))
                .extracting(receipt -> Complaint.settle(day.cluster, deposits.export(), receipt))
                .extracting(Complaint::verdict, Complaint::slot)
                .containsOnly(tuple(Complaint.Verdict.FALSE_RECEIPT, loser));
    }

    @Test
    void theRowsGiveTheDemandCurve() {
        var curve = RevealedRow.demand(deposits.rows().subList(0, 6));
        assertThat(curve.pricesCents()).containsExactly(9, 41, 90);
        assertThat(curve.mws()).containsExactly(80, 70, 70);
    }

    @Test
    void bothPassTheirAudits() {
        Audit first = Audit.of(day.cluster, deposits.export(), Progress.NONE);
        assertThat(first.findings()).isEmpty();
        assertThat(first.totals().orElseThrow().sold()).isEqualTo(3);
        assertThat(first.totals().orElseThrow().money().charged()).isEqualTo("11.86");
        Audit second = Audit.of(
                day.cluster,
                limit.export(),
                AuditChain.empty(day.cluster).with(first.link().orElseThrow()),
                Set.of(),
                Progress.NONE);
        assertThat(second.verdict()).isEqualTo(Audit.Verdict.PASSED);
        Books money = second.totals().orElseThrow().money();
        assertThat(money).isEqualTo(new Books(Collateral.LIMIT, "0.00", "10.20", "0.00", true));
        assertThat(money.describe()).startsWith("10.20 charged").doesNotContain("=");
    }

    @Test
    void aQuorumThatChargesACentTooMuchIsCaught() {
        assertThat(findingsIf(result -> result, charges -> {
                    SortedMap<Integer, Money> first = charges.getFirst().byAccount();
                    first.replaceAll((_, due) -> due.plus(new Money(1)));
                    return List.of(Charges.of(first), charges.getLast());
                }))
                .extracting(Finding::kind, Finding::detail)
                .containsExactly(tuple(Kind.MONEY, hydro + " is charged 9.24 for megawatts that cost 9.23"));
    }

    @Test
    void aQuorumThatSignsAnotherPriceIsCaught() {
        assertThat(findingsIf(
                        result -> {
                            List<LotResult> lots = new ArrayList<>(result.lots());
                            LotResult real = lots.getFirst();
                            lots.set(
                                    0,
                                    new LotResult(
                                            real.lot(),
                                            real.withdrawn(),
                                            real.reserve(),
                                            real.rows(),
                                            cleared(140, 100, 40, 20, 10),
                                            real.winner()));
                            return new Result(result.auction(), result.revealed(), lots);
                        },
                        charges -> charges))
                .anyMatch(found -> found.kind() == Kind.WINNER
                        && found.detail().matches(".*signed a sale of 100 MW.* at 0.40.* at 0.41.*"));
    }

    private static List<Finding> findingsIf(UnaryOperator<Result> result, UnaryOperator<List<Charges>> charges) {
        Export export = deposits.export();
        byte[] log = export.read(Export.LOG.name());
        Settled real =
                Settled.read(day.cluster, export, export.manifest(day.cluster).auction());
        try {
            new Conspiracy(day.roster, day.cluster)
                    .settle(
                            export,
                            result.apply(real.result()),
                            Optional.of(charges.apply(real.auction().charges())));
            return Audit.of(day.cluster, export, Progress.NONE).findings();
        } finally {
            export.write(Export.LOG.name(), log);
        }
    }

    private static List<Long> charged(MarketDay.Outcome outcome) {
        return List.of(hydro, solar, wind).stream()
                .map(account -> day.chargedCents(outcome.export(), account))
                .toList();
    }

    private static String fate(RevealedRow row) {
        return row.status() + row.megawatts().map(mw -> " " + mw.filled()).orElse("");
    }

    private static Optional<LotResult.Cleared> cleared(long askedMw, int soldMw, long priceCents, Integer... marginMw) {
        return Optional.of(
                new LotResult.Cleared(askedMw, soldMw, Optional.of(new Money(priceCents)), List.of(marginMw)));
    }

    private static Listing.Lot lot(String name, int mw, int minutes) {
        return Listing.Lot.named(name).with(Product.megawatts(mw, minutes));
    }
}
