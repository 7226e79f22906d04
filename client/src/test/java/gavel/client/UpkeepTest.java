package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.policy.Routes;
import gavel.client.policy.Timer;
import gavel.client.policy.Transport;
import gavel.client.policy.Upkeep;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which connections a client keeps, in simulated time, among validators that answer at once. */
class UpkeepTest extends OnScriptedCluster implements Transport {
    private static final int QUORUM = ScriptedCluster.QUORUM;
    private static final int STANDING = 2;
    private static final int NEAR_A_CLOSE = Upkeep.nearAClose(ScriptedCluster.SIZE - QUORUM);
    private static final long CLOSE_NS = Duration.ofHours(1).toNanos();

    private record Due(long atNs, Runnable action) {}

    private final Queue<Due> due = new PriorityQueue<>(Comparator.comparingLong(Due::atNs));
    private final Set<Integer> open = new HashSet<>();
    private final Random random = new Random(1);
    private long nowNs;
    private Routes routes;

    @BeforeEach
    void expectClose() {
        routes = new Routes(servers.cluster, this);
        new Upkeep(routes, STANDING).expect(CLOSE_NS);
    }

    @Test
    void aReaderInTheRushNeedsNoHandshakeForItsNextReadAndHangsUpAfterTheOpening() {
        runUntilSecond(-150);
        ask(QUORUM);
        Set<Integer> first = Set.copyOf(open);
        runUntilSecond(-1);
        assertThat(open).hasSize(QUORUM).isEqualTo(first);
        runUntilSecond(60);
        assertThat(open).hasSize(STANDING);
    }

    @Test
    void beforeTheRushAReaderHangsUp() {
        runUntilSecond(-300);
        ask(QUORUM);
        runUntilSecond(-250);
        assertThat(open).hasSize(NEAR_A_CLOSE);
    }

    @Test
    void soDoesAClientInTheRushThatHasAskedNoQuorum() {
        runUntilSecond(-150);
        ask(QUORUM - 1);
        runUntilSecond(-100);
        assertThat(open).hasSize(NEAR_A_CLOSE);
    }

    private void ask(int validators) {
        routes.preference().stream().limit(validators).forEach(routes::use);
    }

    private void runUntilSecond(int fromClose) {
        long untilNs = CLOSE_NS + Duration.ofSeconds(fromClose).toNanos();
        while (!due.isEmpty() && due.element().atNs() <= untilNs) {
            nowNs = due.element().atNs();
            due.remove().action().run();
        }
        nowNs = untilNs;
    }

    @Override
    public long monotonicNs() {
        return nowNs;
    }

    @Override
    public long wallNs() {
        return nowNs;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Timer after(long delayNs, Runnable action) {
        Due one = new Due(nowNs + delayNs, action);
        due.add(one);
        return () -> due.remove(one);
    }

    @Override
    public boolean isClosed() {
        return false;
    }

    @Override
    public void dial(int validator) {
        open.add(validator);
        var _ = after(1, () -> routes.onOpened(validator));
    }

    @Override
    public void ping(int validator) {
        var _ = after(1, () -> routes.onPong(validator));
    }

    @Override
    public void hangUp(int validator) {
        open.remove(validator);
    }
}
