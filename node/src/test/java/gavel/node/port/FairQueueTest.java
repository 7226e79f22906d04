package gavel.node.port;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private static final int MOST = 100;

    private final Queue<Runnable> thread = new ArrayDeque<>();
    private final FairQueue queue = new FairQueue(thread::add, 1, Duration.ZERO, MOST);
    private final List<Object> served = new ArrayList<>();

    @Test
    void aNewcomerIsTakenWhenAFloodHasFilledItAndWaitsForOneOfItsTasks() {
        assertThat(IntStream.range(0, 2 * MOST).filter(_ -> offer("flood"))).hasSize(MOST);
        assertThat(offer("newcomer")).isTrue();
        runAll();
        assertThat(served).hasSize(MOST + 1).startsWith("flood", "newcomer");
        assertThat(offer("flood")).isTrue();
    }

    @Test
    void aSenderKeepsItsTurnForOneHelping() {
        queue.inHelpingsOf(2);
        List.of("a", "b", "c", "a", "a", "c").forEach(this::offer);
        runAll();
        assertThat(served).containsExactly("a", "a", "b", "c", "c", "a");
    }

    @Test
    void aSenderThatKeepsSendingNeverOvertakesAnOlderTask() {
        queue.oldestFirst(10);
        assertThat(queue.offer("a", 1, () -> offer("a"))).isTrue();
        List.of("b", "c", "a", "b").forEach(this::offer);
        runAll();
        assertThat(served).containsExactly("b", "c", "a", "b", "a");
    }

    @Test
    void aFloodDelaysOthersByOneHelping() {
        queue.oldestFirst(2);
        List.of("a", "a", "a", "a", "a", "b", "c", "b").forEach(this::offer);
        runAll();
        assertThat(served).containsExactly("a", "a", "b", "c", "b", "a", "a", "a");
    }

    @Test
    void aTurnWhoseTimeIsUpStillTakesOneHelping() {
        queue.oldestFirst(3);
        IntStream.range(0, 5).forEach(this::offer);
        thread.add(() -> served.add("vote"));
        runAll();
        assertThat(served).containsExactly(0, 1, 2, "vote", 3, 4);
    }

    @Test
    void theThreadsOtherWorkWaitsForOneTurn() {
        IntStream.range(0, MOST).forEach(this::offer);
        thread.add(() -> served.add("vote"));
        runAll();
        assertThat(served).hasSize(MOST + 1).startsWith(0, "vote");
    }

    @Test
    void endlessNewSendersCannotFillTheMemory() {
        assertThat(IntStream.range(0, 100 * MOST).filter(this::offer)).hasSize(4 * MOST);
    }

    @Test
    void itIsBehindOnlyWhileTasksWait() throws InterruptedException {
        offer("first");
        Thread.sleep(2);
        offer("second");
        assertThat(queue.behindNs()).isGreaterThanOrEqualTo(Duration.ofMillis(2).toNanos());
        runAll();
        assertThat(queue.behindNs()).isZero();
    }

    private boolean offer(Object sender) {
        return queue.offer(sender, 1, () -> served.add(sender));
    }

    private void runAll() {
        while (!thread.isEmpty()) {
            thread.remove().run();
        }
    }
}
