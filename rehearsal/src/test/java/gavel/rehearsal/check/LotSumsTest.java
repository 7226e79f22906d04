package gavel.rehearsal.check;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.market.Ties;
import gavel.rehearsal.files.JsonFiles;
import gavel.rehearsal.record.ResultRow.Megawatts;
import gavel.rehearsal.workload.LotRow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One slice bids for 3 MW at 9 and then 3 MW at 5. Another bids twice for 2 MW at 5, before and after that. */
class LotSumsTest {
    @Test
    void ofEveryPriceAndEveryWayToShareOnlyTheRightOnePasses() {
        assertThat(passing(8, Ties.EARLIEST)).containsExactly("5: 3 2 3 0");
        assertThat(passing(8, Ties.EQUAL)).containsExactly("5: 3 2 2 0");
        assertThat(passing(4, Ties.EQUAL)).containsExactly("5: 3 0 0 0");
        assertThat(passing(3, Ties.EARLIEST)).containsExactly("9: 3 0 0 0");
        assertThat(passing(10, Ties.EQUAL)).containsExactly("1: 3 2 3 2");
    }

    @Test
    void theSumsSurviveASlicesReport() throws Exception {
        LotSums sums = LotSums.of(
                new LotRow("north", 1, 2, 60),
                Ties.EQUAL,
                new Megawatts(3, 2, 9),
                List.of(new LotSums.Ask(0, 9, 3, 2, "a")));
        assertThat(JsonFiles.MAPPER.readValue(JsonFiles.MAPPER.writeValueAsBytes(sums), LotSums.class))
                .isEqualTo(sums);
    }

    private static List<String> passing(int offeredMw, Ties ties) {
        LotRow lot = new LotRow("north", 1, offeredMw, 60);
        List<String> passing = new ArrayList<>();
        for (int price = 1; price <= 10; price++) {
            for (int way = 0; way < 4 * 3 * 4 * 3; way++) {
                List<LotSums.Ask> asks = List.of(
                        new LotSums.Ask(0, 9, 3, way % 4, "a"),
                        new LotSums.Ask(0, 5, 3, way / 4 % 4, "c"),
                        new LotSums.Ask(1, 5, 2, way / 16 % 3, "b"),
                        new LotSums.Ask(1, 5, 2, way / 48, "d"));
                Megawatts result = new Megawatts(
                        10, asks.stream().mapToLong(LotSums.Ask::filledMw).sum(), price);
                Breaches breaches = Breaches.none();
                LotSums.of(lot, ties, result, asks.subList(0, 2))
                        .plus(LotSums.of(lot, ties, result, asks.subList(2, 4)))
                        .check(breaches);
                // Each slice checks the bids away from the margin by itself.
                boolean follows = asks.stream()
                        .allMatch(ask -> ask.amount() == result.price()
                                || ask.filledMw() == (ask.amount() > result.price() ? ask.mw() : 0));
                if (follows && breaches.counts().isEmpty()) {
                    passing.add("%d: %d %d %d %d".formatted(price, way % 4, way / 16 % 3, way / 4 % 4, way / 48));
                }
            }
        }
        return passing;
    }
}
