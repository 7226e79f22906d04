package gavel.crypto.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ScalarTest {
    private static final BigInteger L =
            BigInteger.ONE.shiftLeft(252).add(new BigInteger("27742317777372353535851937790883648493"));

    @Test
    void arithmeticAgreesWithBigInteger() {
        List<BigInteger> values = new ArrayList<>();
        Random random = new Random(1);
        for (int bit : new int[] {0, 1, 52, 64, 104, 127, 128, 156, 192, 208, 251, 252}) {
            BigInteger power = BigInteger.ONE.shiftLeft(bit);
            values.addAll(List.of(power, power.subtract(BigInteger.ONE), L.subtract(power)));
            random.ints(5).forEach(_ -> values.add(new BigInteger(300, random).mod(L)));
        }
        for (BigInteger a : values) {
            for (BigInteger b : values) {
                assertThat(scalar(a).add(scalar(b)).bytes())
                        .isEqualTo(bytes(a.add(b).mod(L), 32));
                assertThat(scalar(a).subtract(scalar(b)))
                        .isEqualTo(scalar(a.subtract(b).mod(L)));
                assertThat(scalar(a).multiply(scalar(b)))
                        .isEqualTo(scalar(a.multiply(b).mod(L)));
            }
            assertThat(scalar(a).invert()).isEqualTo(scalar(a.modPow(L.subtract(BigInteger.TWO), L)));
            assertThat(scalar(a).half().add(scalar(a).half())).isEqualTo(scalar(a));
            List<Scalar> halves = scalar(a).halves();
            assertThat(halves.get(1)
                            .multiply(scalar(BigInteger.ONE.shiftLeft(128)))
                            .add(halves.get(0)))
                    .isEqualTo(scalar(a));
            assertThat(new Digits(halves).bits()).isLessThanOrEqualTo(128);
        }
    }

    /** Limbs that are all ones or all zeros give the largest columns and the longest carries. */
    @Test
    void reducesAndMultipliesExtremeLimbs() {
        List<BigInteger> factors = new ArrayList<>();
        for (int pattern = 0; pattern < 1 << 10; pattern++) {
            BigInteger number = BigInteger.ZERO;
            for (int bit = 0; bit < 512; bit++) {
                number = (pattern >> (bit / 52) & 1) == 1 ? number.setBit(bit) : number;
            }
            assertThat(Scalar.reduce(bytes(number, 64))).isEqualTo(scalar(number.mod(L)));
            if (pattern < 1 << 5) {
                factors.add(number.mod(BigInteger.ONE.shiftLeft(252)));
            }
        }
        for (BigInteger a : factors) {
            for (BigInteger b : factors) {
                assertThat(scalar(a).multiply(scalar(b)))
                        .isEqualTo(scalar(a.multiply(b).mod(L)));
            }
        }
    }

    @Test
    void reducesNumbersOfEveryLength() {
        Random random = new Random(2);
        for (int bits = 0; bits <= 512; bits++) {
            BigInteger ones = BigInteger.ONE.shiftLeft(bits).subtract(BigInteger.ONE);
            for (BigInteger number : List.of(ones, new BigInteger(bits, random))) {
                assertThat(Scalar.reduce(bytes(number, (bits + 7) / 8))).isEqualTo(scalar(number.mod(L)));
            }
        }
        assertThat(Scalar.of(Long.MIN_VALUE))
                .isEqualTo(scalar(BigInteger.valueOf(Long.MIN_VALUE).mod(L)));
    }

    @Test
    void refusesTheOrderAndAbove() {
        assertThat(Scalar.isCanonical(bytes(L.subtract(BigInteger.ONE), 32), 0)).isTrue();
        assertThatThrownBy(() -> scalar(L)).hasMessageContaining("below the group order");
        byte[] ones = new byte[32];
        Arrays.fill(ones, (byte) -1);
        assertThat(Scalar.isCanonical(ones, 0)).isFalse();
    }

    private static Scalar scalar(BigInteger value) {
        return Scalar.fromBytes(bytes(value, 32));
    }

    private static byte[] bytes(BigInteger value, int length) {
        byte[] bytes = new byte[length];
        for (int i = 0; i < length; i++) {
            bytes[i] = value.shiftRight(8 * i).byteValue();
        }
        return bytes;
    }
}
