package gavel.protocol.market;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Money;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CurtailmentTest {
    @Test
    void anAwardKeepsItsFractionRoundedDownAndPaysForJustThat() {
        assertThat(new Curtailment(Delivery.HOUR, new Money(500), 100, 60).of(33))
                .isEqualTo(new Curtailment.Rest(19, new Money(7_000)));
        // 61 MW cost 76.4025 and 30 MW cost 37.575, while 31 MW by themselves would come to 38.83.
        assertThat(new Curtailment(new Delivery(15), new Money(501), 100, 50).of(61))
                .isEqualTo(new Curtailment.Rest(30, new Money(7_640 - 3_758)));
        assertThat(new Curtailment(Delivery.HOUR, new Money(500), 70, 80).of(33))
                .isEqualTo(new Curtailment.Rest(33, Money.ZERO));
    }

    @Test
    void theBidsOfAnAwardAddUpToIt() {
        Random random = new Random(1);
        for (int trial = 0; trial < 10_000; trial++) {
            int[] bids = random.ints(1 + random.nextInt(5), 1, 9).toArray();
            int wonMw = Arrays.stream(bids).sum();
            int soldMw = wonMw + random.nextInt(30);
            Curtailment cut = new Curtailment(
                    new Delivery(1 + random.nextInt(60)),
                    new Money(random.nextInt(20)),
                    soldMw,
                    random.nextInt(soldMw + 2));
            int beforeMw = 0;
            int leftMw = 0;
            Money refund = Money.ZERO;
            for (int filledMw : bids) {
                Curtailment.Rest part = cut.ofBid(wonMw, beforeMw, filledMw);
                assertThat(part.leftMw()).isBetween(0, filledMw);
                beforeMw += filledMw;
                leftMw += part.leftMw();
                refund = refund.plus(part.refund());
            }
            assertThat(new Curtailment.Rest(leftMw, refund)).isEqualTo(cut.of(wonMw));
        }
    }
}
