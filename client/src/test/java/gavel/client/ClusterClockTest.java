package gavel.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.ScriptedCluster.Asked;
import gavel.client.clock.ClockReading.Sample;
import gavel.client.clock.Moment;
import gavel.protocol.api.Urls;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Times are in seconds. */
class ClusterClockTest extends OnScriptedCluster {
    private Client client;

    @BeforeEach
    void connect() {
        client = network.client();
    }

    @Test
    void aLateAnswerDoesNotSetTheTimeBack() {
        read(9_000, 0, 0);
        assertThat(read(9_005, 5, 15)).isBetween(9_014.99, 9_015.0);
    }

    @Test
    void butValidatorsThatSetTheirClocksBackAreFollowed() {
        read(9_000, 0, 0);
        assertThat(read(8_000, 5, 6)).isBetween(8_000.0, 8_001.0);
    }

    @Test
    void aSlowFirstReadingIsTakenOnceMore() {
        CompletableFuture<Asked> asked = new CompletableFuture<>();
        servers.script = asked::complete;
        read(9_000, 0, 10);
        client.clock().checkedNs().join();
        assertThat(Futures.await(asked).path()).isEqualTo(Urls.ROLL);
    }

    /** Returns the time that is known to have passed when the answers come. */
    private double read(long clock, long asked, long answered) {
        List<Sample> samples = IntStream.rangeClosed(1, client.cluster().quorum())
                .mapToObj(
                        it -> new Sample(it, SECONDS.toNanos(clock), SECONDS.toNanos(asked), SECONDS.toNanos(answered)))
                .toList();
        return client.clock().take(samples, at(asked)).passedNs(at(answered)) / 1e9;
    }

    private static Moment at(long seconds) {
        return new Moment(SECONDS.toNanos(seconds), SECONDS.toNanos(seconds));
    }
}
