package gavel.protocol.market;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DeliveryTest {
    @Test
    void aChargeIsRoundedHalfUpAndACoverUp() {
        Delivery quarter = new Delivery(15);
        assertThat(quarter.chargeCents(5, 1)).isEqualTo(1);
        assertThat(quarter.coverCents(5, 1)).isEqualTo(2);
        assertThat(quarter.chargeCents(5, 2)).isEqualTo(3);
        assertThat(Delivery.HOUR.chargeCents(1_234, 70)).isEqualTo(86_380);
    }

    @Test
    void productsOfEverySizeAreExactOrTooMuch() {
        Random random = new Random(1);
        for (int round = 0; round < 200_000; round++) {
            long price = random.nextLong((1L << random.nextInt(54)) + 1);
            long mw = random.nextLong(1L << random.nextInt(56));
            int minutes = 1 + random.nextInt(1 << random.nextInt(31));
            assertThat(new Delivery(minutes).chargeCents(price, mw))
                    .isEqualTo(exact(price, mw, minutes, RoundingMode.HALF_UP));
            assertThat(new Delivery(minutes).coverCents(price, mw))
                    .isEqualTo(exact(price, mw, minutes, RoundingMode.UP));
        }
    }

    private static long exact(long price, long mw, int minutes, RoundingMode rounding) {
        return BigDecimal.valueOf(price)
                .multiply(BigDecimal.valueOf(mw))
                .multiply(BigDecimal.valueOf(minutes))
                .divide(BigDecimal.valueOf(60), 0, rounding)
                .min(BigDecimal.valueOf(Delivery.TOO_MUCH_CENTS))
                .longValueExact();
    }
}
