package gavel.protocol.tally;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.bid.Precedence;
import gavel.protocol.table.IntSort;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IntSortTest {
    private static final int ENTRIES = 50_000;

    /** A comparison reads two rows that are far from the cache. A merge sort alone takes 14 for each of so many entries. */
    @ParameterizedTest
    @ValueSource(longs = {0, 0x8000_0001_8000_0001L, -1})
    void entriesInAnyOrderTakeAboutOneComparisonEach(long varyingBits) {
        SplittableRandom random = new SplittableRandom(1);
        List<Precedence> entries = Stream.generate(() -> new Precedence(
                        random.nextLong() & varyingBits,
                        random.nextLong() & varyingBits,
                        random.nextBoolean(),
                        MadeUpDay.slot(random)))
                .limit(ENTRIES)
                .toList();
        int[] order = IntStream.range(0, ENTRIES).toArray();
        AtomicInteger comparisons = new AtomicInteger();

        IntSort.sort(order, Precedence.DIGITS, (at, place) -> entries.get(at).digit(place), (one, other) -> {
            comparisons.incrementAndGet();
            return entries.get(other).overrides(entries.get(one));
        });

        assertThat(IntStream.of(order).mapToObj(entries::get).toList())
                .isEqualTo(entries.stream().sorted().toList());
        assertThat(comparisons).hasValueLessThan(2 * ENTRIES);
    }
}
