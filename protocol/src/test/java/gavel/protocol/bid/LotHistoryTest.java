package gavel.protocol.bid;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.bid.LotHistory.Said;
import gavel.wire.Digest;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LotHistoryTest {
    private static final int ENTRIES = 30_000;

    /** One key's millions of entries are far from the cache, so the tally's time goes with how often they are read. */
    @Test
    void entriesWhoseMarksChainAllTheirLinesAreReadOnceEach() {
        SplittableRandom random = new SplittableRandom(1);
        List<Said<Integer>> entries = IntStream.range(0, ENTRIES)
                .mapToObj(at -> new Said<>(
                        at,
                        Line.numbered(random.nextInt(1, ENTRIES / 3)),
                        new Precedence(Revision.LEAST + at, false, Digest.ZERO),
                        random.nextBoolean(),
                        random.nextInt(1, ENTRIES / 3),
                        Scope.LINE,
                        false))
                .toList();
        AtomicInteger reads = new AtomicInteger();

        var _ = LotHistory.judge(
                ENTRIES,
                at -> {
                    reads.incrementAndGet();
                    return entries.get(at);
                },
                _ -> null,
                true,
                (_, _) -> true,
                7,
                PagedRows.Overflow.NONE);

        assertThat(reads).hasValue(ENTRIES);
    }
}
