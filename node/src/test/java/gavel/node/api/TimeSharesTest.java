package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TimeSharesTest {
    private static final long SECOND_NS = Duration.ofSeconds(1).toNanos();

    private final AtomicLong nowNs = new AtomicLong();
    private final TimeShares shares = new TimeShares(nowNs::get);

    @Test
    void anAccountThatHasUsedItsShareWaitsAndOthersDoNot() {
        shares.run("greedy", () -> nowNs.addAndGet(3 * SECOND_NS));
        List<String> served = new ArrayList<>();
        assertThatThrownBy(() -> shares.run("greedy", () -> served.add("too soon")))
                .hasMessageContaining("asked too much");
        shares.run("modest", () -> served.add("modest"));
        nowNs.addAndGet(SECOND_NS);
        shares.run("greedy", () -> served.add("greedy"));
        assertThat(served).containsExactly("modest", "greedy");
    }
}
