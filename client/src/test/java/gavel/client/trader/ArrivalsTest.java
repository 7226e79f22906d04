package gavel.client.trader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.clock.Moment;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArrivalsTest {
    private static final int EACH = 2_000;

    private final AccountFolder folder;

    ArrivalsTest(@TempDir Path path) {
        folder = new AccountFolder(path, "hydro");
    }

    @Test
    void anInstructionWaitsUntilTheEarlierOneIsStored() {
        try (Arrival first = folder.arrive();
                Arrival second = folder.arrive()) {
            assertThat(waits(first, false)).isFalse();
            assertThat(waits(second, true)).isTrue();
            first.queued(false);
            assertThat(waits(second, false)).isFalse();
        }
    }

    @Test
    void onlyOneThatDependsOnTheBidsWaitsForABooksCommit() {
        try (Arrival book = folder.arrive();
                Arrival next = folder.arrive()) {
            book.queued(true);
            assertThat(waits(next, true)).isFalse();
            assertThat(waits(next, false)).isTrue();
        }
    }

    @Test
    void noneWaitsForAnotherAuctionsOrTwiceForOneThatIsPaused() {
        try (Arrival elsewhere = folder.arrive();
                Arrival paused = folder.arrive();
                Arrival next = folder.arrive()) {
            elsewhere.isFor(Digest.ZERO);
            assertThat(waits(paused, false)).isFalse();
            next.awaitTurn(false, Duration.ZERO, () -> false);
            assertThat(waits(next, false)).isFalse();
            assertThat(paused.follows(next.origin(), Moment.now())).isFalse();
        }
    }

    @Test
    void aCounterThatIsSetBackLocksNoBid() throws IOException {
        Origin last = take(folder).getLast().origin();
        Files.delete(folder.auctions().resolve("counter"));

        try (Arrival next = folder.arrive()) {
            assertThat(next.follows(last, Moment.now())).isTrue();
        }
    }

    @Test
    void oneThatCannotBeNumberedSealsNothing() throws IOException {
        Files.createDirectories(folder.auctions().resolve("counter"));

        assertThatThrownBy(folder.arrive()::origin).hasMessageContaining("nothing was sent");
    }

    @Test
    void processesShareTheOrderAndADeadOneHoldsUpNothing() throws Exception {
        Process other = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Other.class.getName(),
                        folder.path().toString())
                .start();
        try {
            assertThat(other.inputReader().readLine()).isEqualTo("starting");
            List<String> own = take(folder).stream().map(it -> "" + it.number()).toList();
            assertThat(other.inputReader().readLine().split(" ", -1))
                    .hasSize(EACH)
                    .doesNotContainAnyElementsOf(own);
            try (Arrival next = folder.arrive()) {
                assertThat(next.number()).isGreaterThan(2 * EACH);
                assertThat(waits(next, true)).isTrue();
                var _ = other.destroyForcibly().waitFor();
                assertThat(waits(next, true)).isFalse();
            }
        } finally {
            other.destroyForcibly();
        }
    }

    private static boolean waits(Arrival arrival, boolean isBlind) {
        AtomicBoolean waited = new AtomicBoolean();
        arrival.awaitTurn(isBlind, Duration.ofDays(1), () -> waited.compareAndSet(false, true));
        return waited.get();
    }

    private static List<Arrival> take(AccountFolder folder) {
        return IntStream.range(0, EACH)
                .mapToObj(_ -> {
                    try (Arrival arrival = folder.arrive()) {
                        return arrival;
                    }
                })
                .toList();
    }

    /** Takes many numbers, and then stays with one under way. */
    @SuppressWarnings("SystemOut")
    static final class Other {
        private Other() {}

        public static void main(String[] words) throws IOException {
            AccountFolder folder = new AccountFolder(Path.of(words[0]), "hydro");
            System.out.println("starting");
            List<String> numbers =
                    take(folder).stream().map(it -> "" + it.number()).toList();
            try (Arrival _ = folder.arrive()) {
                System.out.println(String.join(" ", numbers));
                var _ = System.in.read();
            }
        }
    }
}
