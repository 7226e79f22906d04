package gavel.protocol.opening;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CentsTest {
    @Test
    void keepsAmountsOfEveryLength() {
        long[] amounts = IntStream.range(0, Long.SIZE)
                .mapToLong(bits -> 1L << bits)
                .flatMap(power -> LongStream.of(power - 2, power - 1, power, -power))
                .toArray();
        assertThat(Cents.of(amounts).amounts()).isEqualTo(amounts);
    }

    @Test
    void anAmountOfTwentyThousandTakesThreeBytes() {
        assertThat(Cents.of(new long[] {20_000_00}).packed()).hasSize(3);
    }

    @Test
    void aWholeChunkOfTheLongestAmountsFits() {
        long[] amounts = new long[ChunkId.MAX_SIZE];
        Arrays.fill(amounts, Long.MAX_VALUE);
        assertThat(Cents.of(amounts).amounts()).isEqualTo(amounts);
    }

    @Test
    void anAmountThatDoesNotEndIsLeftOut() {
        assertThat(new Cents(new byte[] {8, -1, -1}).amounts()).containsExactly(7);
    }
}
