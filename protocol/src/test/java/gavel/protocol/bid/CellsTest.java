package gavel.protocol.bid;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CellsTest {
    private static final int COUNT = 100_000;

    @Test
    void numbersThatShareHashesSurviveSplitsAndReplacements() {
        int[] hashes = new SplittableRandom(1).ints(COUNT / 2).toArray();
        Cells cells = new Cells(PagedRows.Overflow.NONE);
        assertThat(cells.find(0, _ -> true)).isEqualTo(Cells.ABSENT);
        for (int number = 0; number < COUNT; number++) {
            cells.add(hashes[number / 2], number);
            if (number % 3 == 0) {
                cells.replace(hashes[number / 2], number, COUNT + number);
            }
        }

        assertThat(IntStream.range(0, COUNT))
                .allMatch(number -> cells.find(hashes[number / 2], it -> it % COUNT == number)
                        == (number % 3 == 0 ? COUNT + number : number));
        assertThat(cells.find(hashes[0], _ -> false)).isEqualTo(Cells.ABSENT);
    }
}
