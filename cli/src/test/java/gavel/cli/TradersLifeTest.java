package gavel.cli;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded {@link Life lives} on real validators. -Dgavel.lives.seed=N and -Dgavel.lives=N pick others, and more. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TradersLifeTest {
    private static final int STEPS = 100;

    static LongStream seeds() {
        long first = Long.getLong("gavel.lives.seed", 1);
        return LongStream.range(first, first + Long.getLong("gavel.lives", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void allThatATraderIsToldAgreesWithTheResult(long seed, @TempDir Path folder) throws Exception {
        try (Venue venue = new Venue(folder)) {
            new Life(venue, seed).live(STEPS);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatStandsIsAlwaysOneWholeBook(long seed, @TempDir Path folder) throws Exception {
        try (Venue venue = new Venue(folder)) {
            new BookLife(venue, seed).live(STEPS / 2);
        }
    }
}
