package gavel.protocol.market;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Money;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CreditLimitTest {
    /** Lot 0 is sold whole, and the others are delivered for this many minutes. */
    private static final int[] MINUTES = {0, 60, 15, 7};

    private record Bid(int position, int lot, long priceCents, int mw) {}

    @Test
    void aCurveNeedsOnlyItsDearestPoint() {
        List<Bid> curve = List.of(new Bid(0, 1, 100, 10), new Bid(1, 1, 60, 10), new Bid(2, 1, 20, 10));
        assertThat(judge(1_200, curve).exposureCents()).isEqualTo(1_200);
        assertThat(judge(1_200, curve).unfunded().stream()).isEmpty();
        assertThat(judge(1_199, curve).unfunded().stream()).containsExactly(1, 2);
    }

    @Test
    void theLargestBookDoesNotOverflow() {
        List<Bid> book = IntStream.range(0, 5_000)
                .mapToObj(at -> new Bid(at, at == 0 ? 0 : 1 + at % 3, Money.MAX_CENTS, Integer.MAX_VALUE))
                .toList();
        CreditLimit limit = judge(Money.MAX_CENTS, book);
        assertThat(limit.exposureCents()).isEqualTo(Delivery.TOO_MUCH_CENTS);
        assertThat(limit.unfunded().stream()).hasSize(4_999).doesNotContain(0);
    }

    @Test
    void randomBooksLoseTheirCheapestBidsUntilTheRestFit() {
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            List<Bid> book = IntStream.range(0, random.nextInt(10))
                    .mapToObj(at ->
                            new Bid(at, random.nextInt(MINUTES.length), 7L * random.nextInt(6), 1 + random.nextInt(9)))
                    .toList();
            long fundsCents = random.nextInt(400);
            List<Bid> left = new ArrayList<>(book);
            BitSet unfunded = new BitSet();
            while (exposureCents(left) > fundsCents) {
                Bid cheapest = Collections.min(
                        left, Comparator.comparingLong(Bid::priceCents).thenComparingInt(bid -> -bid.position));
                left.remove(cheapest);
                unfunded.set(cheapest.position);
            }
            assertThat(judge(fundsCents, book))
                    .as("%s", book)
                    .isEqualTo(new CreditLimit(exposureCents(book), unfunded));
        }
    }

    private static long exposureCents(List<Bid> book) {
        long[] mostCents = new long[MINUTES.length];
        for (Bid bid : book) {
            long mw = book.stream()
                    .filter(other -> other.lot == bid.lot && other.priceCents >= bid.priceCents)
                    .mapToLong(Bid::mw)
                    .sum();
            long cents = bid.lot == 0 ? bid.priceCents : Math.ceilDiv(bid.priceCents * mw * MINUTES[bid.lot], 60);
            mostCents[bid.lot] = Math.max(mostCents[bid.lot], cents);
        }
        return Arrays.stream(mostCents).sum();
    }

    private static CreditLimit judge(long fundsCents, List<Bid> book) {
        Asks asks = new Asks(
                book.stream().mapToLong(Bid::priceCents).toArray(),
                book.stream().mapToInt(Bid::mw).toArray());
        return CreditLimit.judge(
                new Money(fundsCents),
                asks,
                book.stream().mapToInt(Bid::lot).toArray(),
                lot -> lot == 0 ? Optional.empty() : Optional.of(new Delivery(MINUTES[lot])));
    }
}
