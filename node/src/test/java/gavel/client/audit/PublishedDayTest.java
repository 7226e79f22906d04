package gavel.client.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import gavel.client.audit.MarketDay.Bid;
import gavel.client.clock.Times;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Product;
import gavel.protocol.market.Ties;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replays a real auction with equal parts and no reserve, and compares every figure with the published one. The project has no
 * right to such data, so it runs only with {@code -Dgavel.publishedDay=FOLDER}. There, {@code lots.csv} has
 * {@code lot,offered_mw,published_price,published_mw} and {@code bids.csv} has {@code lot,price,mw,published_mw}.
 */
@EnabledIfSystemProperty(named = PublishedDayTest.FOLDER, matches = ".+")
class PublishedDayTest {
    static final String FOLDER = "gavel.publishedDay";

    @Test
    @Timeout(120)
    void twoShardsReproduceEveryPriceAndAward(@TempDir Path folder) throws Exception {
        List<List<String>> lots = read("lots.csv");
        List<List<String>> rows = read("bids.csv");
        List<String> names = lots.stream().map(List::getFirst).toList();
        // Bidders are not published, so each bid has an account of its own.
        List<Bid> bids = IntStream.range(0, rows.size())
                .mapToObj(at -> new Bid(
                        "bidder-" + at,
                        names.indexOf(rows.get(at).getFirst()),
                        cents(rows.get(at).get(1)),
                        Integer.parseInt(rows.get(at).get(2)),
                        0))
                .toList();
        try (MarketDay day = new MarketDay(folder)) {
            day.enrol(bids.stream().collect(Collectors.toMap(Bid::account, _ -> 1L << 40)));
            Listing listing = new Listing(
                    "real",
                    Times.nowNs() + Duration.ofSeconds(30).toNanos(),
                    new MarketRules(Ties.EQUAL, Collateral.LIMIT),
                    lots.stream()
                            .map(lot -> Listing.Lot.named(lot.getFirst())
                                    .with(Product.megawatts(Integer.parseInt(lot.get(1)), 60)))
                            .toList());
            MarketDay.Outcome outcome =
                    day.outcome(day.sell(listing, Collections.nCopies(lots.size(), Money.ZERO), bids));

            assertThat(outcome.lots())
                    .extracting(
                            lot -> lot.price().orElseThrow().cents(),
                            lot -> lot.cleared().orElseThrow().soldMw())
                    .isEqualTo(lots.stream()
                            .map(lot -> tuple(cents(lot.get(2)), Integer.parseInt(lot.get(3))))
                            .toList());
            assertThat(outcome.rows())
                    .extracting(row -> row.megawatts().orElseThrow().filled())
                    .isEqualTo(rows.stream()
                            .map(row -> Integer.parseInt(row.get(3)))
                            .toList());
            assertThat(Audit.of(day.cluster, outcome.export(), Progress.NONE).verdict())
                    .isEqualTo(Audit.Verdict.PASSED);
            System.out.println(lots.size() + " prices and " + rows.size() + " awards are as published");
        }
    }

    private static List<List<String>> read(String file) throws IOException {
        return Files.readAllLines(Path.of(System.getProperty(FOLDER), file)).stream()
                .skip(1)
                .map(line -> List.of(line.split(",")))
                .toList();
    }

    private static long cents(String price) {
        return new BigDecimal(price).movePointRight(2).longValueExact();
    }
}
