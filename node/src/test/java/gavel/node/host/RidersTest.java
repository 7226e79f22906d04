package gavel.node.host;

import static gavel.node.LocalRoster.await;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Peer;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RidersTest {
    private static final List<Peer> PEERS = List.of(new Peer(2, 0));
    private static final Message QUESTION = new LaneMessage.AskTips(Digest.ZERO, 1);
    private static final Message URGENT = new LaneMessage.AskAcks(Digest.ZERO, List.of());
    private static final Message TICK =
            new LaneMessage.Tick(Digest.ZERO, 1, Optional.empty(), List.of(), Optional.empty());

    private final Queue<Message> sent = new ConcurrentLinkedQueue<>();
    private final CoreThread core = new CoreThread(Throwable::printStackTrace);
    private final Riders riders = new Riders(core, (_, message) -> sent.add(message));

    @AfterEach
    void stop() {
        core.close();
    }

    @Test
    void amidSteadyTicksAQuestionLeavesWithTheNextAndNothingElseWaits() {
        tickEvery(Duration.ofMillis(20), Duration.ofHours(1));
        riders.send(PEERS, QUESTION);
        riders.send(PEERS, URGENT);
        assertThat(sent).containsExactly(URGENT);
        riders.send(PEERS, TICK);
        assertThat(sent).containsExactly(URGENT, QUESTION, TICK);
    }

    @Test
    void aQuestionLeavesByItselfIfTheTicksStop() throws InterruptedException {
        tickEvery(Duration.ofMillis(20), Duration.ofMillis(1_100));
        riders.send(PEERS, QUESTION);
        core.start(() -> {});
        await("it leaves", () -> sent.contains(QUESTION));
    }

    @Test
    void nothingWaitsInAQuietAuction() {
        tickEvery(Thrift.BREAK.plusMillis(1), Duration.ofHours(1));
        riders.send(PEERS, QUESTION);
        assertThat(sent).containsExactly(QUESTION);
    }

    @Test
    void nothingWaitsNearAClose() {
        core.thrift().exceptWhile(() -> true);
        tickEvery(Duration.ofMillis(20), Duration.ofHours(1));
        riders.send(PEERS, QUESTION);
        assertThat(sent).containsExactly(QUESTION);
    }

    /** The last tick is dated ahead, so that a slow test is not taken for a break. */
    private void tickEvery(Duration spacing, Duration lastIn) {
        long lastNs = System.nanoTime() + lastIn.toNanos();
        for (int before = 100; before >= 0; before--) {
            core.thrift().ticked(lastNs - before * spacing.toNanos());
        }
    }
}
