package gavel.core.refill;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Peer;
import java.time.Duration;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutdatedPeerTest {
    @Test
    void aProcessThatLacksTheRulesHearsNoQuorumUntilItHasThem() {
        SmallShard shard = SmallShard.open();
        IntStream.rangeClosed(2, SmallShard.SIZE).forEach(other -> shard.host(other).outdated = Set.of(new Peer(1, 0)));
        shard.agenda.runFor(Duration.ofSeconds(2));
        assertThat(shard.validator(1).voting()).containsExactly(1);
        assertThat(shard.validator(2).voting()).hasSize(SmallShard.SIZE - 1);

        IntStream.rangeClosed(2, SmallShard.SIZE).forEach(other -> shard.host(other).outdated = Set.of());
        shard.agenda.runFor(Duration.ofSeconds(2));
        assertThat(shard.validator(1).voting()).hasSize(SmallShard.SIZE);
    }
}
