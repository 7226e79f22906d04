package gavel.node.watch;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthTest {
    @ParameterizedTest
    @CsvSource({
        "true, false, false, 3, ready",
        "true, true, false, 3, refilling",
        "true, true, false, 2, without a quorum",
        "true, false, true, 3, sealed early",
        "true, false, false, 3, short of memory",
        "true, false, false, 3, waiting for its disk",
        "true, false, false, 3, cut off from the log",
        "true, false, false, 3, replaced",
        "false, true, false, 0, recovering"
    })
    void onlyAReadyProcessIsCalledReady(boolean active, boolean refilling, boolean sealed, int voting, String state) {
        Optional<String> sealedEarly = Optional.of("day").filter(_ -> sealed);
        Health health = new Health(
                "1",
                1,
                Digest.ZERO,
                1,
                0,
                active,
                Optional.of(state.equals("replaced")),
                Optional.empty(),
                refilling,
                sealedEarly,
                state.equals("short of memory"),
                state.equals("waiting for its disk"),
                List.of(),
                Optional.of(!state.equals("cut off from the log")),
                Warmth.WARM,
                Capacity.ofThisProcess(),
                voting,
                3,
                0,
                0,
                List.of());
        assertThat(health.describe()).isEqualTo(state);
        assertThat(health.ready()).isEqualTo(state.equals("ready"));
    }
}
